// Everything that a node reports reaches the page through these functions, as text and never as markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.map((child) => (child instanceof Node ? child : plain(child))));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// plain shows control and direction characters, which could make one name pass for another.
export const plain = (value) =>
  String(value).replace(/(?!\n)[\p{Cc}\p{Cf}]/gu, (c) => `\\u{${c.codePointAt(0).toString(16)}}`);

export function table(id, header, rows) {
  const row = (tag) => (cells) => html('tr', {}, ...cells.map((cell) => html(tag, {}, cell)));
  byId(id).replaceChildren(row('th')(header), ...rows.map(row('td')));
}

export const count = (n) => Math.round(n).toLocaleString('en-US');

export function duration(ms) {
  if (ms < 1000) return `${Number(ms.toPrecision(3))} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  return `${count(ms / 60_000)} min`;
}
