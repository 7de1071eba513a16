package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import tally.v1.Common.Entry;
import tally.v1.Common.Kind;
import tally.v1.Common.Layout;
import tally.v1.Common.Stamp;
import tally.v1.Common.StateProof;
import tally.v1.Common.TableRoot;
import tally.v1.Common.Witness;
import tally.v1.Log.TailResponse;
import tally.v1.Proof.Line;
import tally.v1.Proof.LineProof;
import tally.v1.Proof.RowProof;
import tally.v1.Submit.Confirmation;

/** A state on which two voters are proved to agree. It checks the proofs of results, lines and rows. */
public final class State {
  private static final ByteString NO_SALT = ByteString.copyFrom(new byte[Leaves.SALT]);

  private final Merkle results;
  private final StateProof hashed; // The default instance if there is only an attestation.
  private final Attestation attestation; // Null if there is only a state hash.

  private State(Merkle results, StateProof hashed, Attestation attestation) {
    this.results = results;
    this.hashed = hashed;
    this.attestation = attestation;
  }

  /** Accepts a state whose hash two seats have logged. */
  public static State hashed(Trust trust, StateProof proof) throws ProofException {
    Merkle log = trust.check(Certificate.parse(proof.getCertificate()));
    byte[] hash = new Encoder().raw("tally state v1\n").u64(proof.getSize()).fixed(proof.getLogRoot(), Merkle.HASH)
        .fixed(proof.getResultsRoot(), Merkle.HASH).fixed(proof.getMachineHash(), Merkle.HASH).sha256();
    ByteString claim = new Encoder().u8(1).u64(proof.getSize()).raw(hash).toBytes();
    require(proof.getWitnessesCount() == 2 && !proof.getWitnesses(0).getSeat().equals(proof.getWitnesses(1).getSeat()),
        "a state hash lacks the word of two seats");
    for (Witness witness : proof.getWitnessesList()) {
      require(Long.compareUnsigned(witness.getIndex(), proof.getSize()) > 0 && trust.seated(witness.getSeat(), witness.getIndex()),
          "a witness cannot vouch for the state");
      byte[] leaf = Leaves.entry(Leaves.id(witness.getId()), Kind.KIND_STATE_HASH_VALUE, witness.getSeat(), claim, ByteString.EMPTY);
      log.checkInclusion(leaf, witness.getIndex(), Merkle.path(witness.getProofList()));
    }
    require(!proof.hasLayout() || hash(proof.getLayout()).equals(proof.getMachineHash()), "the layout is not that of the state");
    return new State(new Merkle(proof.getSize(), proof.getResultsRoot()), proof, null);
  }

  /** Accepts an attestation. The state proves results and lines, and no rows. */
  public static State attested(Trust trust, ByteString encoded) throws ProofException {
    Attestation attestation = Attestation.check(trust, encoded);
    return new State(attestation.results(), StateProof.getDefaultInstance(), attestation);
  }

  /** Joins an attested state to an earlier state hash, so that it proves rows too. */
  public State over(State base) {
    return new State(results, base.hashed, attestation);
  }

  private static ByteString hash(Layout layout) throws ProofException {
    Encoder out = new Encoder().raw("tally machine v2\n").u64(layout.getTimeMs()).fixed(layout.getSnapshot(), Merkle.HASH)
        .u64(layout.getFacts().getRows()).fixed(layout.getFacts().getRoot(), Merkle.HASH).u32(layout.getTablesCount());
    for (TableRoot table : layout.getTablesList()) {
      out.text(table.getName()).u64(table.getRows()).fixed(table.getRoot(), Merkle.HASH);
    }
    return ByteString.copyFrom(out.sha256());
  }

  /** The number of entries that the state reflects. */
  public long size() {
    return results.size();
  }

  /** Checks an entry's result. The stamp is null before the switch. */
  public void checkResult(long index, ByteString result, Stamp stamp, ByteString path) throws ProofException {
    results.checkInclusion(Leaves.result(result, stamp), index, path);
  }

  public void checkConfirmation(Confirmation proof, ByteString result) throws ProofException {
    byte[] leaf = Leaves.stamped(proof.getTimeMs(), Leaves.resultHash(proof.getSalt(), result), proof.getLines(), proof.getLinesRoot());
    results.checkInclusion(leaf, proof.getIndex(), proof.getPath());
  }

  /** Returns what the entry at an index did to an account. The path is that in the tree of results. */
  public Line checkLine(long index, LineProof proof, ByteString path) throws ProofException {
    Line line = proof.getLine();
    byte[] leaf = new Encoder().u8(0).fixed(proof.getSalt(), Leaves.SALT).u64(line.getAccount()).u32(line.getMore())
        .u64(line.getPrevious()).u64(line.getChange()).u64(line.getBalance()).u64(line.getHeld()).sha256();
    ByteString root = Merkle.climb(leaf, Integer.toUnsignedLong(proof.getPlace()), Integer.toUnsignedLong(proof.getLines()), proof.getLinePath());
    results.checkInclusion(Leaves.stamped(proof.getTimeMs(), proof.getResultHash(), proof.getLines(), root), index, path);
    return line;
  }

  /** Returns a row, which is empty if its slot has never been used. The caller checks that it is the row that it asked for. */
  public ByteString checkRow(RowProof proof) throws ProofException {
    require(hashed.hasLayout(), "the state has no tables");
    byte[] leaf = new Encoder().u8(0).fixed(proof.getSalt(), Leaves.SALT).raw(proof.getRow()).sha256();
    Decoder changes = new Decoder(proof.getChanges());
    boolean written = attestation != null && attestation.wrote(proof.getTable(), proof.getSlot(), leaf, hashed.getSize(), changes);
    changes.end();
    TableRoot table = hashed.getLayout().getTablesList().stream().filter(each -> each.getName().equals(proof.getTable()))
        .findFirst().orElse(TableRoot.getDefaultInstance());
    if (written) {
      require(proof.getPath().isEmpty(), "a row has two proofs");
    } else if (Long.compareUnsigned(proof.getSlot(), table.getRows()) >= 0) {
      require(proof.getPath().isEmpty() && proof.getRow().isEmpty() && proof.getSalt().equals(NO_SALT), "an unused slot has a row");
    } else {
      new Merkle(table.getRows(), table.getRoot()).checkInclusion(leaf, proof.getSlot(), proof.getPath());
    }
    return proof.getRow();
  }

  /** One of the cluster's facts, such as a bound. */
  public record Fact(int type, String key, long index, ByteString value) {}

  public void checkFact(Fact fact, long place, ByteString path) throws ProofException {
    TableRoot facts = hashed.getLayout().getFacts();
    byte[] leaf = new Encoder().u8(0).u8(fact.type).text(fact.key).u64(fact.index).bytes(fact.value).sha256();
    new Merkle(facts.getRows(), facts.getRoot()).checkInclusion(leaf, place, path);
  }

  /** Checks the entries and results in one message of a tail that has attachments and a state, and is not packed. */
  public static void checkTail(Trust trust, TailResponse message) throws ProofException {
    List<byte[]> entries = new ArrayList<>();
    List<byte[]> outcomes = new ArrayList<>();
    for (Entry entry : message.getEntriesList()) {
      require(entry.getIndex() == message.getFirst() + entries.size(), "an entry of a tail has another index");
      entries.add(trust.genesis().fullLeaf(entry));
      outcomes.add(Leaves.result(entry.getResult(), entry.hasStamp() ? entry.getStamp() : null));
    }
    trust.check(Certificate.parse(message.getCertificate()))
        .checkRange(message.getFirst(), message.getFrontierList(), entries, Merkle.path(message.getProofList()));
    hashed(trust, message.getState()).results
        .checkRange(message.getFirst(), message.getResultsFrontierList(), outcomes, Merkle.path(message.getResultsProofList()));
  }
}
