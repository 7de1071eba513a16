// The client's work in the background: learning revocations, finding voters that have moved, and checking that all it sees is one log.
import { setTimeout as sleep } from 'node:timers/promises';
import { debuglog } from 'node:util';
import type { Nodes } from './nodes.js';
import { proveExtension } from './reads.js';
import type { Tree } from './verify/merkle.js';

const INTERVAL = 1000;
const PATIENCE = 3000;

export async function lookOut(nodes: Nodes, stranded: () => boolean): Promise<void> {
  let anchor: Tree | undefined; // the longest log that a check has passed, or else the first seen
  let longest: Tree | undefined;
  while (!nodes.dialer.closed) {
    await sleep(INTERVAL, undefined, { ref: false });
    if (!nodes.dialer.closed) nodes.dialer.keys.keepCurrent();
    if (stranded() || nodes.lost) await findVoters(nodes);
    const recent = longest;
    longest = nodes.trust.longest;
    try {
      // The anchor comes last, since a node that has pruned it can still expose a fork in the others.
      if (anchor && recent && longest && anchor.size !== longest.size) await crossCheck(nodes, new Set([longest, recent, anchor]));
      anchor = longest;
    } catch (error) {
      debuglog('tally')('a background check will be repeated: %s', error);
    }
  }
}

/** A seat's new holder may answer at the old address, so any node will do. A retired one still answers, so only news ends the search. */
async function findVoters(nodes: Nodes): Promise<void> {
  const [known, anybody] = [nodes.trust.membership.epoch, nodes.everybody().map(({ address }) => ({ address }))];
  const search = nodes.ask(anybody, PATIENCE, async (node) => {
    await node.learnHandovers();
    if (nodes.trust.membership.epoch === known) throw new Error('it knows of no other voters');
  });
  await Promise.allSettled([search]); // Whoever still fails asks for another.
  nodes.lost = false;
}

function crossCheck(nodes: Nodes, logs: Set<Tree>): Promise<void> {
  return nodes.ask(nodes.readers(), PATIENCE, async (node) => {
    for (const seen of logs) await proveExtension(node, seen);
  });
}
