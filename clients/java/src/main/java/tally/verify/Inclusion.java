package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;

/** One leaf's place in a tree. Checking it, alone or jointly with others, gives it its path. */
public final class Inclusion {
  /** A level of a path. The leaves of a joint proof share their upper levels. */
  private static final class Step {
    private final Step above;
    private byte[] sibling;

    Step(Step above) {
      this.above = above;
    }
  }

  private final long index;
  private final byte[] leaf;
  private final ByteString ownPath;
  private Step lowest;

  /** The path is empty if a joint proof stands for it. */
  public Inclusion(long index, byte[] leaf, ByteString path) {
    this.index = index;
    this.leaf = leaf;
    this.ownPath = path;
  }

  public long index() {
    return index;
  }

  /** The ordinary inclusion proof, once it has been checked. */
  public ByteString path() {
    Encoder path = new Encoder().raw(ownPath);
    for (Step step = lowest; step != null; step = step.above) {
      path.raw(step.sibling);
    }
    return path.toBytes();
  }

  /** Checks each leaf by its own path, and all that have none by the joint proof. */
  public static void check(List<Inclusion> leaves, ByteString jointProof, Merkle tree) throws ProofException {
    long least = 0;
    for (Inclusion each : leaves) {
      if (each.ownPath.isEmpty()) {
        require(least <= each.index && each.index < tree.size(), "the indexes of a joint proof are out of order");
        least = each.index;
      } else {
        tree.checkInclusion(each.leaf, each.index, each.ownPath);
      }
    }
    List<Inclusion> joint = leaves.stream().filter(each -> each.ownPath.isEmpty()).toList();
    if (!joint.isEmpty()) {
      Decoder proof = new Decoder(jointProof);
      tree.checkRoot(ByteString.copyFrom(root(joint, 0, tree.size(), null, proof)));
      proof.end();
    }
  }

  private static byte[] root(List<Inclusion> leaves, long from, long to, Step step, Decoder proof) throws ProofException {
    if (leaves.isEmpty()) {
      return Merkle.next(proof);
    }
    if (to - from == 1) {
      for (Inclusion each : leaves) {
        require(Arrays.equals(each.leaf, leaves.get(0).leaf), "two entries have one index");
        each.lowest = step;
      }
      return leaves.get(0).leaf;
    }
    long middle = from + Long.highestOneBit(to - from - 1);
    int split = 0;
    while (split < leaves.size() && leaves.get(split).index < middle) {
      split++;
    }
    Step left = new Step(step);
    Step right = new Step(step);
    right.sibling = root(leaves.subList(0, split), from, middle, left, proof);
    left.sibling = root(leaves.subList(split, leaves.size()), middle, to, right, proof);
    return Merkle.node(right.sibling, left.sibling);
  }
}
