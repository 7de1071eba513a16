// The leaf hashes of entries and of their results.
import type { Entry, Stamp } from '../tally/v1/common_pb.js';
import type { Confirmation } from '../tally/v1/submit_pb.js';
import { EMPTY, SALT, concat, demand, fixed, i64, sha256, u32, u8, utf8 } from './wire.js';

export const MAX_PAYLOAD = 1 << 20;
export const MAX_NAME = 64;

export function parseId(id: string): Uint8Array {
  demand(/^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i.test(id), 'an id is not a UUID');
  return Buffer.from(id.replaceAll('-', ''), 'hex');
}

export const digestOf = (attachment: Uint8Array): Uint8Array => concat(u32(attachment.length), sha256(attachment));
export const isThin = (entry: Entry): boolean => entry.attachment.length === 0 && entry.attachmentSize !== 0;

/** Hashes an entry that is known to be within the limits. */
export function leaf(id: Uint8Array, kind: number, submitter: string, command: Uint8Array, attachmentDigest = digestOf(EMPTY)): Buffer {
  const name = utf8(submitter);
  return sha256(u8(0, 1), id, u8(kind, name.length), name, u32(command.length), command, attachmentDigest);
}

/** Hashes an entry that a node sent, with or without its attachment. */
export function entryLeaf(entry: Entry): Uint8Array {
  const payload = entry.command.length + (entry.attachment.length || entry.attachmentSize);
  demand(utf8(entry.submitter).length <= MAX_NAME && payload <= MAX_PAYLOAD && entry.kind >>> 8 === 0, 'an entry is over a limit');
  const digest = isThin(entry) ? concat(u32(entry.attachmentSize), fixed(entry.attachmentHash)) : digestOf(entry.attachment);
  return leaf(parseId(entry.id), entry.kind, entry.submitter, entry.command, digest);
}

export const resultHash = (salt: Uint8Array, result: Uint8Array): Uint8Array => sha256(fixed(salt, SALT), result);

export function stampedLeaf(timeMs: bigint, hashedResult: Uint8Array, lines: number, linesRoot: Uint8Array): Uint8Array {
  return sha256(u8(2), i64(timeMs), fixed(hashedResult), u32(lines), fixed(linesRoot));
}

/** An entry from before the switch has no stamp. */
export function resultLeaf(result: Uint8Array, stamp: Stamp | Confirmation | undefined): Uint8Array {
  return stamp ? stampedLeaf(stamp.timeMs, resultHash(stamp.salt, result), stamp.lines, stamp.linesRoot) : sha256(u8(0), result);
}
