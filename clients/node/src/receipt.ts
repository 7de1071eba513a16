import { RefusedError, UnknownOutcomeError, WaitingError } from './errors.js';
import { REFERENCED, RETRY } from './payment.js';
import { Kind } from './tally/v1/common_pb.js';
import type { Command } from './tally/v1/submit_pb.js';
import { type Certificate, noteOf } from './verify/certificate.js';
import type { Inclusion } from './verify/merkle.js';
import type { Trust } from './verify/trust.js';
import { Decoder, HASH, base64 } from './verify/wire.js';

const CODES = ['ok', 'malformed', 'invalid', 'denied', 'no_account', 'exists', 'overdraft', 'overflow', 'full', 'duplicate'].concat(
  ['reference_reused', 'too_old', 'wrong_asset', 'wrong_payee', 'frozen', 'closed', 'reserved', 'no_hold', 'over_limit'],
  ['no_payment', 'not_empty', 'out_of_turn', 'overlap', 'batch_changed', 'displaced', 'no_batch', 'unknown_owner'],
  ['waiting', 'needs_approval', 'not_waiting', 'wrong_cycle'],
);

/** A command with the checked proof that it is in the log. */
export interface SavedEntry extends Inclusion {
  readonly trust: Trust;
  readonly submitter: string;
  readonly command: Command;
  readonly certificate: Certificate;
}

function hashes(path: Uint8Array): string[] {
  return Array.from({ length: path.length / HASH }, (_, i) => base64(path.subarray(i * HASH, (i + 1) * HASH)));
}

/** The checked proof that a payment is in the log. Two voters have signed its result. */
export class Receipt {
  /** An earlier call had booked the payment, so this one moved nothing. */
  readonly duplicate: boolean;
  /** The id under which this call sent the payment. */
  readonly id: string;
  readonly #entry: SavedEntry;
  readonly #result: Uint8Array;

  /** @param index that of the entry which booked or refused the payment; for a duplicate, that of the first booking */
  constructor(entry: SavedEntry, result: Uint8Array, readonly index = entry.index) {
    this.duplicate = index !== entry.index;
    this.id = entry.command.id;
    this.#entry = entry;
    this.#result = result;
  }

  /** Gives the text of a file with which `tally verify` shows anybody that this call's entry is in the log. */
  toFile(): string {
    // The file's numbers count entries and memberships, so they are far below 2^53.
    const { trust, submitter, command, index, path, certificate } = this.#entry;
    const attachment = command.attachment.length ? base64(command.attachment) : undefined;
    const sent = { id: command.id, kind: Kind.COMMAND, submitter, command: base64(command.data), attachment };
    const entries = [{ index: Number(index), ...sent, result: base64(this.#result), proof: hashes(Buffer.concat(path)) }];
    const handovers = trust.handovers.filter(({ membership }) => membership.epoch <= certificate.tail.epoch).map((each) => {
      const seats = each.membership.seats.map((seat) => ({ ...seat, generation: Number(seat.generation), key: base64(seat.key) }));
      return { membership: { epoch: Number(each.membership.epoch), seats }, certificate: noteOf(each.certificate), proof: hashes(each.path) };
    });
    return JSON.stringify({ version: 1, cluster: trust.genesis.cluster, handovers, pages: [{ certificate: noteOf(certificate), entries }] });
  }
}

/** Turns a proved result into what the caller gets. */
export function conclude(entry: SavedEntry, result: Uint8Array): Receipt {
  const code = CODES.at(result[1]);
  const first = (): bigint => new Decoder(result, 2).u64();
  switch (code) {
    case 'ok':
      return new Receipt(entry, result);
    case 'duplicate':
      return new Receipt(entry, result, first());
    case undefined:
      throw new UnknownOutcomeError(`entry ${entry.index} is saved, but its code is new to this client`, entry.command.id);
    case 'too_old':
      throw new UnknownOutcomeError("too_old: the ledger has forgotten references of that date; look for it in the account's movements", entry.command.id);
    case 'waiting':
      throw new WaitingError(first());
    case 'reference_reused':
      throw new RefusedError(code, `entry ${first()} booked something else under this reference`, new Receipt(entry, result));
    default: {
      const why = code === 'displaced' ? 'this try does not name the last refusal of its reference' : 'the ledger refused the command';
      const leg = result.length > 2 && new Decoder(result, 10).u32();
      // No other command takes after, and a refused approval ends no wait.
      const advice = [REFERENCED, RETRY].includes(entry.command.data[1]) ? `; to try its reference again, send it with after: ${entry.index}n` : '';
      throw new RefusedError(code, `${why}${leg ? ` at leg ${leg}` : ''}${advice}`, new Receipt(entry, result));
    }
  }
}
