import { byId, count, duration, html, plain, table } from './dom.js';
import { drawGraph, lagOf, lags } from './graph.js';
import { plot } from './plot.js';

const listedLearners = 20;
const listedAlarms = 8;

let view; // the latest that has a cluster in it
let chosen; // the name of the node under the pointer

function showSummary({ cluster, samples }) {
  const latest = samples.at(-1);
  const alarms = cluster.alarms.length;
  byId('identity').textContent = `cluster ${cluster.cluster.slice(0, 12)}`;
  showVerdict(alarms ? `${count(alarms)} ${alarms > 1 ? 'alarms' : 'alarm'}` : 'No alarms', alarms > 0);
  const current = cluster.learners.filter((node) => lagOf(node) === 'current').length;
  const figures = {
    'Verified index': count(cluster.verified_index),
    'Entries a second': latest ? count(latest.rate) : '–',
    'p99 latency': latest?.latency ? duration(latest.latency.p99) : '–',
    'Voting': `${cluster.voters.filter((node) => node.state === 'voting').length} of ${cluster.voters.length}`,
    'Leader and epoch': `${cluster.leader || 'none'} · ${cluster.epoch}`,
    'Learners current': `${count(current)} of ${count(cluster.learners.length)}`,
  };
  byId('figures').replaceChildren(
    ...Object.entries(figures).map(([name, value]) => html('div', {}, html('dt', {}, name), html('dd', {}, value))),
  );
}

function showVerdict(text, bad) {
  byId('verdict').textContent = text;
  byId('verdict').classList.toggle('bad', bad);
}

// One cause often raises the same alarm on hundreds of learners, so alarms are grouped by code.
function showAlarms({ cluster }) {
  const groups = [...Map.groupBy(cluster.alarms, (alarm) => alarm.code).values()];
  const items = groups.flatMap((group) => (group.length > 3 ? [[group[0], group.length - 1]] : group.map((alarm) => [alarm, 0])));
  const list = items.slice(0, listedAlarms).map(([alarm, more]) =>
    html('li', {},
      html('strong', { class: 'bad' }, alarm.code),
      ` on ${alarm.node || 'the cluster'}${more ? ` and ${count(more)} more` : ''}: ${alarm.detail}`,
      html('p', { class: 'faint' }, `What to do: ${alarm.action}`)));
  if (items.length > list.length) list.push(html('li', {}, `${items.length - list.length} more: tally status lists them all.`));
  byId('alarms').hidden = !list.length;
  byId('alarms').querySelector('ul').replaceChildren(...list);
}

function showPlots({ samples, surveyed_ms: now }) {
  plot(byId('rate'), samples, now, { rate: (s) => s.rate }, 'Waiting for a second look');
  plot(byId('latency'), samples, now, { p50: (s) => s.latency?.p50, p99: (s) => s.latency?.p99 }, 'No commands lately');
}

const lagCell = (node) =>
  html('span', { class: `key ${lagOf(node)}` }, node.state === 'unreachable' ? 'no answer' : node.state === 'waiting' ? 'not ready' : duration(node.staleness_ms));

const slowCell = (slow) =>
  html('div', { class: 'bad' }, `${slow.largest_stage} ${duration(slow.largest_stage_p99_ms)}, processor ${duration(slow.processor_p99_ms)}`);

function showVoters({ cluster, samples }) {
  const rows = [...cluster.voters, ...cluster.unseated].map((node) => {
    const latency = samples.at(-1)?.by_seat[node.seat];
    const notary = cluster.notaries?.find((n) => n.notary_of === node.name);
    return [
      node.seat ? node.seat + (node.seat === cluster.leader ? ', leader' : '') : 'none',
      node.name,
      node.address,
      html('span', { class: node.seat && node.state !== 'voting' ? 'bad' : '', title: node.detail ?? '' }, node.state),
      node.generation ?? '–',
      node.state === 'unreachable' ? '–' : count(node.verified_index),
      lagCell(node),
      html('span', {}, latency ? `${duration(latency.p50)} / ${duration(latency.p99)}` : '–', node.slow ? slowCell(node.slow) : ''),
      Object.entries(node.round_trips_ms ?? {}).map(([seat, ms]) => `${seat} ${ms.toFixed(1)} ms`).join(', ') || '–',
      notary ? html('span', { class: notary.detail ? 'bad' : '', title: notary.detail ?? '' }, `${notary.name}: ${notary.state}`) : '–',
    ];
  });
  table('voters', ['Seat', 'Node', 'Address', 'State', 'Generation', 'Verified', 'Lag', 'p50 / p99', 'Round trips', 'Notary'], rows);
}

function showRelays({ cluster }) {
  const byLag = Map.groupBy(cluster.learners, lagOf);
  byId('legend').replaceChildren(
    ...lags.map((lag) => html('li', { class: `key ${lag.name}` }, `${lag.label}: ${count(byLag.get(lag.name)?.length ?? 0)}`)),
  );
  const wanted = /** @type {HTMLInputElement} */ (byId('search')).value.trim().toLowerCase();
  const rank = (node) => lags.findIndex((lag) => lag.name === lagOf(node));
  // Current learners keep their order by name, so that the list holds still.
  const matching = cluster.learners
    .filter((node) => `${node.name} ${node.address}`.toLowerCase().includes(wanted))
    .sort((a, b) => rank(b) - rank(a) || (rank(a) ? b.staleness_ms - a.staleness_ms : 0));
  table('learners', ['Learner', 'Lag', 'Entries behind', 'Late stripes'],
    matching.slice(0, listedLearners).map((node) => [node.name + (node.thin ? ' (thin)' : ''), lagCell(node), count(node.behind_entries), node.late_stripes ?? 0]));
  byId('more').textContent = matching.length > listedLearners ? `The ${listedLearners} of ${count(matching.length)} that lag most.` : '';

  const nodes = [...cluster.voters, ...cluster.unseated, ...cluster.learners];
  const node = nodes.find((n) => n.name === chosen) ?? (wanted ? matching[0] : undefined);
  const way = drawGraph(byId('graph'), [...cluster.voters, ...cluster.unseated], cluster.learners, node?.name);
  byId('chosen').replaceChildren(node
    ? html('span', {}, html('strong', {}, node.name), ` at ${node.address} is ${node.state}${node.detail ? ` (${node.detail})` : ''}. ${way.reverse().join(' → ')}`)
    : html('span', { class: 'faint' }, 'Point at a learner to see how its own stripe reaches it.'));
}

// Numbers that are zero are left out of a membership.
function changeOf(seat, before) {
  const generation = `generation ${seat.generation ?? 0}`;
  if (before && before.identity !== seat.identity) return html('strong', {}, `${seat.identity} replaces ${before.identity}, ${generation}`);
  if (before && before.generation !== seat.generation) return html('strong', {}, `${seat.identity} readmitted, ${generation}`);
  return html('span', { class: before ? 'faint' : '' }, `${seat.identity}, ${generation}`);
}

function showMemberships({ cluster, memberships }) {
  const rows = memberships.map((m, i) => [m.epoch ?? 0, count(m.start ?? 0), ...m.seats.map((seat, s) => changeOf(seat, memberships[i - 1]?.seats[s]))]);
  table('memberships', ['Epoch', 'From index', ...cluster.voters.map((node) => `Seat ${node.seat}`)], rows.reverse());
}

function show() {
  if (!view) return;
  document.querySelector('main').hidden = false;
  for (const part of [showSummary, showAlarms, showPlots, showVoters, showRelays, showMemberships]) part(view);
}

function showTrouble(text) {
  byId('trouble').hidden = !text;
  byId('trouble').textContent = plain(text + (view ? `\nThe figures below are from ${new Date(view.surveyed_ms).toLocaleTimeString()}.` : ''));
  document.querySelector('main').classList.toggle('old', Boolean(text));
  if (text) showVerdict('No current data', true);
}

// The token moves from the link to this tab's storage, so that it is not on the screen.
function token() {
  if (location.hash) {
    sessionStorage.setItem('token', location.hash.slice(1));
    history.replaceState(null, '', location.pathname);
  }
  return sessionStorage.getItem('token');
}

async function ask() {
  try {
    const response = await fetch('status.json', { headers: { Authorization: `Bearer ${token()}` }, signal: AbortSignal.timeout(30_000) });
    return response.ok ? await response.json() : { error: (await response.text()).trim() };
  } catch {
    return { error: 'The tally process that serves this page does not answer.' };
  }
}

async function refresh() {
  const answer = await ask();
  setTimeout(refresh, 1000);
  if (!answer.error) {
    view = { ...answer, samples: answer.samples ?? [] };
    show();
  }
  showTrouble(answer.error ?? '');
}

byId('search').addEventListener('input', () => showRelays(view));
for (const type of ['pointermove', 'pointerleave']) {
  byId('graph').addEventListener(type, (event) => {
    // A dot is small, so the choice stays until the pointer meets another or leaves the graph.
    const name = type === 'pointerleave' ? undefined : (/** @type {SVGElement} */ (event.target).dataset.name ?? chosen);
    if (name === chosen) return;
    chosen = name;
    showRelays(view);
  });
}
addEventListener('resize', () => view && showPlots(view));
refresh();
