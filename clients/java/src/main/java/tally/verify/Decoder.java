package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;

/** Reads what an {@link Encoder} writes, from bytes that anybody may have made. */
public final class Decoder {
  private final ByteString input;
  private int position;

  public Decoder(ByteString input) {
    this.input = input;
  }

  private int advance(long size) throws ProofException {
    require(size <= input.size() - position, "a value is cut short");
    position += (int) size;
    return position - (int) size;
  }

  private long number(int size) throws ProofException {
    long value = 0;
    for (int at = advance(size); at < position; at++) {
      value = value << 8 | input.byteAt(at) & 0xff;
    }
    return value;
  }

  public int u8() throws ProofException {
    return (int) number(1);
  }

  public long u32() throws ProofException {
    return number(4);
  }

  public long u64() throws ProofException {
    return number(8);
  }

  public long varint() throws ProofException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = u8();
      value |= (next & 0x7fL) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new ProofException("a varint is too long");
  }

  public long zigzag() throws ProofException {
    long value = varint();
    return value >>> 1 ^ -(value & 1);
  }

  public Decoder skip(long size) throws ProofException {
    advance(size);
    return this;
  }

  public ByteString raw(long size) throws ProofException {
    int start = advance(size);
    return input.substring(start, position);
  }

  public ByteString bytes() throws ProofException {
    return raw(u32());
  }

  public String text() throws ProofException {
    ByteString text = bytes();
    require(text.isValidUtf8(), "a text is not UTF-8");
    return text.toStringUtf8();
  }

  Decoder version() throws ProofException {
    require(u8() == 1, "a value has a version that this client does not know");
    return this;
  }

  int position() {
    return position;
  }

  public boolean hasMore() {
    return position < input.size();
  }

  public void end() throws ProofException {
    require(!hasMore(), "bytes follow the end of a value");
  }
}
