package tally.client;

import com.google.protobuf.ByteString;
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
 * @param attachment the memo's own bytes, if they are not UTF-8
 */
public record Waiting(long entry, String submitter, String approver, Instant expires, LedgerCommand command, ByteString attachment) {
  static Waiting of(WaitingCommand w) {
    LedgerCommand c = w.getCommand();
    Instant expires = Instant.ofEpochMilli(w.getExpiresMs());
    return new Waiting(c.getApprove().getEntry(), c.getApprove().getSubmitter(), w.getApprover(), expires, c, w.getAttachment());
  }

  /** Returns one node's word on a page, without the index at which it stood, in which two nodes may differ. */
  static ListApprovalsResponse read(Node node, long start) throws IOException, InterruptedException {
    ListApprovalsRequest request = ListApprovalsRequest.newBuilder().setStart(start).setFreshness(Freshness.newBuilder().setBarrier(true)).build();
    return node.call("LedgerService/ListApprovals", request, ListApprovalsResponse.parser()).toBuilder().clearVerified().build();
  }
}
