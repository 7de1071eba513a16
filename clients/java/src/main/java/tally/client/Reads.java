package tally.client;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import tally.v1.Common.Entry;
import tally.v1.Common.Freshness;
import tally.v1.Ledger.Account;
import tally.v1.Ledger.GetBalanceRequest;
import tally.v1.Ledger.GetBalanceResponse;
import tally.v1.Log.BarrierRequest;
import tally.v1.Log.BarrierResponse;
import tally.v1.Log.ProveConsistencyRequest;
import tally.v1.Log.ProveConsistencyResponse;
import tally.v1.Log.ProveResultRequest;
import tally.v1.Log.ProveResultResponse;
import tally.verify.Merkle;
import tally.verify.ProofException;
import tally.verify.State;
import tally.verify.Trust;

/** The questions that are put to one node, each with the check of its answer. */
record Reads(Trust trust) {
  /** Returns an index past every command that was saved before this call. */
  long barrier(Node node) throws IOException, ProofException, InterruptedException {
    byte[] random = new byte[16];
    Tally.RANDOM.nextBytes(random);
    ByteString challenge = ByteString.copyFrom(random);
    BarrierResponse answer = node.call("LogService/Barrier", BarrierRequest.newBuilder().setChallenge(challenge).build(), BarrierResponse.parser());
    node.certificate(answer.getCertificate());
    return trust.checkBarrier(challenge, answer);
  }

  private static Optional<Balance> asSaid(Node branch, long account, Freshness.Builder fresh)
      throws IOException, ProofException, InterruptedException {
    GetBalanceRequest request = GetBalanceRequest.newBuilder().setAccount(account).setFreshness(fresh).build();
    GetBalanceResponse answer = branch.call("LedgerService/GetBalance", request, GetBalanceResponse.parser());
    Account a = answer.getAccount();
    long index = answer.getVerified().getIndex();
    require(answer.hasAccount() && a.getNumber() == account && index >= fresh.getMinIndex(), "the branch answers another question");
    return Optional.of(new Balance(account, a.getOwner(), a.getAsset(), a.getBalance(), a.getHeld(), a.getCredit(),
        a.getIssuing(), a.getFrozen(), a.getClosed(), a.getLast(), index, branch.target.address()));
  }

  Optional<Balance> currentBalance(Node node, long account) throws IOException, ProofException, InterruptedException {
    return node.target.branch() ? asSaid(node, account, Freshness.newBuilder().setBarrier(true)) : balance(node, account, barrier(node));
  }

  Optional<Balance> balance(Node node, long account, long minIndex) throws IOException, ProofException, InterruptedException {
    if (node.target.branch()) {
      return asSaid(node, account, Freshness.newBuilder().setMinIndex(minIndex));
    }
    GetBalanceRequest request = GetBalanceRequest.newBuilder().setAccount(account).setProve(true).setAttest(true)
        .setFreshness(Freshness.newBuilder().setMinIndex(minIndex)).setProvedIndex(Math.max(minIndex, 1)).build();
    GetBalanceResponse answer = node.call("LedgerService/GetBalance", request, GetBalanceResponse.parser());
    State state = node.state(answer.getState(), answer.getAttestation());
    require(state.size() >= minIndex, "it proves an older state than was asked for");
    return Rows.account(account, answer.getRowsList(), state);
  }

  ByteString result(Node node, long index) throws IOException, ProofException, InterruptedException {
    ProveResultRequest request = ProveResultRequest.newBuilder().setIndex(index).setAttest(true)
        .setFreshness(Freshness.newBuilder().setMinIndex(index + 1).setUnproved(true)).build();
    ProveResultResponse answer = node.call("LogService/ProveResult", request, ProveResultResponse.parser());
    Entry entry = answer.getEntry();
    node.state(answer.getState(), index < answer.getState().getSize() ? ByteString.EMPTY : answer.getAttestation())
        .checkResult(index, entry.getResult(), entry.hasStamp() ? entry.getStamp() : null, Merkle.path(entry.getResultProofList()));
    return entry.getResult();
  }

  /** Has a node prove that its log starts with one that was seen certified. */
  void extension(Node node, Merkle seen) throws IOException, ProofException, InterruptedException {
    ProveConsistencyRequest request = ProveConsistencyRequest.newBuilder().setOldSize(seen.size()).build();
    ProveConsistencyResponse answer = node.call("LogService/ProveConsistency", request, ProveConsistencyResponse.parser());
    trust.checkExtension(seen, answer.getOldRoot(), Merkle.path(answer.getProofList()), node.certificate(answer.getCertificate()));
  }
}
