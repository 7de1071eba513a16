// Reads the ledger's proved rows, as spec/ledger-formats.md lays them out.
import type { RowProof } from './tally/v1/proof_pb.js';
import type { State } from './verify/state.js';
import { Decoder, HASH, demand, isZero } from './verify/wire.js';

/** An account as two voters have agreed that it stood. */
export interface Balance {
  readonly account: bigint;
  readonly owner: string;
  readonly asset: string;
  readonly balance: bigint;
  /** The part of the balance that holds have reserved. */
  readonly held: bigint;
  /** How far the rest may go negative. */
  readonly credit: bigint;
  readonly issuing: boolean;
  readonly frozen: boolean;
  readonly closed: boolean;
  /** The newest entry that touched the account. */
  readonly lastIndex: bigint;
  /** The balance reflects exactly the entries below this. */
  readonly verifiedIndex: bigint;
  /** The address of the owner's own branch, if this is its word and no proof was checked here. */
  readonly branch?: string;
}

/** A free slot is all zeros, and would otherwise pass for account 0. */
function used(proof: RowProof | undefined, at = 0): Decoder {
  demand(proof && !isZero(proof.row), 'a row is free, or has no proof');
  return new Decoder(proof.row, at);
}

const shortText = (d: Decoder): string => d.raw(d.u8()).toString();

/** Returns nothing if the account is proved not to be open. */
export function readAccount(account: bigint, proofs: RowProof[], state: State): Balance | undefined {
  for (const proof of proofs) state.checkRow(proof);
  const row = used(proofs.at(0));
  if (proofs[0].table !== 'accounts') {
    demand(showsAbsent(proofs[0], account), 'the proof of absence is not about this account');
    return undefined;
  }
  // A slot in a row counts from 1.
  const find = (table: string, slot: number): RowProof | undefined => proofs.find((p) => p.table === table && p.slot + 1n === BigInt(slot));
  demand(row.u64() === account, "the row is another account's");
  const [lastIndex, balance, terms, extrasSlot] = [row.u64(), row.i64(), find('terms', row.u32()), row.u32()];
  const [issuing, asset, owner] = [used(terms, 16).u8() === 1, shortText(used(terms, 17)), shortText(used(terms, 32))];
  const extras = extrasSlot ? used(find('extras', extrasSlot), 16) : new Decoder(Buffer.alloc(17));
  const [held, credit, status] = [extras.i64(), extras.i64(), extras.u8()];
  return { account, owner, asset, balance, held, credit, issuing, frozen: status === 1, closed: status === 2, lastIndex, verifiedIndex: state.size };
}

/** Returns an owner's name, and the hash over all that has happened to its accounts. */
export function readOwner(proof: RowProof | undefined, state: State): [string, Uint8Array] {
  demand(proof?.table === 'owners', "an owner's row is of another table");
  state.checkRow(proof);
  return [shortText(used(proof, 24 + HASH)), used(proof, 24).raw(HASH)];
}

function showsAbsent(proof: RowProof, account: bigint): boolean {
  const row = used(proof);
  const [first, last, count] = [row.u64(), row.skip(8).u64(), row.u8()];
  if (account < first || account > last) return false;
  if (proof.table !== 'numbers') return proof.table === 'gaps' && count === 1;
  const [numbers, slots] = [used(proof, 32), used(proof, 32 + 40 * 8)];
  for (let i = 0; i < count; i++) {
    const [listed, endsRun] = [numbers.u64(), slots.u32() >>> 31];
    if (listed >= account) return listed !== account && !endsRun;
  }
  return true;
}
