package tally.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import tally.v1.Ledger.CheckBranchRequest;
import tally.v1.Ledger.CheckBranchResponse;

/** A branch sends no proofs, so its word counts only while two voters say that its key is a valid one of the reader's owner. */
final class BranchKey {
  private static final Duration VERDICT_LASTS = Duration.ofSeconds(30);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Nodes nodes;
  private final Executor threads;
  private X509Certificate certificate;
  private volatile Deadline due;
  private CompletableFuture<Optional<Boolean>> verdict;

  BranchKey(Nodes nodes, Executor threads) {
    this.nodes = nodes;
    this.threads = threads;
  }

  void check(X509Certificate shown) throws IOException, InterruptedException {
    Optional<Boolean> valid;
    try {
      valid = verdictOn(shown).get();
    } catch (ExecutionException e) {
      throw new IOException(e);
    }
    if (valid.isEmpty()) {
      due = Deadline.after(Duration.ZERO);
      throw new IOException("no two voters are in reach to judge its key; to read from a branch that is cut off, use its credential");
    }
    if (!valid.get()) {
      throw new IOException("its key is not a valid one of this credential's owner");
    }
  }

  /** A node may answer the read first, and the next read needs the verdict too, so the question has a thread of its own. */
  private synchronized CompletableFuture<Optional<Boolean>> verdictOn(X509Certificate shown) {
    boolean known = shown.equals(certificate);
    if (!known || due.passed()) {
      Optional<Boolean> before = known ? verdict.getNow(Optional.empty()) : Optional.empty();
      certificate = shown;
      due = Deadline.after(VERDICT_LASTS);
      verdict = CompletableFuture.supplyAsync(() -> ask(shown, before), threads);
    }
    return verdict;
  }

  /** While the voters are out of reach, their last verdict stands. */
  private Optional<Boolean> ask(X509Certificate shown, Optional<Boolean> before) {
    try {
      CheckBranchRequest request = CheckBranchRequest.newBuilder().setCertificate(ByteString.copyFrom(shown.getEncoded())).build();
      return Optional.of(nodes.askTwoVoters(Deadline.after(PATIENCE),
          node -> node.call("LedgerService/CheckBranch", request, CheckBranchResponse.parser()).getValid()));
    } catch (TallyException | CertificateEncodingException e) {
      return before;
    }
  }
}
