package tally.verify;

import static tally.verify.Genesis.number;
import static tally.verify.Genesis.text;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import tally.v1.Common.Layout;
import tally.v1.Common.StateProof;
import tally.v1.Common.TableRoot;
import tally.v1.Common.Witness;

/** The proofs of facts in an answer of tally-join/1, which are JSON. */
public final class Facts {
  private Facts() {}

  /** Follows the answer's handovers, and checks each of its rows. One that is malformed may throw any RuntimeException. */
  public static List<State.Fact> proved(Trust trust, JsonObject answer) throws ProofException {
    for (JsonElement each : list(answer, "handovers")) {
      trust.follow(new Trust.Handover(Certificate.parse(text(each, "certificate")), Genesis.membership(each), Merkle.path(hashes(each, "proof"))));
    }
    List<State.Fact> facts = new ArrayList<>();
    for (JsonElement proof : list(answer, "proofs")) {
      JsonObject row = proof.getAsJsonObject().getAsJsonObject("fact");
      ByteString value = row.get("value").isJsonNull() ? ByteString.EMPTY : bytes(row, "value");
      State.Fact fact = new State.Fact((int) number(row, "type"), text(row, "key"), number(row, "index"), value);
      State state = State.hashed(trust, stateProof(proof.getAsJsonObject().getAsJsonObject("state")));
      state.checkFact(fact, number(proof, "place"), Merkle.path(hashes(proof, "path")));
      facts.add(fact);
    }
    return facts;
  }

  private static StateProof stateProof(JsonObject json) throws ProofException {
    JsonObject state = json.getAsJsonObject("state");
    StateProof.Builder proof = StateProof.newBuilder().setSize(number(state, "size")).setLogRoot(bytes(state, "log"))
        .setResultsRoot(bytes(state, "results")).setMachineHash(bytes(state, "machine")).setCertificate(text(json, "certificate"));
    for (JsonElement each : list(json, "witnesses")) {
      proof.addWitnesses(Witness.newBuilder().setId(text(each, "id")).setSeat(text(each, "seat")).setIndex(number(each, "index"))
          .addAllProof(hashes(each, "proof")));
    }
    return proof.setLayout(layout(json.getAsJsonObject("layout"))).build();
  }

  private static Layout.Builder layout(JsonObject json) throws ProofException {
    Layout.Builder layout = Layout.newBuilder().setTimeMs(number(json, "time")).setSnapshot(bytes(json, "snapshot"));
    for (JsonElement each : list(json, "tables")) {
      layout.addTables(table(each).setName(text(each, "name")));
    }
    return layout.setFacts(table(json.get("facts")));
  }

  private static TableRoot.Builder table(JsonElement json) throws ProofException {
    return TableRoot.newBuilder().setRows(number(json, "rows")).setRoot(bytes(json, "root"));
  }

  private static List<JsonElement> list(JsonElement json, String name) {
    JsonElement list = json.getAsJsonObject().get(name);
    return list == null || list.isJsonNull() ? List.of() : list.getAsJsonArray().asList();
  }

  private static ByteString bytes(JsonElement json, String name) throws ProofException {
    return Certificate.fromBase64(text(json, name));
  }

  private static List<ByteString> hashes(JsonElement json, String name) throws ProofException {
    List<ByteString> hashes = new ArrayList<>();
    for (JsonElement each : list(json, name)) {
      hashes.add(Certificate.fromBase64(each.getAsString()));
    }
    return hashes;
  }
}
