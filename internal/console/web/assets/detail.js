// The panels that need a report of their own: a shard, a cell or a host, and the fleet's history.

import {age, byReason, cellLines, faultsPart, holdsPart, waiting} from './fleet.js';
import {machinesTable, rate} from './load.js';
import {clock, count, el, facts, few, line, link, links, number, shape, span, table, term, unbroken, word} from './parts.js';

const MAX_REASONS = 5;
const MAX_ON_HOST = 10;
const LONG_STEP_MICROS = 250e3;

// lagOf writes a lag that, unless it is known, is only the least that it can be.
const lagOf = ({lag, lag_known: known}) => known ? number(BigInt(lag)) : lag === '0' ? 'unknown' : `${number(BigInt(lag))}+`;

// replicasOf gives each replica its own answer, and its condition as the nearest agent finds it.
function replicasOf({replicas, inspection, conditions}) {
  return replicas.map(r => {
    const status = inspection.replicas.find(s => s.member.id === r.replica && !s.unreachable)?.status;
    return {
      member: {id: r.replica, host: r.host}, role: r.role, status, lag: status ? lagOf(r) : '',
      condition: word(conditions.find(c => c.replica === r.replica)?.condition ?? '_unknown'),
    };
  });
}

function linksPicture(replicas) {
  const primary = replicas.find(r => r.role === 'primary'), others = replicas.filter(r => r !== primary && r.role !== 'replaced');
  const step = 130, width = Math.max(3, others.length) * step;
  const at = i => width / 2 + (i - (others.length - 1) / 2) * step;
  const tone = ({condition}) => ({serving: '', following: '', unknown: 'unseen'})[condition] ?? 'broken';
  const box = (r, x, y) => shape('g', {},
    shape('rect', {x: x - 58, y, width: 116, height: 40, rx: 5, class: tone(r)}),
    shape('text', {x, y: y + 17}, r.member.id), shape('text', {x, y: y + 32}, r.condition));
  const spoken = others.map(r => `${r.member.id} is ${r.condition}`).join(', ');
  return shape('svg', {viewBox: `0 0 ${width} 124`, role: 'img', 'aria-label': `Replication from ${primary?.member.id ?? 'no primary'}: ${spoken}`},
    primary && others.map((r, i) => shape('line', {x1: width / 2, y1: 42, x2: at(i), y2: 82, class: tone(r)})),
    primary && box(primary, width / 2, 2), others.map((r, i) => box(r, at(i), 82)));
}

// vitalsPart shows what each replica has measured, and whatever it says is wrong in its own words.
function vitalsPart(replicas) {
  const measured = micros => micros ? span(micros / 1e3) : '';
  const answering = replicas.filter(r => r.status);
  const complaints = ({status: s}) => [
    s.starting && 'its database is starting', s.unusable, s.database_error, s.unready, s.reseeding && 'it is receiving a whole copy', s.reseed_error && `its last reseed failed: ${s.reseed_error}`,
    s.primary_trouble && `its primary says: ${s.primary_trouble}`, s.primary_port && `it can’t connect to its primary’s port: ${s.primary_port}`,
  ].filter(Boolean).join('; ');
  return el('section', {},
    answering.length > 0 && table(['Replica', 'Build', 'Flow', 'Sync', 'Commit', 'Received'], answering.map(({member, status: {build, flow, vitals}}) =>
      [member.id, build || 'unknown', vitals && word(flow), measured(vitals?.sync_micros), measured(vitals?.commit_micros), vitals && `${(vitals.received_bytes / 2 ** 20).toFixed(1)} MiB`])),
    facts(Object.fromEntries(answering.map(r => [r.member.id, complaints(r)]))));
}

// sessionsPart shows how full each replica's server is, and its pools.
function sessionsPart(replicas) {
  const used = replicas.filter(r => r.status?.sessions?.used > 0);
  const pools = used.flatMap(({member, status}) => status.sessions.pools.map(pool => [
    member.id, `${pool.user} in ${pool.database}`, `${pool.backends} of ${pool.size}`, `${pool.busy + pool.pinned}`, `${pool.waiting}`,
    Number(pool.waits) > 0 ? span(pool.waited_micros / pool.waits / 1e3) : '', `${pool.refusals}`]));
  return el('section', {},
    used.length > 0 && table(['Replica', 'Connections'], used.map(({member, status: {sessions}}) => [member.id, `${sessions.used} of ${sessions.limit}`])),
    pools.length > 0 && table(['Replica', 'Pool', 'Backends', 'In use', 'Waiting', 'Mean wait', 'Refused'], pools));
}

function faultPart(overview, open) {
  const {fault, explanation} = open;
  return [el('h3', {class: 'bad'}, `${fault.name} on ${fault.replica || fault.shard}, for ${age(overview, fault.since_unix_ms)}`),
    facts({Evidence: fault.evidence, Rule: explanation.rule, Lock: explanation.lock, 'Waits for': waiting(open), 'You can': explanation.next, Advice: explanation.advice})];
}

// pause says how long a shard took no writes, and gives a figure only if both ends are known. An older release left out the database's opening.
function pause(entry) {
  const length = span(entry.paused_micros / 1e3);
  return {timed: length, open: 'end unknown', untimed: 'start unknown'}[word(entry.pause)] ?? (entry.paused_micros > 0 ? `≥ ${length}` : 'unknown');
}

// mainSteps names the steps that made a pause long.
function mainSteps(entry) {
  const long = entry.steps.filter(step => !step.serving && step.micros >= LONG_STEP_MICROS);
  return long.length > 0 && line('faint', long.map(step => `${step.name} ${span(step.micros / 1e3)}`).join(', '));
}

// historyPart lists new terms apart from the rest, so that no run of failures can hide one.
function historyPart({terms, history}, withShard) {
  const asker = entry => entry.by && `, asked by ${entry.by}`;
  const when = entry => {
    const started = new Date(entry.started_unix_ns / 1e6);
    return el('time', {datetime: started.toISOString()}, Date.now() - started > 86400e3 && `${started.toISOString().slice(5, 10)} `, clock(started));
  };
  const newestFirst = entries => entries.toSorted((a, b) => a.started_unix_ns - b.started_unix_ns).toReversed();
  const newTerms = new Set(terms.repairs.map(entry => entry.id));
  const others = newestFirst(history.repairs.filter(entry => !newTerms.has(entry.id)));
  const runs = Map.groupBy(others, entry => entry.error ? [entry.shard, entry.replica, entry.fault, entry.error].join() : entry.id);
  const target = entry => entry.replica || entry.shard;
  return el('section', {class: 'timeline'},
    el('h3', {}, 'New terms, newest first'),
    el('div', {}, history.incomplete_cells.length > 0 && line('warn', `Entries from ${history.incomplete_cells.join(', ')} may be missing.`)),
    table(['UTC', withShard ? 'Shard' : 'Term', 'Writes paused', 'Took', 'Why and what'], newestFirst(terms.repairs).map(entry =>
      [when(entry), withShard ? link(entry.shard) : term(entry.token?.term), pause(entry), span(entry.micros / 1e3),
        [`${entry.fault}: ${entry.old_primary || 'none'} → ${entry.replica}${asker(entry)}`, mainSteps(entry)]]), Infinity),
    el('h3', {}, 'Repairs, failures and commands, newest first'),
    table(['UTC', 'Took', 'What'], [...runs.values()].map(([entry, ...repeats]) => [when(entry), span(entry.micros / 1e3), [
      el('b', {class: 'whole'}, entry.fault), ' ', target(entry) ? link(entry.shard || entry.replica, target(entry)) : entry.detail, entry.remedy && `: ${entry.remedy}`, asker(entry),
      entry.error && el('span', {class: 'bad'}, ` FAILED${repeats.length > 0 ? ` ${history.truncated ? 'at least ' : ''}${repeats.length + 1} times` : ''}: `), entry.error,
      target(entry) && entry.detail && line('faint', unbroken(entry.detail))]]), Infinity),
    (history.truncated || terms.truncated) && line('faint', 'Older entries are left out. ', el('button', {class: 'more', 'data-older': ''}, 'Show more')));
}

export function shardPanel(overview, detail) {
  const {report} = detail, {record, spec} = report.inspection, replicas = replicasOf(report);
  const writeRate = overview.shards.find(shard => shard.name === report.shard)?.write_rate;
  return [
    el('h2', {}, `Shard ${report.shard} is ${word(report.health)}`),
    line('faint', record ? `Term ${term(record.term)} began ${age(overview, record.committed_unix_ms)} ago (${record.cause}). ` : 'It has never had a primary. ',
      spec && `Group ${spec.group}, mode ${word(spec.mode)}.`, writeRate && ` It takes ${rate(writeRate)}.`),
    el('section', {},
      report.outage && record && line('bad', `It is down because ${report.outage}.`),
      report.unreached_cells.length > 0 && line('warn', `Stale: no agent answers in ${report.unreached_cells.join(', ')}.`),
      report.warnings.map(warning => line('warn', warning))),
    linksPicture(replicas),
    table(['Replica', 'Host', 'Role', 'Term', 'Lag', 'State'], replicas.map(r =>
      [r.member.id, link(r.member.host), r.role, r.status ? term(r.status.token?.term) : '', r.lag, r.condition])),
    vitalsPart(replicas),
    sessionsPart(replicas),
    el('section', {}, report.faults.map(open => faultPart(overview, open))),
    el('div', {}, holdsPart(overview, report.holds)),
    historyPart(detail, false),
  ];
}

function casualtiesPart(title, tone, stores, shards) {
  const [reasons, more] = few(title, byReason(shards, shard => shard.why, shard => shard.name), MAX_REASONS, 'reason');
  return el('section', {}, stores.length + shards.length > 0 && [
    el('h3', {class: tone}, title),
    stores.map(store => line('alike', el('b', {}, store.name === 'global' ? 'The global store' : `The store of cell ${store.name}`), `: ${store.why}`)),
    reasons.map(([why, alike]) => el('div', {class: 'alike'},
      line('', el('b', {}, count(alike.length, 'shard')), `: ${why}`), links(`${title} ${why}`, alike.map(shard => shard.name)))),
    more]);
}

// hostPart lists what runs on a host, and what is wrong there. If no agent sees its cell, silence says nothing of either.
function hostPart(overview, placement, name, unseen) {
  const replicas = placement.shards.flatMap(shard => shard.replicas.filter(replica => replica.host === name).map(replica => ({shard, ...replica})));
  const here = new Set(replicas.map(r => r.id)), led = new Set(replicas.filter(r => r.id === r.shard.primary).map(r => r.shard.name));
  const faults = overview.faults.filter(({fault}) => fault.replica ? here.has(fault.replica) : led.has(fault.shard));
  const role = r => r.id === r.shard.primary ? 'primary' : r.member ? 'follower' : r.replaced ? 'replaced' : 'observer';
  const replaced = replicas.filter(r => r.replaced).length;
  const [silence, tone] = unseen ? ['unknown', 'warn'] : ['no', 'bad'];
  const row = r => Object.assign([link(r.id), role(r), r.answers ? 'yes' : silence, word(r.shard.health)], {tone: r.replaced ? 'faint' : r.answers ? '' : tone});
  const heading = unseen ? el('h3', {class: 'warn'}, 'Faults unknown', faults.length > 0 && `, beyond these ${number(faults.length)}`) : el('h3', {}, count(faults.length, 'fault'));
  return [
    el('section', {}, heading, faultsPart(overview, faults)),
    el('section', {}, el('h3', {}, count(replicas.length - replaced, 'replica'), replaced > 0 && `, and ${number(replaced)} replaced`),
      replicas.length > 0 && table(['Replica', 'Role', 'Answers', 'Its shard'], replicas.toSorted((a, b) => a.answers - b.answers).map(row), MAX_ON_HOST)),
  ];
}

const CONSEQUENCES = {
  full: 'Its primaries stay, since their load would move with them.',
  sick: 'While that lasts, its primaries are moved to machines that have room.',
  silent: 'Its replicas go on if they still run.',
};

function machinePart(overview, machine) {
  const state = machine && word(machine.state);
  return state in CONSEQUENCES && el('section', {},
    line('warn', `! Its machine has been ${state} for ${age(overview, machine.since_unix_ms)}: ${machine.evidence}. ${CONSEQUENCES[state]}`));
}

export function placePanel(overview, {name, loss, placement}) {
  const cell = overview.cells.find(c => c.name === name || c.hosts.includes(name)), isCell = cell.name === name;
  const down = cell.hosts_down.includes(name), unseen = placement?.stale_cells.includes(cell.name);
  const state = unseen ? ', is in an unknown state' : down ? ', is down' : '';
  return [
    el('h2', {class: unseen ? 'warn' : down ? 'bad' : ''}, isCell ? `Cell ${name}` : [`Host ${name}, in `, link(cell.name, `cell ${cell.name}`), state]),
    el('section', {}, isCell ? [cellLines(overview, cell), links(`hosts ${name}`, cell.hosts)]
      : unseen ? line('warn', '? No agent of its cell has a current view.') : down && line('bad', '× Its lease has run out.')),
    machinePart(overview, cell.machines.find(m => m.host === name)),
    el('div', {}, machinesTable(cell.machines.filter(m => isCell || m.host === name))),
    !isCell && hostPart(overview, placement, name, unseen),
    el('h3', {}, `${down ? 'If it stays lost' : 'If it were lost now'}, with its ${count(loss.replicas, 'replica')}`),
    line(loss.stop.length > 0 ? 'bad' : '', `${count(loss.go_on, 'shard')} would go on, ${number(loss.fail_over.length)} would fail over, ${number(loss.stop.length)} would stop`,
      loss.unknown.length > 0 && `, and the fate of ${number(loss.unknown.length)} is unknown`, '.'),
    el('div', {}, loss.stale_cells.length > 0 && line('warn', `Stale: no agent answers in ${loss.stale_cells.join(', ')}.`)),
    casualtiesPart('Would stop', 'bad', loss.stores, loss.stop),
    casualtiesPart('Unknown', 'warn', loss.unknown_stores, loss.unknown),
    el('section', {}, loss.fail_over.length > 0 && [el('h3', {}, 'Would fail over'), links(`fail over ${name}`, loss.fail_over)]),
    el('div', {}, holdsPart(overview, overview.holds.filter(hold => ['fleet', name, cell.name].includes(hold.scope) || isCell && cell.hosts.includes(hold.scope)))),
  ];
}

export const historyPanel = (_, detail) => [el('h2', {}, 'The fleet’s history'), historyPart(detail, true)];
