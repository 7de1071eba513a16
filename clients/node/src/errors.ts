import type { Receipt } from './receipt.js';

/** A call has failed. The subclass says what to do next. */
export abstract class TallyError extends Error {
  override name = this.constructor.name;
}

/** The cluster has said no, and this call has moved no money. */
export class RefusedError extends TallyError {
  /**
   * @param code one of docs/ledger.md, such as "overdraft"
   * @param receipt a payment that the ledger refused is in the log too; to try it again, give this index as after
   */
  constructor(readonly code: string, detail: string, readonly receipt?: Receipt) {
    super(`${code}: ${detail}`);
  }
}

/** The command has moved nothing yet, and is booked if its approver approves it. To learn its outcome, send it again unchanged. */
export class WaitingError extends TallyError {
  /** @param entry where it began to wait */
  constructor(readonly entry: bigint) {
    super(`the command waits for its approver in entry ${entry}`);
  }
}

/** This call has changed nothing: the payment was never sent, or no node could answer the read. Try again after a pause. */
export class RetryableError extends TallyError {}

/** The payment may or may not be booked. Send it again unchanged, with this error's id, so that both tries have one outcome. */
export class UnknownOutcomeError extends TallyError {
  /** @param id undefined once no voter takes it. The reference alone then keeps the payment from being booked twice. */
  constructor(message: string, readonly id: string | undefined) {
    super(message);
  }
}

/** The nodes' answers failed verification, or the voters' keys have signed two histories. This call has changed nothing. */
export class UnverifiedError extends TallyError {}

export const messageOf = (error: unknown): string => (error instanceof Error && error.message) || String(error);

/** Lists what went wrong at each address. */
export const describe = (problems: Map<string, unknown>): string => [...problems].map(([at, error]) => `${at}: ${messageOf(error)}`).join('; ');
