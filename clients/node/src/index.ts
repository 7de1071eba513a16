// Pays, reads balances and follows movements in a Tally cluster, and verifies every answer.
export type { Waiting } from './approvals.js';
export type { Asset } from './asset.js';
export { Tally } from './client.js';
export type { Command } from './commands.js';
export { RefusedError, RetryableError, TallyError, UnknownOutcomeError, UnverifiedError, WaitingError } from './errors.js';
export type { Movement, Posting } from './movements.js';
export type { Payment } from './payment.js';
export type { Receipt } from './receipt.js';
export type { Balance } from './rows.js';
