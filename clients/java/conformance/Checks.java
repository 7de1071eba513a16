import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Base64;
import tally.v1.Common;
import tally.v1.Log;
import tally.v1.Proof;
import tally.verify.Certificate;
import tally.verify.Genesis;
import tally.verify.Leaves;
import tally.verify.Merkle;
import tally.verify.ProofException;
import tally.verify.State;
import tally.verify.Trust;

/** Puts the suite's vectors to the client's verifier. */
final class Checks {
  private Checks() {}

  static String check(Request r) throws IOException, ProofException {
    Trust trust = new Trust(Genesis.parse(r.text("genesis")));
    for (String handover : r.list("handovers")) {
      trust.advance(Request.fromBase64(handover));
    }
    State state = r.has("state") ? State.hashed(trust, Common.StateProof.parseFrom(r.bytes("state"))) : null;
    if (r.has("attestation")) {
      state = State.attested(trust, r.bytes("attestation")).over(state);
    }
    ByteString proof = r.bytes("proof");
    switch (r.text("type")) {
      case "cluster" -> {
        return trust.genesis().cluster();
      }
      case "leaf" -> {
        return Base64.getEncoder().encodeToString(Leaves.entry(Common.Entry.parseFrom(proof)));
      }
      case "receipt" -> {
        Log.SubmitResponse receipt = Log.SubmitResponse.parseFrom(proof);
        trust.checkEntry(receipt.getEntry(), Certificate.parse(receipt.getCertificate()));
      }
      case "consistency" -> new Merkle(r.number("size"), r.bytes("root")).checkPrefix(new Merkle(r.number("old_size"), r.bytes("old_root")), proof);
      case "state" -> State.hashed(trust, Common.StateProof.parseFrom(proof));
      case "attestation" -> State.attested(trust, proof);
      case "row" -> state.checkRow(Proof.RowProof.parseFrom(proof));
      case "outcome" -> {
        Proof.OutcomeProof outcome = Proof.OutcomeProof.parseFrom(proof);
        state.checkResult(r.number("index"), outcome.getResult(), outcome.hasStamp() ? outcome.getStamp() : null, outcome.getPath());
      }
      case "line" -> {
        Proof.LineProof line = Proof.LineProof.parseFrom(proof);
        state.checkLine(r.number("index"), line, line.getPath());
      }
      case "fact" -> {
        State.Fact fact = new State.Fact((int) r.number("fact_type"), r.text("key"), r.number("index"), r.bytes("value"));
        state.checkFact(fact, r.number("place"), proof);
      }
      case "tail" -> State.checkTail(trust, Log.TailResponse.parseFrom(proof));
      case "barrier" -> trust.checkBarrier(r.bytes("challenge"), Log.BarrierResponse.parseFrom(proof));
      default -> throw new UnsupportedOperationException(r.text("type"));
    }
    return "";
  }
}
