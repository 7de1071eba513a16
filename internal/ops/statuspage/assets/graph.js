import { svg } from './dom.js';

// A node's lag is the age of its newest certified tail. An idle cluster signs a few every second.
export const lags = [
  { name: 'current', label: 'under 0.5 s', belowMs: 500 },
  { name: 'late', label: 'under 2 s', belowMs: 2000 },
  { name: 'behind', label: 'under 10 s', belowMs: 10_000 },
  { name: 'stale', label: 'more, or not ready', belowMs: Infinity },
  { name: 'silent', label: 'no answer' },
];

export function lagOf(node) {
  if (node.state === 'unreachable') return 'silent';
  if (node.state === 'waiting') return 'stale';
  return lags.find((lag) => node.staleness_ms < lag.belowMs).name;
}

const size = 800;
const labelWidth = 110;
const notRelays = { unreachable: 'dials out only', slow: 'slow', liar: 'lied', away: 'away' };

// rowsOf groups the nodes: the voters, then each stripe's relays from its head down, then the learners that relay nothing.
function rowsOf(voters, nodes, hops) {
  const order = (node) => (voters.includes(node) ? 0 : node.stripe ? node.stripe + (node.thin ? 100 : 0) : 1000);
  const label = (node) => (order(node) === 0 ? 'voters' : node.stripe ? `${node.thin ? 'thin ' : ''}stripe ${node.stripe}` : (notRelays[node.standing] ?? 'not listed'));
  return [...Map.groupBy(nodes.toSorted((a, b) => order(a) - order(b) || hops(a) - hops(b)), label)];
}

// wayUp lists a node and its parents. Nodes are asked at different moments, so a parent may be unknown, or part of a seeming loop.
function wayUp(byName, name) {
  const way = [];
  for (let node = byName.get(name); node && !way.includes(node); node = node.seat ? undefined : byName.get(node.parent)) way.push(node);
  return way;
}

const short = (name) => (name.length > 16 ? `${name.slice(0, 15)}…` : name);

// drawGraph draws a row of dots for each stripe, and returns the names on the way from the chosen node up to a voter.
export function drawGraph(element, voters, learners, chosen) {
  const nodes = [...voters, ...learners];
  const byName = new Map(nodes.map((node) => [node.name, node]));
  const hops = new Map(nodes.map((node) => [node, wayUp(byName, node.name).length]));
  const rows = rowsOf(voters, nodes, (node) => hops.get(node));
  const widest = Math.max(...rows.map(([, members]) => members.length));
  const way = wayUp(byName, chosen);

  const places = new Map(), labels = [], dots = [];
  let y = 0;
  for (const [label, members] of rows) {
    // A few have room for their names. A thousand are fifty to a row, and more go on to another line.
    const named = label === 'voters' ? members.length <= 5 : widest <= 5;
    const step = named ? 136 : Math.max(13, Math.min(24, (size - labelWidth) / widest));
    const across = Math.floor((size - labelWidth) / step), line = named ? 26 : 20;
    labels.push(svg('text', { x: 0, y: y + line - 4, class: 'row' }, label));
    members.forEach((node, i) => {
      const [cx, cy] = [labelWidth + (i % across) * step + 6, y + (Math.floor(i / across) + 1) * line - 8];
      const r = node.seat ? 8 : Math.min(7, step / 2 - 1.5);
      const [tag, shape] = node.seat ? ['rect', { x: cx - r, y: cy - r, width: 2 * r, height: 2 * r, rx: 3 }] : ['circle', { cx, cy, r }];
      places.set(node, [cx, cy]);
      dots.push(svg(tag, { ...shape, class: `node ${lagOf(node)}${way.includes(node) ? ' chosen' : ''}`, 'data-name': node.name }));
      if (named) labels.push(svg('text', { x: cx + 13, y: cy + 4 }, short(node.name) + (node.sealing ? ' seals' : '')));
    });
    y += Math.ceil(members.length / across) * line;
  }
  const edges = way.slice(1).map((parent, i) => {
    const [[x1, y1], [x2, y2]] = [places.get(parent), places.get(way[i])];
    return svg('line', { class: 'chosen', x1, y1, x2, y2 });
  });
  element.setAttribute('viewBox', `0 0 ${size} ${y + 6}`);
  element.replaceChildren(...edges, ...dots, ...labels);
  return way.map((node) => node.name);
}
