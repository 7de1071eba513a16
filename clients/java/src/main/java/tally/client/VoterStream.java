package tally.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import tally.v1.Submit.Outcome;
import tally.v1.Submit.Refusal;
import tally.v1.Submit.SubmitStreamRequest;
import tally.v1.Submit.SubmitStreamResponse;
import tally.verify.Certificate;
import tally.verify.Inclusion;
import tally.verify.ProofException;
import tally.verify.SavedEntry;
import tally.verify.State;
import tally.verify.Trust;

/** One connection of tally-submit/1. It writes what the router gives it, and gives the router only what it has verified. */
final class VoterStream {
  private final Frames frames;
  private final Router router;
  private final Trust trust;
  private final String submitter;
  private final Semaphore output = new Semaphore(1);
  private final Route route;
  private volatile boolean ended;
  private Certificate certificate; // The last one received. A voter does not repeat it.

  VoterStream(Target voter, Frames frames, Router router, Trust trust, String submitter) {
    this.frames = frames;
    this.router = router;
    this.trust = trust;
    this.submitter = submitter;
    route = new Route(voter, output::release, frames::close);
  }

  /** Runs until the connection fails, or the voter sends something false. */
  void run(Executor threads) throws IOException, ProofException {
    router.connected(route);
    try {
      threads.execute(this::write);
      while (true) {
        receive(SubmitStreamResponse.parseFrom(frames.read()));
      }
    } finally {
      ended = true;
      output.release();
      router.disconnected(route);
    }
  }

  private void write() {
    try (frames) {
      while (!ended) {
        output.acquire();
        output.drainPermits();
        for (SubmitStreamRequest.Builder request = router.take(route); request != null; request = router.take(route)) {
          frames.write(request.setEpoch(trust.membership().epoch()).setJointProofs(true).build().toByteArray());
        }
      }
    } catch (IOException | InterruptedException e) {
      router.note(route.target, e.toString());
    }
  }

  private void receive(SubmitStreamResponse response) throws ProofException {
    for (int i = 0; i < response.getHandoversCount(); i++) {
      trust.advance(response.getHandovers(i));
    }
    if (!response.getCertificate().isEmpty()) {
      certificate = Certificate.decode(response.getCertificate());
    }
    List<Call> calls = router.match(route, response.getOutcomesList());
    router.receive(route, response, calls, checkReceipts(response, calls));
    if (response.getConfirmationsCount() > 0) {
      takeConfirmations(response);
    }
  }

  private SavedEntry[] checkReceipts(SubmitStreamResponse response, List<Call> calls) throws ProofException {
    SavedEntry[] receipts = new SavedEntry[calls.size()];
    List<Inclusion> leaves = new ArrayList<>(calls.size());
    for (int i = 0; i < receipts.length; i++) {
      Outcome outcome = response.getOutcomes(i);
      if (outcome.getRefusal() == Refusal.REFUSAL_UNSPECIFIED) {
        Call call = calls.get(i);
        Inclusion leaf = new Inclusion(outcome.getIndex(), call.leaf, outcome.getProof());
        leaves.add(leaf);
        receipts[i] = new SavedEntry(trust, call.id, submitter, call.message.getData(), call.message.getAttachment(), leaf, certificate);
      }
    }
    try {
      if (!leaves.isEmpty()) {
        ProofException.require(certificate != null, "a receipt has no certificate");
        Inclusion.check(leaves, response.getJointProof(), trust.check(certificate));
      }
      return receipts;
    } catch (ProofException.Retired e) {
      return new SavedEntry[calls.size()]; // An honest receipt can cross a handover. A resend gets one from the new membership.
    }
  }

  private void takeConfirmations(SubmitStreamResponse response) {
    try {
      State state = State.attested(trust, response.getAttestation());
      List<Call> calls = router.awaiting(response.getConfirmationsList());
      List<Call> proved = new ArrayList<>(calls.size());
      for (int i = 0; i < calls.size(); i++) {
        if (calls.get(i) != null) {
          state.checkConfirmation(response.getConfirmations(i), calls.get(i).result);
          proved.add(calls.get(i));
        }
      }
      router.confirm(proved, call -> call.result);
    } catch (ProofException e) {
      // A voter whose state has gone wrong still orders commands soundly. These results are read elsewhere once they are overdue.
      router.note(route.target, e.getMessage());
    }
  }
}
