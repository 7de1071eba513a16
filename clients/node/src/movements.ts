// Describes proved lines, from the bytes of the commands that made them.
import { APPROVE, HOLD, LEGS, OPEN, OPEN_TO_BE_INVITED, POST, POST_OF_PLACER, RETURN, RUN_LINE, VOID, VOID_OF_PLACER } from './commands.js';
import { IN_ASSETS, REFERENCED, RETRY, TRANSFER } from './payment.js';
import type { Entry } from './tally/v1/common_pb.js';
import type { Line } from './tally/v1/proof_pb.js';
import { Decoder, EMPTY, view } from './verify/wire.js';

const OPENS = [OPEN, OPEN_TO_BE_INVITED];
const ENDS_OF_HOLDS = [POST, VOID, POST_OF_PLACER, VOID_OF_PLACER];
/** The bytes before the command, in a file's line and in a run's. */
const LINE_HEADS: Record<number, number> = { 16: 44, [RUN_LINE]: 16 };
const HOLD_ACCOUNTS_IN_RESULT = 18;

/** What one entry did to one account. The balance and the held amount are those after it. */
export interface Movement {
  readonly account: bigint;
  readonly index: bigint;
  readonly time: Date;
  readonly change: bigint;
  readonly balance: bigint;
  readonly held: bigint;
  /** It is another owner's legs, or the expiry of holds, and the later fields are empty. */
  readonly hidden: boolean;
  readonly submitter: string;
  /** The owner whose command this is, if the submitter has only approved it. */
  readonly requester?: string;
  readonly reference: string;
  /** The account on the other side, if there is just one. */
  readonly counterparty?: bigint;
  readonly attachment: Uint8Array;
  /** The attachment as text. */
  readonly memo: string;
}

/** What one entry did to the accounts that are followed. */
export interface Posting {
  readonly index: bigint;
  /** In the order of their accounts. */
  readonly movements: Movement[];
  /** Where to resume after this entry. Store it in the transaction that stores the movements. */
  readonly cursor: string;
}

/** There is no entry if it is hidden. */
export function movement(account: bigint, index: bigint, timeMs: bigint, { change, balance, held }: Line, entry?: Entry): Movement {
  const proved = { account, index, time: new Date(Number(timeMs)), change, balance, held };
  if (!entry) return { ...proved, hidden: true, submitter: '', reference: '', attachment: EMPTY, memo: '' };
  const { submitter, command, attachment, result } = entry;
  const d = new Decoder(command, 1);
  let [operation, reference] = [d.u8(), ''];
  const requester = operation === APPROVE ? d.skip(8).text() : undefined;
  if (operation === APPROVE) operation = REFERENCED;
  if (operation in LINE_HEADS) operation = d.skip(LINE_HEADS[operation]).u8();
  if (operation === REFERENCED || operation === RETRY) [reference, operation] = [d.skip(operation === RETRY ? 8 : 0).text(), d.skip(8).u8()];
  if (operation === IN_ASSETS) operation = d.u8();
  const counterparty = counterpartyOf(account, operation, d, result);
  // The copy lets go of the answer that the attachment lies in.
  return { ...proved, hidden: false, submitter, requester, reference, counterparty, attachment: new Uint8Array(attachment), memo: view(attachment).toString() };
}

function counterpartyOf(account: bigint, operation: number, d: Decoder, result: Uint8Array): bigint | undefined {
  if (OPENS.includes(operation)) {
    const [first, count, from, amount] = [d.u64(), d.u32(), d.skip(1).u64(), d.i64()];
    if (amount === 0n || (account === from && count > 1)) return undefined;
    return account === from ? first : from;
  }
  if (operation === RETURN) d.skip(d.u32()).skip(d.u32() + 8); // The payment's submitter and reference come before its accounts.
  if ([TRANSFER, HOLD, RETURN].includes(operation)) return d.u64() ^ d.u64() ^ account;
  if (operation === LEGS) {
    const legs = Array.from({ length: d.u32() }, () => ({ from: d.u64(), to: d.u64(), payee: d.skip(8).sized() }));
    const others = new Set(legs.filter(({ from, to }) => from === account || to === account).map(({ from, to }) => from ^ to ^ account));
    return others.size === 1 ? [...others][0] : undefined;
  }
  const both = ENDS_OF_HOLDS.includes(operation) && new Decoder(result, HOLD_ACCOUNTS_IN_RESULT).u64();
  return both ? both ^ account : undefined;
}
