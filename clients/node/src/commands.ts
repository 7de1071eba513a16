// Turns the fields of any command, as docs/ledger.md gives them, into its bytes.
import { type DescField, type DescMessage, type JsonValue, type Message, ScalarType, fromJson } from '@bufbuild/protobuf';
import { messageOf } from './errors.js';
import * as p from './payment.js';
import { type LedgerCommand, LedgerCommandSchema, type OpenCommand, type TransferCommand, type VoidCommand } from './tally/v1/ledger_command_pb.js';
import { base64, i64, text, u32, u64, u8 } from './verify/wire.js';

export const [OPEN, LEGS, HOLD, POST, VOID, MANDATE, RETURN, LIMIT, FREEZE, CLOSE, RESERVE, NOTE] = [1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13];
export const [BEGIN_RUN, RUN_LINE, CLOSE_BATCH, POST_OF_PLACER, VOID_OF_PLACER, BEGIN_MARKED_RUN] = [17, 18, 19, 20, 21, 22];
export const [DEFINE, OPEN_TO_BE_INVITED, APPROVER, APPROVE, REJECT, PREPARE, SETTLE] = [25, 26, 28, 29, 30, 31, 32];
const [MAX_OPEN, MAX_LEGS, MAX_DECIMALS, MAX_TIMEOUT, DIGEST] = [100_000, 10_000, 18, 366 * 86_400_000, 16];
const UNITS: Record<string, number> = { ms: 1, s: 1000, m: 60_000, h: 3_600_000 };
const SPAN = /(\d+(?:\.\d+)?)(ms|s|m|h)/g;
const DATE = /^(\d{4}-\d\d-\d\d)(T\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d))?$/;
const INTEGERS: unknown[] = [ScalarType.INT64, ScalarType.UINT64, ScalarType.UINT32];
/** Once a resend has to go under a new id, only its reference keeps one of these from taking effect twice, and tells that it has paid. */
const NEED_REFERENCE = ['transfer', 'legs', 'hold', 'post', 'return', 'mandate', 'settle'];

type Fields<T> = T extends (infer E)[] ? Fields<E>[]
  : T extends Message ? { [K in Exclude<keyof T, keyof Message>]?: K extends 'date' | 'paymentDate' ? Date | string : Fields<T[K]> }
  : T;
type Kinds = { [K in LedgerCommand['kind'] as K['case'] & string]?: Fields<K['value']> };

/** A command of the ledger, with one kind such as hold or legs. The fields are those of docs/ledger.md, in camel case. */
export type Command = Kinds & Pick<Fields<LedgerCommand>, 'reference' | 'memo' | 'after' | 'runLine' | 'approve'> & { id?: string | undefined };

function plainFields(fields: object, message: DescMessage | undefined): JsonValue {
  const field = (key: string): DescField | undefined => message?.fields.find(({ name, jsonName }) => key === name || key === jsonName);
  return Object.fromEntries(Object.entries(fields).map(([key, each]) => [key, plain(key, each, field(key))]));
}

/** Refuses a number where a bigint belongs, since it may have been rounded, and a text such as '' or '0x10', which protobuf would read as a number. */
function plain(name: string, value: unknown, field: DescField | undefined): JsonValue {
  if (typeof value === 'number' && field?.scalar !== ScalarType.UINT32) throw new TypeError(`${name} cannot be a number: give a bigint, such as 25n, or a timeout such as '72h'`);
  if (typeof value === 'string') p.unicode(name, value);
  if (typeof value === 'string' && INTEGERS.includes(field?.scalar)) p.check(/^-?\d+$/.test(value), `${name} must be a whole number in plain digits, not '${value}'`);
  if (typeof value === 'bigint') return `${value}`;
  if (value instanceof Date) return plain(name, value.toISOString(), field);
  if (value instanceof Uint8Array) p.check(field?.scalar === ScalarType.BYTES, `${name} cannot be bytes`);
  if (value instanceof Uint8Array) return plain(name, base64(value), field);
  if (Array.isArray(value)) return value.map((each) => plain(name, each, field));
  if (typeof value !== 'object' || !value) return (value ?? null) as JsonValue;
  return plainFields(value, field?.message);
}

function need<T>(field: string, value: T | undefined): T {
  p.check(value !== undefined, `${field} is missing`);
  return value;
}

const amountOf = (field: string, value: bigint | undefined, least: bigint): Buffer => i64(p.whole(field, need(field, value), least, 63n));
const accountOf = ({ account }: { account?: bigint }): Buffer => u64(need('account', account));

/** JavaScript would read a time with no zone as local, and 30 February as a day in March. */
function date(value: string): Date | undefined {
  const day = DATE.exec(value)?.[1];
  p.check(!value || (day && new Date(day).toJSON()?.startsWith(day)), `give a date such as 2027-01-05 or 2027-01-05T09:30:00Z, not ${value}`);
  return value ? new Date(value) : undefined;
}

function timeout(value: string): Buffer {
  const total = Math.round([...value.matchAll(SPAN)].reduce((sum, [, number, unit]) => sum + Number(number) * UNITS[unit], 0));
  p.check(!value.replace(SPAN, '') && total > 0 && total <= MAX_TIMEOUT, 'the timeout must be like 90s or 72h, and at most 366 days');
  return i64(BigInt(total));
}

function digest(value: Uint8Array): Buffer {
  p.check(value.length === 0 || value.length === DIGEST, 'a digest has 16 bytes');
  return Buffer.concat([value], DIGEST);
}

function leg({ from, to, amount, payee }: Omit<TransferCommand, '$typeName'>): Uint8Array[] {
  return [...p.amounts(need('from', from), need('to', to), need('amount', amount)), p.optionalName('the payee', payee)];
}

function cycle(m: { asset: string; since?: bigint; until?: bigint }): Uint8Array[] {
  const [since, until] = [need('since', m.since), need('until', m.until)];
  p.check(since < until, 'the cycle is empty');
  return [p.assetText(m.asset), u64(since), u64(until)];
}

function hold(m: Omit<VoidCommand, '$typeName'>, own: number, ofPlacer: number): Uint8Array[] {
  p.check(m.hold === undefined, 'name the hold by its holdReference, and not by its index');
  const named = [u64(0n), p.referenceText('holdReference', m.holdReference)];
  return m.placer ? [u8(ofPlacer), ...named, p.nameText('the placer', m.placer)] : [u8(own), ...named];
}

function open(m: OpenCommand): Uint8Array[] {
  const count = Math.max(m.count, 1);
  p.check(count <= MAX_OPEN && need('account', m.account) + BigInt(count) <= 1n << 64n, 'the count must be at most 100,000, and stay within the account numbers');
  const funded = m.amount ?? m.from !== undefined;
  const funds = funded ? [u64(need('from', m.from)), amountOf('amount', m.amount, 1n)] : [Buffer.alloc(16)];
  return [u8(m.toBeInvited ? OPEN_TO_BE_INVITED : OPEN), accountOf(m), u32(count), u8(+m.issuing), ...funds, p.optionalName('the owner', m.owner), p.assetText(m.asset)];
}

function operation({ case: kind, value: m }: LedgerCommand['kind']): Uint8Array[] {
  switch (kind) {
    case 'open':
      return open(m);
    case 'transfer':
      return p.inAssets([u8(p.TRANSFER), ...leg(m)], [m.asset]);
    case 'legs':
      p.check(m.transfers.length && m.transfers.length <= MAX_LEGS, 'a command has 1 to 10,000 legs');
      return p.inAssets([u8(LEGS), u32(m.transfers.length), ...m.transfers.flatMap(leg)], m.transfers.map(({ asset }) => asset));
    case 'hold':
      return p.inAssets([u8(HOLD), ...leg(m), timeout(m.timeout)], [m.asset]);
    case 'post':
      return p.inAssets([...hold(m, POST, POST_OF_PLACER), amountOf('amount', m.amount, 1n)], [m.asset]);
    case 'void':
      return hold(m, VOID, VOID_OF_PLACER);
    case 'mandate':
      return p.inAssets([u8(MANDATE), accountOf(m), p.nameText('the name', m.name), amountOf('limit', m.limit, 0n)], [m.asset]);
    case 'return': {
      const named = [p.nameText('the submitter', m.submitter), p.referenceText('paymentReference', m.paymentReference), p.dateOf(date(m.paymentDate))];
      const paid = p.amounts(need('from', m.from), need('to', m.to), need('paid', m.paid));
      return p.inAssets([u8(RETURN), ...named, ...paid, amountOf('amount', m.amount, 1n)], [m.asset]);
    }
    case 'limit':
      return p.inAssets([u8(LIMIT), accountOf(m), amountOf('credit', m.credit, 0n)], [m.asset]);
    case 'freeze':
    case 'unfreeze':
      return [u8(FREEZE), accountOf(m), u8(+(kind === 'freeze'))];
    case 'close':
      return [u8(CLOSE), accountOf(m)];
    case 'reserve':
    case 'release': {
      const [first, last] = [need('first', m.first), need('last', m.last)];
      p.check(first <= last, "the range's first number is above its last");
      return [u8(RESERVE), u64(first), u64(last), p.optionalName('the owner', m.owner), u8(+(kind === 'release'))];
    }
    case 'define':
      p.check(need('decimals', m.decimals) <= MAX_DECIMALS, 'an asset has at most 18 decimals');
      return [u8(DEFINE), p.assetText(m.asset), u8(m.decimals!)];
    case 'approver': {
      const removes = !m.name && m.threshold === undefined && !m.timeout;
      const rule = removes ? [Buffer.alloc(20)] : [p.nameText('the approver', m.name), amountOf('threshold', m.threshold, 0n), timeout(m.timeout)];
      return [u8(APPROVER), accountOf(m), ...rule];
    }
    case 'prepare':
      p.check(m.transfers.length <= MAX_LEGS && !m.transfers.some(({ payee, asset }) => payee || asset), 'a cycle has up to 10,000 bare legs');
      return [u8(PREPARE), ...cycle(m), u32(m.transfers.length), ...m.transfers.flatMap((each) => leg(each).slice(0, -1))];
    case 'settle':
      return [u8(SETTLE), ...cycle(m), u64(need('prepared', m.prepared))];
    case 'reject':
      return [u8(REJECT), u64(need('entry', m.entry))];
    case 'opaque':
      return [u8(NOTE), text(m)];
    case 'beginRun': {
      const run = [p.referenceText('the batch', m.batch), u64(m.run), digest(m.paid), digest(m.file), u32(m.lines), u64(m.waived)];
      return m.compared || m.asked ? [u8(BEGIN_MARKED_RUN), ...run, u64(m.compared), u64(m.asked)] : [u8(BEGIN_RUN), ...run];
    }
    case 'closeBatch':
      return [u8(CLOSE_BATCH), p.referenceText('the batch', m.batch)];
    default:
      throw new RangeError('it needs one of the commands of docs/ledger.md, such as open or transfer');
  }
}

export function readFields(command: Command): LedgerCommand {
  const json = plainFields(command, LedgerCommandSchema);
  try {
    return fromJson(LedgerCommandSchema, json);
  } catch (cause) {
    throw new RangeError(messageOf(cause), { cause });
  }
}

export function encodeCommand({ kind, reference, after, line, runLine, approve, memo, id }: LedgerCommand): p.Encoded {
  const [body, name] = [operation(kind), kind.case ?? ''];
  p.check(!line, 'only entries of earlier versions have a line');
  p.check(reference ?? !NEED_REFERENCE.includes(name), `${name} needs a reference, so that it is safe to send again`);
  p.check(reference ?? !(kind.case === 'open' && kind.value.amount), 'an open with an amount needs a reference, so that it is safe to send again');
  p.check(!after || (reference && !runLine), 'after needs a reference, and a line of a batch has none');
  p.check(!['beginRun', 'closeBatch'].includes(name) || !(reference ?? runLine), `${name} takes no reference and is no line`);
  const turn = runLine ? [u8(RUN_LINE), u64(runLine.run), u32(runLine.turn), u32(runLine.place)] : [];
  const named = reference ? p.referenced(reference.text, date(reference.date), after) : [];
  if (approve) {
    p.check(reference && !after && !runLine, 'approve needs a reference, names no refusal and is no line');
    named.splice(0, 1, u8(APPROVE), u64(need('entry', approve.entry)), p.nameText('the submitter', approve.submitter));
  }
  return p.encoded([...turn, ...named, ...body], memo, id || undefined);
}
