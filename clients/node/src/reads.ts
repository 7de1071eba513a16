// The questions that are put to one node, each with the check of its answer.
import { randomBytes } from 'node:crypto';
import type { Node } from './node.js';
import { type Balance, readAccount } from './rows.js';
import { LedgerService } from './tally/v1/ledger_pb.js';
import { LogService } from './tally/v1/log_pb.js';
import { type Tree, join } from './verify/merkle.js';
import { EMPTY, demand } from './verify/wire.js';

/** Returns an index past every command that was saved before this call. */
async function passBarrier(node: Node): Promise<bigint> {
  const challenge = randomBytes(16);
  const answer = await node.call(LogService.method.barrier, { challenge });
  await node.certificate(answer.certificate);
  return node.trust.checkBarrier(challenge, answer);
}

async function branchBalance(node: Node, account: bigint, minIndex?: bigint): Promise<Balance> {
  const { account: said, verified } = await node.call(LedgerService.method.getBalance, { account, freshness: { minIndex, barrier: minIndex === undefined } });
  demand(said?.number === account && verified && verified.index >= (minIndex ?? 0n), 'the branch answers another question');
  const { owner, asset, balance, held, credit, issuing, frozen, closed, last: lastIndex } = said;
  return { account, owner, asset, balance, held, credit, issuing, frozen, closed, lastIndex, verifiedIndex: verified.index, branch: node.target.address };
}

export async function readBalance(node: Node, account: bigint, minIndex?: bigint): Promise<Balance | undefined> {
  if (node.target.branch) return branchBalance(node, account, minIndex);
  minIndex ??= await passBarrier(node);
  const request = { account, prove: true, attest: true, freshness: { minIndex }, provedIndex: minIndex || 1n };
  const answer = await node.call(LedgerService.method.getBalance, request);
  const state = await node.state(answer.state, answer.attestation);
  demand(state.size >= minIndex, 'it proves an older state than was asked for');
  return readAccount(account, answer.rows, state);
}

export async function readResult(node: Node, index: bigint): Promise<Uint8Array> {
  const request = { index, attest: true, freshness: { minIndex: index + 1n, unproved: true } };
  const { entry, state: hashed, attestation } = await node.call(LogService.method.proveResult, request);
  const state = await node.state(hashed, hashed && index < hashed.size ? EMPTY : attestation);
  demand(entry, 'the answer has no entry');
  state.checkResult(index, entry.result, entry.stamp, join(entry.resultProof));
  return entry.result;
}

/** Has a node prove that its log starts with one that was seen certified. */
export async function proveExtension(node: Node, seen: Tree): Promise<void> {
  const answer = await node.call(LogService.method.proveConsistency, { oldSize: seen.size });
  node.trust.checkExtension(seen, answer.oldRoot, join(answer.proof), await node.certificate(answer.certificate));
}
