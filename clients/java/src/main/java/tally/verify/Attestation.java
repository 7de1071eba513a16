package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What two seats have signed of the log's first entries: their results, and the rows written since some checkpoints. */
record Attestation(Merkle results, List<Span> spans) {
  private static final int MAX_SPANS = 4;
  private static final int HEIGHT = 11;
  private static final int BRANCH_BITS = 3;
  private static final int BRANCHES = 1 << BRANCH_BITS;

  /** The roots of the sparse trees over the rows written from an index on, by table. */
  record Span(long from, Map<String, ByteString> roots) {}

  private record Endorsement(int seat, int spans, ByteString signature) {}

  private record Subtree(byte[] hash, boolean hasRow) {}

  /** Checks the signatures, and keeps the spans that both seats vouch for. */
  static Attestation check(Trust trust, ByteString encoded) throws ProofException {
    Decoder in = new Decoder(encoded).version();
    long epoch = in.u64();
    Merkle results = new Merkle(in.u64(), in.skip(Long.BYTES + Merkle.HASH).raw(Merkle.HASH));
    ByteString head = encoded.substring(1, in.position());
    int count = in.u8();
    require(count <= MAX_SPANS, "an attestation has too many spans");
    List<Span> spans = new ArrayList<>();
    List<Integer> ends = new ArrayList<>(List.of(in.position()));
    while (spans.size() < count) {
      Span span = new Span(in.u64(), new HashMap<>());
      for (long tables = in.u32(); tables > 0; tables--) {
        span.roots.put(in.text(), in.raw(Merkle.HASH));
      }
      spans.add(span);
      ends.add(in.position());
    }
    Endorsement first = new Endorsement(in.u8(), in.u8(), in.raw(Membership.SIGNATURE));
    Endorsement second = new Endorsement(in.u8(), in.u8(), in.raw(Membership.SIGNATURE));
    in.end();
    require(first.seat != second.seat, "one seat attests twice");
    require(Math.max(first.spans, second.spans) == count, "an attestation has a span that is nobody's");
    Genesis.Era era = trust.era(epoch);
    trust.requireNewest(epoch);
    trust.once(encoded, () -> {
      for (Endorsement each : List.of(first, second)) {
        Encoder text = new Encoder().raw("tally attestation v1\n").raw(era.cluster()).raw(head)
            .u8(each.spans).raw(encoded.substring(ends.get(0), ends.get(each.spans)));
        era.membership().checkSignature(each.seat, text.toArray(), each.signature);
      }
    });
    return new Attestation(results, spans.subList(0, Math.min(first.spans, second.spans)));
  }

  /** Returns true if the leaf is the row's newest value, and false if no entry has written the row since a state hash. */
  boolean wrote(String table, long slot, byte[] leaf, long since, Decoder changes) throws ProofException {
    require(since <= results.size() && spans.stream().anyMatch(span -> span.from <= since), "a state hash lies outside its attestation");
    require(slot >>> BRANCH_BITS * HEIGHT == 0, "a slot is out of range");
    for (Span span : spans) {
      ByteString root = span.roots.get(table);
      if (root != null) {
        Subtree tree = descend(changes, HEIGHT, slot, leaf);
        require(root.equals(ByteString.copyFrom(tree.hash)), "a row's path does not lead to the attested root");
        if (tree.hasRow) {
          return true;
        }
      }
      if (span.from <= since) {
        break;
      }
    }
    return false;
  }

  private static Subtree descend(Decoder path, int height, long slot, byte[] leaf) throws ProofException {
    if (height == 0) {
      return new Subtree(leaf, true);
    }
    int branches = path.u8();
    int own = (int) (slot >>> BRANCH_BITS * (height - 1) & BRANCHES - 1);
    ByteString before = path.raw((long) Merkle.HASH * Integer.bitCount(branches & (1 << own) - 1));
    ByteString after = path.raw((long) Merkle.HASH * Integer.bitCount(branches >> own + 1));
    Subtree below = (branches >> own & 1) == 1 ? descend(path, height - 1, slot, leaf) : new Subtree(new byte[0], false);
    return new Subtree(new Encoder().u8(3).u8(branches).raw(before).raw(below.hash).raw(after).sha256(), below.hasRow);
  }
}
