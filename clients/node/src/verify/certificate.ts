// The state of the log after one decision, signed by two seats.
import { type Membership, SEATS, SIGNATURE } from './membership.js';
import type { Tree } from './merkle.js';
import { Decoder, HASH, base64, concat, demand, equal, fromBase64, hex, i64, sha256, u64, u8, utf8 } from './wire.js';

export const CERTIFICATE_SIZE = 283;
const KEY_ID = 4;
const MAX_SIGNATURES = 100;
const SIGNERS = ['seat-1', 'seat-2', 'seat-3'];
const [NUMBER, TIME, DIGEST] = ['(\\d{1,20})', '(-?\\d{1,19})', '(\\S{43}=)'];
const TEXT = new RegExp(
  `^tally/v1/([0-9a-f]{64})\n${NUMBER}\n${DIGEST}\nepoch ${NUMBER}\nterm ${NUMBER}\nslot ${NUMBER}\nchain ${DIGEST}\ntime ${TIME}\nforgotten ${TIME}\n\n`,
);

/** What the seats sign. Times are Unix milliseconds. */
export interface Tail extends Tree {
  readonly cluster: string;
  readonly epoch: bigint;
  readonly term: bigint;
  readonly slot: bigint;
  readonly chain: Uint8Array;
  readonly time: bigint;
  readonly forgotten: bigint;
}

/** It proves nothing until a Trust has checked it. */
export interface Certificate {
  readonly tail: Tail;
  /** Two of them. Each blob is a key id and a signature. */
  readonly signatures: { seat: number; blob: Buffer }[];
}

export function textOf(t: Tail): string {
  const decision = `epoch ${t.epoch}\nterm ${t.term}\nslot ${t.slot}\nchain ${base64(t.chain)}`;
  return `tally/v1/${t.cluster}\n${t.size}\n${base64(t.root)}\n${decision}\ntime ${t.time}\nforgotten ${t.forgotten}\n`;
}

export function encodeTail(t: Tail): Uint8Array {
  return concat(Buffer.from(t.cluster, 'hex'), u64(t.epoch), u64(t.term), u64(t.slot), t.chain, i64(t.time), i64(t.forgotten), u64(t.size), t.root);
}

export function noteOf({ tail, signatures }: Certificate): string {
  return `${textOf(tail)}\n${signatures.map(({ seat, blob }) => `— ${SIGNERS[seat]} ${base64(blob)}\n`).join('')}`;
}

export function decodeCertificate(encoded: Uint8Array): Certificate {
  const d = new Decoder(encoded).version();
  const decision = { cluster: hex(d.raw(HASH)), epoch: d.u64(), term: d.u64(), slot: d.u64(), chain: d.raw(HASH) };
  const tail = { ...decision, time: d.i64(), forgotten: d.i64(), size: d.u64(), root: d.raw(HASH) };
  const signatures = [0, 1].map(() => ({ seat: d.u8(), blob: d.raw(KEY_ID + SIGNATURE) }));
  d.end();
  demand(signatures.every(({ seat }) => seat < SEATS), 'a certificate names a seat that does not exist');
  return { tail, signatures };
}

/** Reads a signed note, and passes over the signatures of others than the seats. */
export function parseNote(note: string): Certificate {
  const m = TEXT.exec(note);
  demand(m, 'a certificate is not a tally/v1 checkpoint');
  const [size, epoch, term, slot, time, forgotten] = [2, 4, 5, 6, 8, 9].map((group) => BigInt(m[group]));
  const tail = { cluster: m[1], size, root: fromBase64(m[3]), epoch, term, slot, chain: fromBase64(m[7]), time, forgotten };
  demand(note.startsWith(textOf(tail)), 'a certificate spells a number in another way');
  const lines = note.slice(m[0].length).split('\n');
  demand(lines.pop() === '' && lines.length <= MAX_SIGNATURES, "a certificate's signature lines are unfinished or too many");
  const signatures: Certificate['signatures'] = [];
  for (const line of lines) {
    const parts = /^— ([^+\p{Z}\p{Cc}]+) (\S+)$/u.exec(line);
    demand(parts, 'a signature line is malformed');
    const [seat, blob] = [SIGNERS.indexOf(parts[1]), fromBase64(parts[2])];
    demand(blob.length > KEY_ID, 'a signature line is too short');
    if (seat >= 0 && blob.length === KEY_ID + SIGNATURE && !signatures.some((each) => each.seat === seat)) signatures.push({ seat, blob });
  }
  demand(signatures.length >= 2, 'a certificate lacks the signatures of two seats');
  return { tail, signatures: signatures.slice(0, 2) };
}

export function checkSignatures({ tail, signatures }: Certificate, membership: Membership): void {
  demand(signatures[0].seat !== signatures[1].seat, 'one seat signed twice');
  const signed = utf8(textOf(tail));
  for (const { seat, blob } of signatures) {
    membership.checkSignature(seat, signed, blob.subarray(KEY_ID));
    const keyHash = sha256(utf8(`${SIGNERS[seat]}\n`), u8(1), membership.seats[seat].key);
    demand(equal(keyHash.subarray(0, KEY_ID), blob.subarray(0, KEY_ID)), 'a signature names another key');
  }
}
