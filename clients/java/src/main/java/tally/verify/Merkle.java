package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** An RFC 6962 tree, of which only the size and the root are known. A path is a proof's hashes, end to end. */
public record Merkle(long size, ByteString root) {
  static final int HASH = 32;

  static byte[] node(byte[] left, byte[] right) {
    return new Encoder().u8(1).raw(left).raw(right).sha256();
  }

  static byte[] next(Decoder path) throws ProofException {
    return path.raw(HASH).toByteArray();
  }

  /** Joins a list of hashes. */
  public static ByteString path(List<ByteString> hashes) throws ProofException {
    Encoder path = new Encoder();
    for (ByteString hash : hashes) {
      path.fixed(hash, HASH);
    }
    return path.toBytes();
  }

  /** Returns the root that an inclusion proof leads to. */
  static ByteString climb(byte[] leaf, long index, long size, ByteString path) throws ProofException {
    require(Long.compareUnsigned(index, size) < 0, "an index is past the end of its tree");
    Decoder siblings = new Decoder(path);
    byte[] hash = leaf;
    for (long at = index, last = size - 1; last != 0; at >>>= 1, last >>>= 1) {
      if ((at & 1) == 1) {
        hash = node(next(siblings), hash);
      } else if (at != last) {
        hash = node(hash, next(siblings));
      }
    }
    siblings.end();
    return ByteString.copyFrom(hash);
  }

  void checkRoot(ByteString reached) throws ProofException {
    require(reached.equals(root), "a proof does not lead to the signed root");
  }

  public void checkInclusion(byte[] leaf, long index, ByteString path) throws ProofException {
    checkRoot(climb(leaf, index, size, path));
  }

  /** Checks a consistency proof: that this tree starts with an older one. */
  public void checkPrefix(Merkle old, ByteString path) throws ProofException {
    require(Long.compareUnsigned(old.size, size) <= 0, "a prefix is longer than its tree");
    if (old.size == 0 || old.size == size) {
      ByteString wanted = old.size == 0 ? ByteString.copyFrom(new Encoder().sha256()) : root;
      require(path.isEmpty() && old.root.equals(wanted), "a prefix has another root");
      return;
    }
    int shared = Long.numberOfTrailingZeros(old.size);
    long at = old.size - 1 >>> shared;
    Decoder siblings = new Decoder(path);
    byte[] prefix = at == 0 ? old.root.toByteArray() : next(siblings);
    byte[] whole = prefix;
    for (long last = size - 1 >>> shared; last != 0; at >>>= 1, last >>>= 1) {
      if ((at & 1) == 1) {
        byte[] left = next(siblings);
        prefix = node(left, prefix);
        whole = node(left, whole);
      } else if (at != last) {
        whole = node(whole, next(siblings));
      }
    }
    siblings.end();
    old.checkRoot(ByteString.copyFrom(prefix));
    checkRoot(ByteString.copyFrom(whole));
  }

  /** Checks that some leaves lie in this tree from an index on. */
  void checkRange(long first, List<ByteString> frontier, List<byte[]> leaves, ByteString path) throws ProofException {
    require(!leaves.isEmpty() && frontier.size() == Long.bitCount(first), "a range is empty or has a malformed frontier");
    Deque<byte[]> peaks = new ArrayDeque<>();
    for (Decoder hashes = new Decoder(path(frontier)); hashes.hasMore();) {
      peaks.push(next(hashes));
    }
    long end = first;
    for (byte[] leaf : leaves) {
      byte[] hash = leaf;
      for (long n = end++; (n & 1) == 1; n >>>= 1) {
        hash = node(peaks.pop(), hash);
      }
      peaks.push(hash);
    }
    byte[] prefix = peaks.pop();
    while (!peaks.isEmpty()) {
      prefix = node(peaks.pop(), prefix);
    }
    checkPrefix(new Merkle(end, ByteString.copyFrom(prefix)), path);
  }
}
