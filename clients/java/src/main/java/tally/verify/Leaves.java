package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.UUID;
import java.util.regex.Pattern;
import tally.v1.Common.Entry;
import tally.v1.Common.Stamp;

/** The leaf hashes of entries and of their results. */
public final class Leaves {
  /** The most bytes in a command and its attachment together. */
  public static final int MAX_PAYLOAD = 1 << 20;
  static final int MAX_NAME = 64;
  static final int SALT = 16;
  private static final Pattern ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private Leaves() {}

  /** {@link UUID#fromString} alone would also take groups that are too short. */
  static UUID id(String text) throws ProofException {
    require(ID.matcher(text).matches(), "an id is not a UUID");
    return UUID.fromString(text);
  }

  private static Encoder head(UUID id, int kind, ByteString submitter, ByteString command, int attachmentSize) {
    return new Encoder().u8(0).u8(1).u64(id.getMostSignificantBits()).u64(id.getLeastSignificantBits())
        .u8(kind).u8(submitter.size()).raw(submitter).bytes(command).u32(attachmentSize);
  }

  /** Hashes an entry that is known to be within the limits. */
  public static byte[] entry(UUID id, int kind, String submitter, ByteString command, ByteString attachment) {
    byte[] attachmentHash = new Encoder().raw(attachment).sha256();
    return head(id, kind, ByteString.copyFromUtf8(submitter), command, attachment.size()).raw(attachmentHash).sha256();
  }

  /** Hashes an entry that a node sent, with or without its attachment. */
  public static byte[] entry(Entry entry) throws ProofException {
    long attached = isThin(entry) ? Integer.toUnsignedLong(entry.getAttachmentSize()) : entry.getAttachment().size();
    require(entry.getSubmitterBytes().size() <= MAX_NAME && entry.getCommand().size() + attached <= MAX_PAYLOAD
        && entry.getKindValue() >>> Byte.SIZE == 0, "an entry is over a limit");
    UUID id = id(entry.getId());
    if (!isThin(entry)) {
      return entry(id, entry.getKindValue(), entry.getSubmitter(), entry.getCommand(), entry.getAttachment());
    }
    return head(id, entry.getKindValue(), entry.getSubmitterBytes(), entry.getCommand(), entry.getAttachmentSize())
        .fixed(entry.getAttachmentHash(), Merkle.HASH).sha256();
  }

  static boolean isThin(Entry entry) {
    return entry.getAttachment().isEmpty() && entry.getAttachmentSize() != 0;
  }

  public static ByteString resultHash(ByteString salt, ByteString result) throws ProofException {
    return ByteString.copyFrom(new Encoder().fixed(salt, SALT).raw(result).sha256());
  }

  static byte[] stamped(long time, ByteString resultHash, int lines, ByteString linesRoot) throws ProofException {
    return new Encoder().u8(2).u64(time).fixed(resultHash, Merkle.HASH).u32(lines).fixed(linesRoot, Merkle.HASH).sha256();
  }

  /** The stamp is null for an entry from before the switch. */
  static byte[] result(ByteString result, Stamp stamp) throws ProofException {
    if (stamp == null) {
      return new Encoder().u8(0).raw(result).sha256();
    }
    return stamped(stamp.getTimeMs(), resultHash(stamp.getSalt(), result), stamp.getLines(), stamp.getLinesRoot());
  }
}
