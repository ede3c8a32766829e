// The parts that every panel is made of. Each node is built with the DOM's own
// calls: no string from the fleet is ever parsed as markup.

const MAX_ROWS = 100;
const MAX_LINKS = 12;

const nodes = children => children.flat(Infinity).filter(child => child || child === 0);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  for (const child of nodes(children)) node.append(child);
  return node;
}
export const el = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const shape = (tag, attributes, ...children) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
export const line = (tone, ...words) => el('p', {class: tone}, ...words);
export const link = (name, words = name) => el('a', {href: '#' + encodeURIComponent(name)}, words);
export const word = value => value.slice(value.indexOf('_') + 1).toLowerCase().replaceAll('_', '-');
export const number = n => n.toLocaleString('en');
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;
export const clock = ms => new Date(Number(ms)).toISOString().slice(11, 19);

// Terms can exceed what a number holds, so they arrive as strings.
export function term(text = '0') {
  const whole = BigInt(text), epoch = whole >> 32n, later = whole - (1n << 62n);
  // After a site's promotion a term has an era too, as in internal/shard/era.go.
  if (later >= 0n) return `${(later >> 52n) + 1n}.${BigInt.asUintN(30, later >> 22n)}:${BigInt.asUintN(22, later)}`;
  return epoch ? `${epoch}:${whole & 0xffffffffn}` : text;
}

export function span(ms) {
  if (ms < 1000) return `${Math.max(0, ms).toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120e3) return `${(ms / 1e3).toFixed(ms < 10e3 ? 1 : 0)} s`;
  return ms < 7200e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`;
}

// unfolded holds the keys of the lists that the viewer has asked to see whole.
export const unfolded = new Set();

// few returns the first items of a list, and the button that shows or hides the rest.
export function few(key, items, limit, noun = '') {
  if (items.length <= limit) return [items, null];
  const whole = unfolded.has(key), rest = items.length - limit;
  return [whole ? items : items.slice(0, limit),
    el('button', {class: 'more', 'data-list': key, 'aria-expanded': whole}, whole ? 'show fewer' : `and ${noun ? count(rest, `more ${noun}`) : `${number(rest)} more`}`)];
}

export function links(key, names, limit = MAX_LINKS) {
  const [shown, more] = few(key, names, limit);
  return line('links', shown.map(name => link(name)), more);
}

// unbroken keeps a line from ending at a hyphen inside a name.
export const unbroken = cell => nodes([cell]).map(part => typeof part === 'string' ? part.split(/(\s+)/).map(piece => piece.includes('-') ? el('span', {class: 'whole'}, piece) : piece) : part);

export function table(titles, rows, limit = MAX_ROWS) {
  const [shown, more] = few(titles.join(), rows, limit);
  const row = cells => el('tr', {class: cells.tone ?? ''}, cells.map((cell, i) => el('td', {}, i < cells.length - 1 ? cell : unbroken(cell))));
  return el('div', {class: 'table'}, el('table', {}, el('tr', {}, titles.map(title => el('th', {scope: 'col'}, title))), shown.map(row)), more);
}

export const facts = named => el('dl', {}, Object.entries(named).filter(([, fact]) => fact).map(([title, fact]) => [el('dt', {}, title), el('dd', {}, fact)]));

// redraw changes only what differs, so that a selection, the focus and a click under way all outlast it.
export function redraw(node, ...children) {
  patchChildren(node, el('div', {}, children));
}

function patchChildren(node, model) {
  const wanted = [...model.childNodes], present = [...node.childNodes];
  present.slice(wanted.length).forEach(extra => extra.remove());
  wanted.forEach((child, i) => {
    if (!present[i]) node.append(child);
    else if (present[i].nodeName !== child.nodeName) present[i].replaceWith(child);
    else if (!present[i].isEqualNode(child)) patch(present[i], child);
  });
}

function patch(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    let same = 0;
    while (same < node.length && node.data[same] === model.data[same]) same++;
    node.replaceData(same, node.length - same, model.data.slice(same));
    return;
  }
  for (const {name} of [...node.attributes]) if (!model.hasAttribute(name)) node.removeAttribute(name);
  for (const {name, value} of model.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  patchChildren(node, model);
}
