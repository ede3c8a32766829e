// Where the load is: each shard's write rate and each machine's use, with the busiest first.

import {count, el, link, number, table, word} from './parts.js';

const MAX_BUSIEST = 5;

// rate writes a shard's write rate. Some engines count their log in bytes, and the others in writes.
export function rate({per_second: n, bytes}) {
  const rounded = n => number(n < 10 ? Math.round(n * 10) / 10 : Math.round(n));
  if (!bytes) return `${rounded(n)} writes/s`;
  return n < 2 ** 20 ? `${rounded(n / 1024)} KiB/s of log` : `${rounded(n / 2 ** 20)} MiB/s of log`;
}

// rankings lists the shards that take writes, busiest first. Rates in different units can't be compared, so each unit has its own list.
const rankings = shards => [...Map.groupBy(shards.filter(shard => shard.write_rate?.per_second > 0), shard => shard.write_rate.bytes).values()]
  .map(alike => alike.toSorted((a, b) => b.write_rate.per_second - a.write_rate.per_second));

// shares maps each such shard's name to its rate, as a percentage of the busiest's.
export const shares = shards => new Map(rankings(shards).flatMap(ranked =>
  ranked.map(shard => [shard.name, Math.round(100 * shard.write_rate.per_second / ranked[0].write_rate.per_second)])));

const gib = bytes => `${number(Math.round(bytes / 2 ** 30 * 10) / 10)} GiB`;
const size = (bytes = 0) => bytes < 2 ** 30 ? `${number(Math.round(bytes / 2 ** 20))} MiB` : gib(bytes);

const busy = ({load}) => load ? 100 - load.idle_percent : -1;

export function machinesTable(machines, limit = MAX_BUSIEST) {
  const row = m => Object.assign(
    [link(m.host), m.load ? `${busy(m)}%` : 'unknown', m.load && `${m.load.disk_pressure_percent}%`, word(m.state),
      m.load?.capacity?.disk_bytes > 0 && `${size(m.load.capacity.free_bytes)} of ${size(m.load.capacity.disk_bytes)}`], {tone: word(m.state) === 'well' ? '' : 'warn'});
  return machines.length > 0 && table(['Machine', 'Processors busy', 'Waiting for disk', 'State', 'Disk free'], machines.toSorted((a, b) => busy(b) - busy(a)).map(row), limit);
}

export function loadPart({shards, cells}) {
  const ranked = rankings(shards), unknown = shards.filter(shard => !shard.write_rate).length;
  const machines = machinesTable(cells.flatMap(cell => cell.machines));
  return el('section', {},
    el('h3', {}, 'Busiest shards'),
    ranked.map(alike => table(['Shard', 'Primary', alike[0].write_rate.bytes ? 'Log rate' : 'Write rate', 'Size'],
      alike.map(shard => [link(shard.name), shard.primary, rate(shard.write_rate), shard.data_bytes > 0 && size(shard.data_bytes)]), MAX_BUSIEST)),
    el('p', {class: 'faint'}, ranked.length === 0 && unknown < shards.length && 'No writes are seen. ', unknown > 0 && `The rate of ${count(unknown, 'shard')} is unknown.`),
    machines && [el('h3', {}, 'Busiest machines'), machines]);
}
