package tally.client;

import java.io.IOException;
import java.time.Instant;
import tally.v1.Common.Freshness;
import tally.v1.Ledger.ListApprovalsRequest;
import tally.v1.Ledger.ListApprovalsResponse;
import tally.v1.Ledger.WaitingCommand;
import tally.v1.LedgerCommandOuterClass.LedgerCommand;

/**
 * A command that waits for its approver.
 *
 * @param command with its reference and memo
 */
public record Waiting(long entry, String submitter, String approver, Instant expires, LedgerCommand command) {
  static Waiting of(WaitingCommand w) {
    LedgerCommand c = w.getCommand();
    return new Waiting(c.getApprove().getEntry(), c.getApprove().getSubmitter(), w.getApprover(), Instant.ofEpochMilli(w.getExpiresMs()), c);
  }

  /** Returns one node's word on a page, without the index at which it stood, in which two nodes may differ. */
  static ListApprovalsResponse read(Node node, long start) throws IOException, InterruptedException {
    ListApprovalsRequest request = ListApprovalsRequest.newBuilder().setStart(start).setFreshness(Freshness.newBuilder().setBarrier(true)).build();
    return node.call("LedgerService/ListApprovals", request, ListApprovalsResponse.parser()).toBuilder().clearVerified().build();
  }
}
