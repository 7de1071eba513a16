// An account's past movements. Each proved line names the one before it, so none can be left out.
import type { Target } from './dialer.js';
import { RefusedError } from './errors.js';
import { type Movement, movement } from './movements.js';
import type { Node } from './node.js';
import type { Nodes } from './nodes.js';
import { Kind } from './tally/v1/common_pb.js';
import { type GetHistoryResponse, LedgerService } from './tally/v1/ledger_pb.js';
import { resultHash } from './verify/leaves.js';
import { checkInclusion, join } from './verify/merkle.js';
import { EMPTY, HASH, concat, demand, equal, u8 } from './verify/wire.js';

export const MAX_PAGE = 1000;

/** An account's entries from a floor up to one that is proved to be its own, and how many to ask for at a time. */
interface Stretch {
  account: bigint;
  floor: bigint;
  start: bigint;
  limit: number;
}

interface Page {
  /** Newest first. */
  movements: Movement[];
  /** The index of the movement before these, or -1. */
  before: bigint;
  /** It has an entry that is said to be another owner's legs, which no proof shows. */
  withheld: boolean;
  /** The movement before these is from before the switch, and so has no line. */
  unlined: boolean;
}

/** The links lead backwards. To hold only one page, it walks back to find where each starts, and reads them again on the way forward. */
export async function* history(nodes: Nodes, sources: () => Target[], timeout: number, { account, floor, start, limit }: Stretch): AsyncGenerator<Movement, undefined> {
  for (const starts = [start]; starts.length; ) {
    const stretch = { account, floor, start: starts[starts.length - 1], limit };
    let page = await nodes.ask(sources(), timeout, (node) => read(node, stretch));
    if (page.before >= floor && page.movements.length < limit) nodes.moveOn(); // A learner could cut every page to one movement.
    if (page.unlined) {
      const advice = `read them with tally history, and follow from the cursor ${nodes.trust.genesis.cluster}:${page.before + 1n}`;
      throw new RefusedError('invalid', `entries ${floor} to ${page.before} are from before the cluster proved movements; ${advice}`);
    }
    if (page.withheld && page.before < floor) page = await nodes.askTwoVoters(timeout, (node) => read(node, stretch));
    if (page.before >= floor) starts.push(page.before);
    else {
      floor = starts.pop()! + 1n;
      yield* page.movements.toReversed();
    }
  }
}

/** Adds to a path the last hashes of the one before it, which a compact answer leaves out. */
export function withShared(own: Uint8Array, shared: number, before: Uint8Array): Uint8Array {
  demand(shared * HASH <= before.length, 'a path shares more than there is');
  return concat(own, before.subarray(before.length - shared * HASH));
}

/** Reads a branch's page, which has no proofs. */
function asSaid({ entries, movements }: GetHistoryResponse, { account, floor, start }: Stretch): Page {
  const page: Page = { movements: [], before: start, withheld: false, unlined: false };
  for (const [i, entry] of entries.entries()) {
    const { proof, hidden } = movements[i];
    if (page.before < floor) break;
    if (!proof?.line) return { ...page, unlined: true };
    demand(entry.index === page.before && proof.line.previous <= entry.index, 'a page of history leaves out an entry');
    page.movements.push(movement(account, entry.index, proof.timeMs, proof.line, hidden ? undefined : entry));
    page.before = proof.line.previous === entry.index ? -1n : proof.line.previous;
  }
  return page;
}

async function read(node: Node, { account, floor, start, limit }: Stretch): Promise<Page> {
  const request = { account, start, limit, downTo: floor, provedIndex: start + 1n, attachments: true, proveResults: true, compact: true, hurry: true };
  const answer = await node.call(LedgerService.method.getHistory, request);
  demand(answer.entries.length && answer.entries.length === answer.movements.length, 'a page of history is incomplete');
  if (node.target.branch) return asSaid(answer, { account, floor, start, limit });
  const log = node.trust.check(await node.certificate(answer.certificate));
  const state = await node.state(answer.state);
  const page: Page = { movements: [], before: start, withheld: false, unlined: false };
  let [entryPath, resultPath] = [EMPTY, EMPTY];
  for (const [i, entry] of answer.entries.entries()) {
    if (page.before < floor) break;
    const [{ index }, { proof, hidden, resultSalt, sharedProof, sharedResultProof }] = [entry, answer.movements[i]];
    demand(index === page.before, 'a page of history leaves out an entry');
    entryPath = withShared(join(entry.proof), sharedProof, entryPath);
    resultPath = withShared(join(entry.resultProof), sharedResultProof, resultPath);
    if (!proof) {
      state.checkResult(index, entry.result, undefined, resultPath);
      return { ...page, unlined: true };
    }
    const line = state.checkLine(index, proof, resultPath);
    demand(line.account <= account && account - line.account <= line.more, "a line is another account's");
    if (!hidden) {
      checkInclusion(log, node.trust.genesis.fullLeaf(entry), index, entryPath);
      demand(entry.kind === Kind.COMMAND, 'an entry that is shown is no command');
      demand(entry.stamp && equal(resultHash(entry.stamp.salt, entry.result), proof.resultHash), 'an entry has another result');
    } else if (resultSalt.length) demand(equal(resultHash(resultSalt, u8(0)), proof.resultHash), 'an entry is not the expiry of holds');
    else page.withheld = true;
    page.movements.push(movement(account, index, proof.timeMs, line, hidden ? undefined : entry));
    page.before = line.previous === index ? -1n : line.previous;
  }
  return page;
}
