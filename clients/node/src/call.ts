import { randomUUID } from 'node:crypto';
import { create } from '@bufbuild/protobuf';
import { RetryableError, type TallyError, UnknownOutcomeError } from './errors.js';
import type { Encoded } from './payment.js';
import type { Receipt, SavedEntry } from './receipt.js';
import { Kind } from './tally/v1/common_pb.js';
import { type Command, CommandSchema } from './tally/v1/submit_pb.js';
import { MAX_PAYLOAD, digestOf, leaf, parseId } from './verify/leaves.js';
import { SEATS } from './verify/membership.js';
import { EMPTY } from './verify/wire.js';

/** Makes a UUID of version 7, from the time and the end of one of version 4. */
function newId(): string {
  const time = Date.now().toString(16).padStart(12, '0');
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

/** One payment on its way. It keeps its id at every voter, so it is logged at most once. */
export class Call {
  readonly began = performance.now();
  readonly message: Command;
  readonly leaf: Buffer;
  readonly size: number;
  /** The queue that it waits in, if any, and since when. */
  place: Set<Call> | undefined;
  since = 0;
  sent: boolean;
  /** This call has sent it more than once. */
  copied = false;
  /** The voters that do not take its id. */
  readonly #refusers: string[] = [];
  /** Its receipt, and one voter's word for its result. */
  saved: SavedEntry | undefined;
  result = EMPTY;

  constructor({ data, attachment, id: given }: Encoded, submitter: string, readonly resolve: (receipt: Receipt) => void, readonly reject: (error: unknown) => void) {
    const id = given?.toLowerCase() ?? newId();
    this.sent = given !== undefined; // An earlier call may have sent it.
    this.size = data.length + attachment.length;
    if (this.size > MAX_PAYLOAD) throw new RangeError('a payment with its memo may have at most 1 MiB');
    this.leaf = leaf(parseId(id), Kind.COMMAND, submitter, data, digestOf(attachment));
    this.message = create(CommandSchema, { id, data, attachment, checksum: this.leaf.readBigUInt64BE(), confirm: true });
  }

  moveTo(queue?: Set<Call>, now = 0): void {
    this.place?.delete(this);
    this.place = queue?.add(this);
    this.since = now;
  }

  /** Returns whether all voters in reach have refused its id. It is given up only once all three have, since any may hold it. */
  noteRefuser(voter: string): boolean {
    return this.#refusers.includes(voter) || this.#refusers.push(voter) >= SEATS;
  }

  /** The error with which it ends when it gets no proved result. Only a payment that never left is known not to be booked. */
  failure(why: string): TallyError {
    const id = this.#refusers.length >= SEATS ? undefined : this.message.id;
    if (this.saved) return new UnknownOutcomeError(`entry ${this.saved.index} is saved, but no two voters have confirmed its result: ${why}`, id);
    return this.sent ? new UnknownOutcomeError(`the payment may be booked: ${why}`, id) : new RetryableError(`the payment was not sent: ${why}`);
  }
}
