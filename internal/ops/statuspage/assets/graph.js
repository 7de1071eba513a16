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

// forest returns a vertex for each node, parents first. Nodes are asked at different moments, so a
// parent may be unknown, or part of a seeming loop. Such a node becomes a root, as the voters are.
function forest(nodes) {
  const vertices = new Map(nodes.map((node) => [node.name, { node, children: [] }]));
  const parentOf = (v) => (v.node.seat ? undefined : vertices.get(v.node.parent));
  const all = [...vertices.values()];
  const fed = Map.groupBy(all, parentOf);
  const ordered = [];
  const grow = (vertex, parent) => {
    if (vertex.depth) return;
    Object.assign(vertex, { parent, depth: parent ? parent.depth + 1 : 1 });
    parent?.children.push(vertex);
    ordered.push(vertex);
    for (const child of fed.get(vertex) ?? []) grow(child, vertex);
    vertex.leaves = vertex.children.reduce((sum, child) => sum + child.leaves, 0) || 1;
  };
  for (const vertex of [...(fed.get(undefined) ?? []), ...all]) grow(vertex);
  return ordered;
}

// spread gives each vertex a share of 0 to 1 by its leaves, so that a subtree stays together.
function spread(vertices) {
  const leaves = vertices.filter((v) => !v.children.length).length;
  let placed = 0;
  for (const vertex of vertices) {
    vertex.along = (placed + vertex.leaves / 2) / leaves;
    if (!vertex.children.length) placed++;
  }
  return { leaves, depth: Math.max(...vertices.map((v) => v.depth)) };
}

const size = 800;

// A small graph runs from left to right with every name. A large one is a wheel, whose rim has
// room for a thousand dots, and in which a bad relay shows as a wedge.
function arrange(vertices) {
  const { leaves, depth } = spread(vertices);
  if (leaves <= 24 && depth <= 6) {
    const height = Math.max(leaves * 38, 160);
    const place = (v) => [50 + ((v.depth - 1) * (size - 110)) / Math.max(depth - 1, 2), 10 + v.along * height];
    return { height: height + 14, radius: 7, named: () => true, place };
  }
  const place = (v) => {
    const distance = (size / 2 - 12) * (v.depth / depth) ** 0.8 * (v.node.seat && depth > 3 ? 0.7 : 1);
    const angle = 2 * Math.PI * v.along;
    return [size / 2 + distance * Math.sin(angle), size / 2 - distance * Math.cos(angle)];
  };
  return { height: size, radius: Math.min(6, Math.max(2.2, 1000 / leaves)), named: (v) => v.node.seat, place };
}

const short = (name) => (name.length > 16 ? `${name.slice(0, 15)}…` : name);

// drawGraph returns the names on the way from the chosen node up to its voter.
export function drawGraph(element, nodes, chosen) {
  const vertices = forest(nodes);
  const { height, radius, named, place } = arrange(vertices);
  const way = [];
  for (let v = vertices.find((v) => v.node.name === chosen); v; v = v.parent) way.push(v);

  const edges = [], dots = [], names = [];
  const trouble = (v) => (way.includes(v) ? lags.length : lags.findIndex((lag) => lag.name === lagOf(v.node)));
  for (const v of vertices.toSorted((a, b) => trouble(a) - trouble(b))) { // trouble is drawn last, on top
    const [x, y] = place(v);
    const classes = lagOf(v.node) + (way.includes(v) ? ' chosen' : '');
    if (v.parent) {
      const [x1, y1] = place(v.parent);
      edges.push(svg('line', { class: classes, x1, y1, x2: x, y2: y }));
    }
    const r = v.node.seat ? 9 : Math.max(radius, trouble(v) ? 3.6 : 0);
    const shape = v.node.seat ? ['rect', { x: x - r, y: y - r, width: 2 * r, height: 2 * r, rx: 3 }] : ['circle', { cx: x, cy: y, r }];
    dots.push(svg(shape[0], { ...shape[1], class: `node ${classes}`, 'data-name': v.node.name }));
    if (named(v) || v === way[0]) {
      names.push(svg('text', { x: Math.min(Math.max(x, 50), size - 50), y: Math.max(y - r - 5, 12), 'text-anchor': 'middle' }, short(v.node.name)));
    }
  }
  element.setAttribute('viewBox', `0 0 ${size} ${height}`);
  element.replaceChildren(...edges, ...dots, ...names);
  return way.map((v) => v.node.name);
}
