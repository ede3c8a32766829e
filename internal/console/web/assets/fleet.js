// The cards and the panels that are drawn from the overview alone.

import {loadPart} from './load.js';
import {count, el, few, line, link, links, number, span, table, word} from './parts.js';

const MAX_REASONS = 3;
const MAX_MATCHES = 40;

export const age = (overview, sinceMs) => span(overview.now_unix_ms - sinceMs);

function storeLines(overview, store) {
  const unheard = store.unheard_cells.join(', ');
  const state = {
    up: () => line('good', '✓ Store up'),
    down: () => line('bad', `× Store down for at least ${age(overview, store.since_unix_ms)}`, unheard && ` as seen from here; unknown in ${unheard}`),
    partial: () => line('warn', `! Store up, but not for ${store.down_for.join(', ')}`),
    unknown: () => line('warn', '? Store unknown'),
  }[word(store.reach)];
  const {members_down: down, members_unknown: unknown} = store;
  return [state(),
    down.length > 0 && line('warn', `! ${down.length} of ${store.members} members down: ${down.join(', ')}`),
    unknown.length > 0 && line('faint', `? No word yet from ${unknown.join(', ')}`)];
}

export function cellLines(overview, cell) {
  const answering = cell.agents.filter(agent => !agent.unreachable).length;
  const unseen = answering === 0 || cell.unknown_replicas > 0 && cell.unknown_replicas === cell.replicas;
  const replicas = `${cell.incomplete ? 'at least ' : ''}${count(cell.replicas, 'replica')}`;
  return [
    storeLines(overview, overview.stores.find(s => s.name === cell.name)),
    line(answering < cell.agents.length ? 'warn' : '', `${answering} of ${count(cell.agents.length, 'agent')} answering`),
    unseen ? line('warn', `? ${replicas}, health unknown`)
      : line('', `${number(cell.healthy_replicas)} of ${replicas} healthy`, cell.unknown_replicas > 0 && `, ${number(cell.unknown_replicas)} unknown`),
    line('', `Primaries${unseen ? ' last known' : ''}: ${number(cell.primaries)}. Faults:\u00a0${unseen ? 'unknown' : number(cell.faults)}.`),
    answering > 0 && cell.hosts_down.length > 0 && line('bad', `× ${count(cell.hosts_down.length, 'host')} down: ${cell.hosts_down.slice(0, 3).join(', ')}${cell.hosts_down.length > 3 ? ', …' : ''}`),
    machinesLine(cell, 'sick'), machinesLine(cell, 'full'),
  ];
}

function machinesLine(cell, state) {
  const hosts = cell.machines.filter(m => word(m.state) === state).map(m => m.host);
  return hosts.length > 0 && line('warn', `! ${count(hosts.length, 'machine')} ${state}:`,
    hosts.slice(0, 3).map(host => [' ', link(host)]), hosts.length > 3 && ' …');
}

function cellCard(overview, cell) {
  const down = word(overview.stores.find(s => s.name === cell.name).reach) === 'down';
  const asOf = cell.as_of_unix_ms === '0' ? 'never heard from' : `last heard ${age(overview, cell.as_of_unix_ms)} ago`;
  return el('div', {class: `card ${down ? 'trouble' : cell.stale ? 'stale' : ''}`},
    el('h2', {}, link(cell.name, `Cell ${cell.name}`), ' ', cell.stale && el('span', {class: 'warn'}, cell.agents.some(agent => !agent.unreachable) ? 'stale in part' : asOf)),
    cellLines(overview, cell));
}

// gatewaysCard is for the gateways that the configuration names. With all of them down, healthy shards may have no clients.
function gatewaysCard({gateways}) {
  const named = reach => gateways.filter(gateway => word(gateway.reach) === reach).map(gateway => gateway.name);
  const [up, down, unknown] = ['up', 'down', 'unknown'].map(named);
  return gateways.length > 0 && el('div', {class: `card ${down.length > 0 ? 'trouble' : unknown.length > 0 ? 'stale' : ''}`}, el('h2', {}, 'Gateways'),
    line(up.length === gateways.length ? 'good' : '', `${number(up.length)} of ${number(gateways.length)} up`),
    down.length > 0 && line('bad', `× Down: ${down.join(', ')}`),
    unknown.length > 0 && line('warn', `? No recent word from ${unknown.join(', ')}`));
}

export function cards(overview) {
  const [global] = overview.stores, exposed = overview.exposed.length;
  const tone = word(global.reach) === 'down' ? 'trouble' : word(global.reach) !== 'up' || exposed > 0 ? 'stale' : '';
  return [
    el('div', {class: `card global ${tone}`}, el('h2', {}, 'Global store'), storeLines(overview, global),
      exposed > 0 && line('warn', `! ${count(exposed, 'shard')} exposed`),
      word(global.reach) === 'down' && [line('', 'Writes and replica repairs go on. Failovers and switchovers wait.'), line('faint', global.problem)]),
    overview.cells.map(cell => cellCard(overview, cell)),
    gatewaysCard(overview),
  ];
}

export const outlook = ({failovers}) => line({all: 'good', none: 'bad'}[word(failovers.outlook)] ?? 'warn', failovers.summary);

// faultCount never passes a count off as whole when some cell can't be seen.
const faultCount = ({faults, unseen_cells}) =>
  count(faults.length, unseen_cells.length > 0 ? 'known fault' : 'open fault') + (unseen_cells.length > 0 ? `, unknown in ${unseen_cells.join(', ')}` : '');

// headline is for the tab's title, so it begins with any outage, which is not a fault of any shard.
export function headline(overview) {
  const stores = overview.stores.filter(store => word(store.reach) !== 'up').map(store =>
    `${store.name === 'global' ? 'global store' : `store of ${store.name}`} ${{down: 'down', partial: 'down in part'}[word(store.reach)] ?? 'unknown'}`);
  const shards = ['down', 'unknown'].filter(health => overview.counts[health] > 0).map(health => `${count(overview.counts[health], 'shard')} ${health}`);
  const gateways = overview.gateways.filter(gateway => word(gateway.reach) === 'down').length;
  return [...shards, ...stores, ...gateways > 0 ? [`${count(gateways, 'gateway')} down`] : [], faultCount(overview)].join(', ');
}

export function waiting({fault, stale}) {
  const idle = word(fault.scope) === 'report' ? 'nothing: it is only reported' : fault.stuck ? 'its next attempt' : 'nothing: being repaired';
  const waits = fault.waits_for || (word(fault.wait) === 'none' ? idle : word(fault.wait));
  return `${stale ? 'STALE: ' : ''}${waits}${fault.stuck ? ' (STUCK: its repairs keep failing)' : ''}`;
}

export function holdsPart(overview, holds) {
  const ends = hold => hold.until_unix_ms === '0' ? 'when lifted' : `in ${span(hold.until_unix_ms - overview.now_unix_ms)}`;
  return holds.length > 0 && el('section', {}, el('h3', {}, 'Holds and drains'), table(['Order', 'Scope', 'Age', 'Ends', 'Who and why'], holds.map(hold =>
    [hold.kind.endsWith('PRIMARIES') ? 'drain' : 'hold', hold.scope === 'fleet' ? 'fleet' : link(hold.scope), age(overview, hold.since_unix_ms), ends(hold), `${hold.by}: ${hold.reason}`])));
}

// alikeReason is a reason with the names of its own shard and replicas made general, so that faults which wait for the same thing group.
function alikeReason(reason, shard) {
  return reason.replace(/[\w.-]*\w/g, name =>
    name === shard ? 'its shard' : name.startsWith(shard + '-') ? `its replica in ${name.slice(shard.length + 1).replace(/(\d+|-[0-9a-f]{4})$/, '')}` : name);
}

// byReason groups items by their general reasons. One that is alone in its group keeps its own words.
export function byReason(items, reasonOf, shardOf) {
  return [...Map.groupBy(items, item => alikeReason(reasonOf(item), shardOf(item)))].map(([general, alike]) =>
    [alike.every(item => reasonOf(item) === reasonOf(alike[0])) ? reasonOf(alike[0]) : general, alike]);
}

// alikePart shows the faults of one name as one item, and each under its own reason to wait.
function alikePart(overview, faults) {
  const {name, since_unix_ms: since} = faults[0].fault, several = faults.length > 1;
  const [reasons, more] = few(name, byReason(faults, waiting, ({fault}) => fault.shard), MAX_REASONS, 'reason');
  return el('div', {class: 'alike'},
    line('', el('b', {}, several && `${number(faults.length)} × `, name), `, ${several ? 'the oldest ' : ''}for ${age(overview, since)}`),
    reasons.map(([reason, waiters]) => el('div', {class: 'reason'},
      line('', el('span', {class: 'faint'}, 'Waits for: '), reason),
      links(`${name} ${reason}`, waiters.map(({fault}) => fault.replica || fault.shard)))),
    more);
}

export const faultsPart = (overview, faults) => [...Map.groupBy(faults, ({fault}) => fault.name).values()].map(alike => alikePart(overview, alike));

export function faultsPanel(overview) {
  const scopes = {shard: 'Shard-wide, under the global lock', replica: 'Replica, under its cell’s lock', report: 'Reported only'};
  return [
    el('h2', {class: overview.unseen_cells.length > 0 ? 'warn' : ''}, faultCount(overview)),
    el('div', {}, overview.awaiting_restart > 0 && line('warn', `On ${count(overview.awaiting_restart, 'replica')}, a declared setting waits for a restart: run \`cellmend roll\`.`)),
    el('section', {}, overview.exposed.length > 0 && [
      el('h3', {class: 'warn'}, `Exposed (${number(overview.exposed.length)})`),
      line('', 'The global store was reopened. Until a shard’s term is renewed, its failover needs every cell.'),
      links('exposed', overview.exposed)]),
    Object.entries(scopes).map(([scope, title]) => {
      const faults = overview.faults.filter(open => word(open.fault.scope) === scope);
      return el('section', {}, faults.length > 0 &&
        [el('h3', {}, `${title} (${number(faults.length)})`), faultsPart(overview, faults)]);
    }),
    el('div', {}, holdsPart(overview, overview.holds)),
    loadPart(overview),
    el('h3', {}, 'Groups'),
    table(['Group', 'Shards', 'Mode', 'Policy', 'Prefers'], overview.groups.map(group =>
      [group.name, number(group.shards), word(group.mode), `${word(group.policy?.durability ?? '')}, k=${group.policy?.k}, reads ${word(group.policy?.reads ?? '')}`, group.preferred_cells.join(', ')])),
    el('h3', {}, 'Builds'),
    table(['Build', 'Agents', 'Hosts', 'Replicas'], overview.builds.map(b => [b.build, number(b.agents), number(b.hosts), number(b.replicas)])),
  ];
}

// matches lists, by kind, the names that have the text in them. The placement, which names the replicas, may not have come yet.
export function matches(overview, placement, text) {
  const having = names => names.filter(name => name.includes(text));
  return {
    Cells: having(overview.cells.map(cell => cell.name)),
    Hosts: having(overview.cells.flatMap(cell => cell.hosts)),
    Shards: having(overview.shards.map(shard => shard.name)),
    Replicas: having((placement?.shards ?? []).flatMap(shard => shard.removed ? [] : shard.replicas.map(replica => replica.id))),
  };
}

export function matchesPanel(overview, placement, text) {
  const found = Object.entries(matches(overview, placement, text)).filter(([, names]) => names.length > 0);
  return [
    el('h2', {}, `Names with “${text}”`),
    found.length === 0 && line('faint', placement ? 'No cell, host, shard or replica matches.' : 'No cell, host or shard matches, and the replicas are not known yet.'),
    found.map(([kind, names]) => [el('h3', {}, `${kind} (${number(names.length)})`), links(`${kind} ${text}`, names, MAX_MATCHES)]),
  ];
}
