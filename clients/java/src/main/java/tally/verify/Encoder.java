package tally.verify;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** Writes the big-endian fields that Tally hashes and signs. */
public final class Encoder {
  private static final ThreadLocal<MessageDigest> SHA256 = ThreadLocal.withInitial(() -> {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  });

  private ByteBuffer buffer = ByteBuffer.allocate(96);

  private ByteBuffer room(int size) {
    if (buffer.remaining() < size) {
      buffer = ByteBuffer.allocate(2 * buffer.position() + size).put(buffer.flip());
    }
    return buffer;
  }

  public Encoder u8(int value) {
    room(1).put((byte) value);
    return this;
  }

  public Encoder u32(int value) {
    room(4).putInt(value);
    return this;
  }

  public Encoder u64(long value) {
    room(8).putLong(value);
    return this;
  }

  public Encoder raw(byte[] value) {
    room(value.length).put(value);
    return this;
  }

  public Encoder raw(ByteString value) {
    value.copyTo(room(value.size()));
    return this;
  }

  public Encoder raw(String value) {
    return raw(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a field of a fixed size. Another size would let bytes move between it and its neighbour. */
  public Encoder fixed(ByteString value, int size) throws ProofException {
    ProofException.require(value.size() == size, "a hash or a salt has the wrong length");
    return raw(value);
  }

  /** Writes a value behind its length. */
  public Encoder bytes(ByteString value) {
    return u32(value.size()).raw(value);
  }

  public Encoder text(String value) {
    return bytes(ByteString.copyFromUtf8(value));
  }

  public byte[] toArray() {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }

  public ByteString toBytes() {
    return ByteString.copyFrom(buffer.array(), 0, buffer.position());
  }

  public byte[] sha256() {
    MessageDigest digest = SHA256.get();
    digest.update(buffer.array(), 0, buffer.position());
    return digest.digest();
  }
}
