// Lets the conformance suite use the Node client, as clients/conformance/README.md describes.
import { createInterface } from 'node:readline';
import { setImmediate as turn, setTimeout as sleep } from 'node:timers/promises';
import { fromBinary, toJson } from '@bufbuild/protobuf';
import { type Command, type Movement, type Payment, type Posting, RefusedError, RetryableError, Tally, UnknownOutcomeError, UnverifiedError, WaitingError } from 'tally-client';
import { EntrySchema, StateProofSchema } from 'tally-client/v1/common';
import { LedgerCommandSchema } from 'tally-client/v1/ledger_command';
import { BarrierResponseSchema, SubmitResponseSchema, TailResponseSchema } from 'tally-client/v1/log';
import { LineProofSchema, OutcomeProofSchema, RowProofSchema } from 'tally-client/v1/proof';
import { parseNote } from 'tally-client/verify/certificate';
import { Genesis } from 'tally-client/verify/genesis';
import { entryLeaf } from 'tally-client/verify/leaves';
import { checkPrefix } from 'tally-client/verify/merkle';
import { State, checkTail } from 'tally-client/verify/state';
import { Trust } from 'tally-client/verify/trust';
import { ProofError, base64 } from 'tally-client/verify/wire';

/** The suite leaves out what is zero or empty. */
type Request = Partial<Record<string, string>> & { id: string; handovers?: string[]; accounts?: string[] };

const handles = new Map<unknown, Tally | AsyncGenerator<Posting, void>>();
const big = (text = '0'): bigint => BigInt(text);
const raw = (text = ''): Buffer => Buffer.from(text, 'base64');

function check(r: Request): string {
  const trust: Trust = new Trust(new Genesis(r.genesis!));
  for (const handover of r.handovers ?? []) trust.advance(raw(handover));
  const [proof, index] = [raw(r.proof), big(r.index)];
  const hashed = (): State => State.hashed(trust, fromBinary(StateProofSchema, raw(r.state)));
  const state = (): State => (r.attestation ? State.attested(trust, raw(r.attestation), hashed()) : hashed());
  const checks: Record<string, () => unknown> = {
    cluster: () => trust.genesis.cluster,
    leaf: () => base64(entryLeaf(fromBinary(EntrySchema, proof))),
    receipt() {
      const { entry, certificate } = fromBinary(SubmitResponseSchema, proof);
      trust.checkEntry(entry, parseNote(certificate));
    },
    consistency: () => checkPrefix({ size: big(r.size), root: raw(r.root) }, { size: big(r.old_size), root: raw(r.old_root) }, proof),
    state: () => State.hashed(trust, fromBinary(StateProofSchema, proof)),
    attestation: () => State.attested(trust, proof),
    row: () => state().checkRow(fromBinary(RowProofSchema, proof)),
    outcome() {
      const { result, stamp, path } = fromBinary(OutcomeProofSchema, proof);
      state().checkResult(index, result, stamp, path);
    },
    line() {
      const line = fromBinary(LineProofSchema, proof);
      state().checkLine(index, line, line.path);
    },
    fact: () => state().checkFact({ type: Number(r.fact_type), key: r.key ?? '', index, value: raw(r.value) }, big(r.place), proof),
    tail: () => checkTail(trust, fromBinary(TailResponseSchema, proof)),
    barrier: () => trust.checkBarrier(raw(r.challenge), fromBinary(BarrierResponseSchema, proof)),
  };
  const value = checks[r.type!]();
  return typeof value === 'string' ? value : '';
}

function payment({ from, to, amount, reference = '', date_ms, payee, asset, memo, after }: Request): Payment {
  const date = date_ms ? new Date(Number(date_ms)) : undefined;
  return { from: big(from), to: big(to), amount: big(amount), reference, date, payee, asset, memo, after: big(after) };
}

const describe = (m: Movement): object => ({ ...m, time_ms: `${m.time.getTime()}`, attachment: undefined });

async function load(tally: Tally, r: Request): Promise<number[]> {
  const waits: Promise<number>[] = [];
  const [fields, window, gap, start] = [payment(r), Number(r.window), Number(r.gap_ns ?? 0) / 1e6, performance.now()];
  for (let i = 0; i < Number(r.count); i++) {
    const due = start + i * gap;
    while (due > performance.now()) await sleep(due - performance.now());
    if (i % 1000 === 0) await turn();
    if (i >= window) await waits[i - window];
    waits.push(tally.pay({ ...fields, reference: `${fields.reference}${i}` }).then(() => Math.round((performance.now() - due) * 1000), () => -1));
  }
  return Promise.all(waits);
}

async function run(r: Request): Promise<object> {
  const handle = handles.get(r.handle);
  const [tally, follower] = [handle as Tally, handle as AsyncGenerator<Posting, void>];
  switch (r.op) {
    case 'check':
      return { text: check(r) };
    case 'connect':
      handles.set(r.id, new Tally(r.folder!, { timeout: Number(r.timeout_ms) }));
      return {};
    case 'pay':
    case 'execute': {
      const withBytes = (_: string, value: { base64?: string } | null): unknown => (value?.base64 ? Buffer.from(value.base64, 'base64') : value);
      const command = (r.fields ? JSON.parse(r.fields, withBytes) : toJson(LedgerCommandSchema, fromBinary(LedgerCommandSchema, raw(r.command)))) as Command;
      const receipt = await (r.op === 'pay' ? tally.pay({ ...payment(r), id: r.under }) : tally.execute({ ...command, id: r.under }));
      return { index: receipt.index, duplicate: receipt.duplicate, text: r.file && receipt.toFile() };
    }
    case 'approve': {
      const waiting = await tally.approvals();
      const receipt = r.index ? await tally.approve(waiting.find(({ entry }) => entry === big(r.index))!) : undefined;
      return { index: receipt?.index, text: waiting.map((w) => `${w.entry} ${w.submitter} ${w.approver} ${w.expires.getTime()};`).join('') };
    }
    case 'balance': {
      const found = await tally.balance(big(r.account), { minIndex: big(r.min_index) || undefined });
      return { index: found.verifiedIndex, account: { ...found, number: found.account, last: found.lastIndex }, text: found.branch };
    }
    case 'history': {
      const movements = [];
      for await (const m of tally.history(big(r.account), { since: big(r.index), minIndex: big(r.min_index) || undefined })) movements.push(describe(m));
      return { movements };
    }
    case 'asset': {
      const { code, decimals } = await tally.asset(big(r.account));
      return { text: code, decimals: decimals?.toString() };
    }
    case 'follow':
      handles.set(r.id, tally.follow((r.accounts ?? []).map(big), r.cursor));
      return {};
    case 'next': {
      const { index, cursor, movements } = (await follower.next()).value!;
      return { index, text: cursor, movements: movements.map(describe) };
    }
    case 'load':
      return { waits_us: await load(tally, r) };
    case 'close':
      if (handle instanceof Tally) handle.close();
      else await follower.return();
      return {};
  }
  throw new Error('no such operation');
}

function kindOf(error: unknown, { op }: Request): string {
  if (op === 'check') return error instanceof ProofError ? 'unverified' : 'bug';
  const kinds = { refused: RefusedError, waiting: WaitingError, retry: RetryableError, unknown: UnknownOutcomeError, unverified: UnverifiedError, invalid: RangeError };
  return Object.entries(kinds).find(([, type]) => error instanceof type)?.[0] ?? (op === 'connect' ? 'invalid' : 'bug');
}

for await (const line of createInterface({ input: process.stdin })) {
  const r = JSON.parse(line) as Request;
  void run(r)
    .catch((error: unknown) => {
      const [code, text] = [error instanceof RefusedError ? error.code : '', error instanceof UnknownOutcomeError ? error.id : ''];
      return { error: kindOf(error, r), code, text, index: error instanceof RefusedError ? error.receipt?.index : (error as WaitingError).entry, message: String(error) };
    })
    .then((answer) => console.log(JSON.stringify({ ...answer, id: r.id }, (_, value: unknown) => (typeof value === 'bigint' ? `${value}` : value))));
}
