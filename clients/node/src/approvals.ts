import type { Node } from './node.js';
import type { LedgerCommand } from './tally/v1/ledger_command_pb.js';
import { LedgerService, type WaitingCommand } from './tally/v1/ledger_pb.js';
import { demand } from './verify/wire.js';

/** A command that waits for its approver. */
export interface Waiting {
  readonly entry: bigint;
  readonly submitter: string;
  readonly approver: string;
  readonly expires: Date;
  /** With its reference and memo. */
  readonly command: LedgerCommand;
  /** The memo's own bytes, if they are not UTF-8. */
  readonly attachment?: Uint8Array;
}

function waitingOf({ command, approver, expiresMs, attachment }: WaitingCommand): Waiting {
  demand(command?.approve?.entry !== undefined, 'a command that waits has no entry');
  return { entry: command.approve.entry, submitter: command.approve.submitter, approver, expires: new Date(Number(expiresMs)), command, attachment };
}

/** Returns one node's word on a page. */
export async function readApprovals(node: Node, start: bigint): Promise<{ page: Waiting[]; next: bigint | undefined }> {
  const { waiting, next } = await node.call(LedgerService.method.listApprovals, { start, freshness: { barrier: true } });
  return { page: waiting.map(waitingOf), next };
}
