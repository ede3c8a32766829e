// The dashboard polls its agent, and draws the map and whichever panel the address names.

import {historyPanel, placePanel, shardPanel} from './detail.js';
import {cards, faultsPanel, headline, matches, matchesPanel, outlook} from './fleet.js';
import {rate, shares} from './load.js';
import {clock, count, el, line, number, redraw, term, unfolded, word} from './parts.js';

const POLL_MS = 1000;
// A hidden tab keeps only its title true, and asks less often.
const HIDDEN_POLL_MS = 5000;
// A loss is judged less often, since that may ask many replicas. So is the placement read, which lists them all.
const LOSS_MS = 5000;
// A timeline shows this many entries at first, and four times as many whenever more are asked for.
const FIRST_ENTRIES = 50;
const TIMEOUT_MS = 6000;
// No name has a slash in it.
const HISTORY = '/history';
const GLYPHS = {healthy: '', degraded: '!', down: '×', unknown: '?'};
const token = new URLSearchParams(location.search).get('token') ?? '';
const $ = id => document.getElementById(id);

let overview = null;
let overviewAsked = 0;
// detail is what is known of whatever is open: its name, its panel, and the reports or the error to show there.
let detail = null;
let entries = FIRST_ENTRIES;
// placement is the latest answer, and placementAsked the latest request and its time.
let placement = null;
let placementAsked = null;
let tiles = [];
let columns = 1;

// opened is the name in the address. One that is badly escaped is taken as it stands.
function opened() {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return location.hash.slice(1);
  }
}
const sought = () => $('find').value.trim().toLowerCase();

// layOut picks the largest tiles with which every shard fits on the screen.
function layOut() {
  const map = $('map'), width = map.offsetWidth - 24, height = map.offsetHeight - 8;
  const roomy = size => size >= 64;
  const across = (length, size) => Math.max(1, Math.floor(length / (size + (roomy(size) ? 6 : 1))));
  let size = 96;
  while (size > 8 && across(width, size) * across(height, size) < tiles.length) size--;
  columns = across(width, size);
  map.classList.toggle('roomy', roomy(size));
  map.style.setProperty('--tile', `${size}px`);
  map.style.setProperty('--columns', columns);
}

function drawMap() {
  const {shards, counts} = overview;
  for (const list of document.querySelectorAll('.legend')) {
    redraw(list, Object.entries(GLYPHS).map(([health, glyph]) =>
      el('li', {}, el('span', {class: `tile ${health}`, 'aria-hidden': true}, glyph), `${number(counts[health])} ${health}`)));
  }
  if (shards.length !== tiles.length || shards.some((shard, i) => shard.name !== tiles[i].value)) {
    tiles = shards.map((shard, i) => el('button', {value: shard.name, tabindex: i ? -1 : 0}));
    const all = document.createDocumentFragment();
    tiles.forEach(tile => all.append(tile));
    layOut();
    $('map').replaceChildren(all);
  }
  const share = shares(shards);
  shards.forEach((shard, i) => {
    const tile = tiles[i], health = word(shard.health);
    const label = `${shard.name}: ${health}${shard.stale ? ', stale' : ''}${shard.exposed ? ', exposed' : ''}, primary ${shard.primary || 'unknown'}, term ${term(shard.term)}${shard.write_rate ? `, ${rate(shard.write_rate)}` : ''}`;
    tile.style.setProperty('--load', `${share.get(shard.name) ?? 0}%`);
    if (tile.title === label) return;
    tile.title = tile.ariaLabel = label;
    tile.className = `tile ${health}`;
    tile.textContent = GLYPHS[health];
    tile.dataset.caption = `${shard.name}\n${health}`;
  });
}

function sidePanel() {
  if (sought()) return matchesPanel(overview, placement, sought());
  if (!opened()) return faultsPanel(overview);
  const back = el('p', {}, el('a', {href: '#'}, '← All faults'));
  if (detail?.name !== opened()) return [back, line('faint', 'Loading…')];
  return [back, detail.error ? [el('h2', {}, detail.name), line('bad', detail.error)] : detail.panel(overview, detail)];
}

function drawSide() {
  if (!overview) return;
  redraw($('side'), sidePanel());
  const current = tiles.find(tile => detail?.name === opened() && tile.value === detail.report?.shard);
  $('map').querySelector('[aria-current]')?.removeAttribute('aria-current');
  current?.setAttribute('aria-current', true);
}

// Refusal is an answer of "no", as opposed to no answer.
class Refusal extends Error {}

// trouble says what became of a request. A browser's own words for no answer tell a reader nothing.
const trouble = error => error instanceof Refusal ? `refuses (${error.message})` : 'does not answer';

async function ask(path) {
  const answer = await fetch(`api/${path}`, {headers: {Authorization: `Bearer ${token}`}, signal: AbortSignal.timeout(TIMEOUT_MS)});
  if (!answer.ok) throw new Refusal((await answer.text()).trim());
  return answer.json();
}

async function askHistory(path) {
  const [history, terms] = await Promise.all([ask(`${path}?limit=${entries}`), ask(`${path}?limit=${entries}&new-terms-only`)]);
  return {history, terms};
}

async function askPlacement() {
  if (!placementAsked || performance.now() > placementAsked.at + LOSS_MS) placementAsked = {answer: ask('placement'), at: performance.now()};
  return placement = await placementAsked.answer;
}

// find shows what matches at once, and again when the replicas are known. If they can't be had, the panel says so.
async function find() {
  drawSide();
  if (sought()) await askPlacement().then(drawSide, () => {});
}

async function askDetail(name) {
  if (name === HISTORY) return {panel: historyPanel, ...await askHistory('history')};
  if (overview.cells.some(cell => cell.name === name || cell.hosts.includes(name))) {
    const isCell = overview.cells.some(cell => cell.name === name);
    const [loss, placement] = await Promise.all([ask(`if-lost/${encodeURIComponent(name)}`), isCell ? null : askPlacement()]);
    return {panel: placePanel, loss, placement, goodUntil: performance.now() + LOSS_MS};
  }
  const report = await ask(`shards/${encodeURIComponent(name)}`);
  return {panel: shardPanel, report, ...await askHistory(`history/${encodeURIComponent(report.shard)}`)};
}

async function refreshDetail() {
  const name = opened();
  if (!overview || !name || detail?.name === name && performance.now() < detail.goodUntil) return;
  const reports = await askDetail(name).catch(error => ({error: error instanceof Refusal ? error.message : 'This agent does not answer.'}));
  if (name === opened()) detail = {name, ...reports};
  drawSide();
}

// pageOf is the same page on another agent. The token travels in plain text only to a loopback address.
const pageOf = agent => `${/^(127\.[\d.]+|\[::1\]):/.test(agent.http) ? 'http' : 'https'}://${agent.http}/?token=${encodeURIComponent(token)}${location.hash}`;

// others lists the agents to turn to. This one's cell may have died with it, so that cell's come last.
function others() {
  const own = cell => cell.agents.some(agent => agent.name === overview.agent);
  return overview?.cells.toSorted((a, b) => own(a) - own(b)).flatMap(cell => cell.agents).filter(agent => agent.name !== overview.agent && !agent.unreachable) ?? [];
}

// drawAlarm opens each link in a new tab, since this page can't be loaded again if that agent is gone too.
function drawAlarm(error) {
  document.body.classList.toggle('lost', Boolean(error));
  if (error) document.title = `STALE: ${overview?.fleet ?? 'no answer'} · cellmend`;
  redraw($('alarm'), error && [
    `STALE: this agent ${trouble(error)}. Any other agent serves the same page`, others().length > 0 ? ': ' : '.',
    others().map(agent => [el('a', {href: pageOf(agent), title: agent.http, target: '_blank'}, agent.name), ' '])]);
}

async function refresh() {
  const drawn = Boolean(overview);
  try {
    overviewAsked = performance.now();
    overview = await ask('overview');
  } catch (error) {
    drawAlarm(error);
    return;
  }
  drawAlarm(null);
  document.title = `${overview.fleet}: ${headline(overview)} · cellmend`;
  if (drawn && document.hidden) return;
  redraw($('fleet'), overview.fleet);
  redraw($('source'), `${count(overview.counts.total, 'shard')}, seen from ${overview.agent} at ${clock(overview.now_unix_ms)} UTC`);
  redraw($('outlook'), outlook(overview));
  redraw($('places'), cards(overview));
  drawMap();
  drawSide();
  await refreshDetail();
}

async function poll() {
  try {
    if (!overview || !document.hidden || performance.now() > overviewAsked + HIDDEN_POLL_MS) await refresh();
  } finally {
    setTimeout(poll, POLL_MS);
  }
}

// show draws what the address names, where the viewer can see it: a narrow screen has it below the cards.
async function show() {
  $('find').value = '';
  entries = FIRST_ENTRIES;
  drawSide();
  $('side').scrollTop = 0;
  const focused = document.activeElement;
  await refreshDetail();
  // The viewer may have begun a search meanwhile, and must not lose the keyboard.
  const searching = document.activeElement === $('find') && (focused !== $('find') || sought());
  if (opened() && !searching && matchMedia('(max-width: 900px)').matches) {
    $('side').scrollIntoView();
    $('side').focus({preventScroll: true});
  }
}

function open(name) {
  if (name === opened()) show();
  else location.hash = encodeURIComponent(name);
}

function moveTo(tile) {
  $('map').querySelector('[tabindex="0"]').tabIndex = -1;
  tile.tabIndex = 0;
  tile.focus();
}

$('map').addEventListener('click', ({target}) => {
  if (!target.value) return;
  moveTo(target);
  open(target.value);
});
$('map').addEventListener('keydown', event => {
  const here = tiles.indexOf(event.target);
  const there = {ArrowLeft: here - 1, ArrowRight: here + 1, ArrowUp: here - columns, ArrowDown: here + columns, Home: 0, End: tiles.length - 1}[event.key];
  if (there === undefined) return;
  event.preventDefault();
  if (tiles[there]) moveTo(tiles[there]);
});
$('side').addEventListener('click', ({target}) => {
  const {list} = target.dataset;
  if (list && !unfolded.delete(list)) unfolded.add(list);
  if (list) drawSide();
  if ('older' in target.dataset) {
    entries *= 4;
    refreshDetail();
  }
});
// A link to what is open already changes no address, but must still end a search.
addEventListener('click', ({target}) => {
  if (target.getAttribute?.('href')?.startsWith('#') && target.hash === location.hash) show();
});
$('find').addEventListener('input', find);
$('find').addEventListener('keydown', async ({key}) => {
  const text = sought();
  if (key !== 'Enter' || !overview || !text) return;
  await find();
  const {Replicas: replicas, ...rest} = matches(overview, placement, text);
  // A replica opens its shard's panel, so it is no other choice than a shard that matches too.
  const names = [...Object.values(rest).flat(), ...replicas.filter(id => rest.Shards.length !== 1 || !id.startsWith(`${rest.Shards[0]}-`))];
  if (text !== sought()) return;
  if (names.includes(text) || !placement && names.length === 0) open(text);
  else if (names.length === 1) open(names[0]);
  else $('side').querySelector('a')?.focus();
});
addEventListener('keydown', event => {
  if (event.key === 'Escape') open('');
  if (event.key === '/') event.preventDefault(); // some browsers have a search of their own on it
});
addEventListener('keyup', ({key}) => {
  if (key !== '/') return;
  $('find').focus();
  $('find').select();
});
addEventListener('hashchange', show);
new ResizeObserver(layOut).observe($('shards'));
poll().then(() => opened() && show());
