package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The state of the log after one decision, signed by two seats. It proves nothing until a {@link Trust} has checked it. */
public record Certificate(Tail tail, Signature first, Signature second) {
  static final int SIZE = 283;
  private static final int KEY_ID = 4;
  private static final int MAX_SIGNATURES = 100;
  private static final Pattern TEXT = Pattern.compile("tally/v1/([0-9a-f]{64})\n(\\d+)\n(\\S{43}=)\nepoch (\\d+)\nterm (\\d+)\n"
      + "slot (\\d+)\nchain (\\S{43}=)\ntime (-?\\d+)\nforgotten (-?\\d+)\n\n");
  private static final Pattern LINE = Pattern.compile("— ([^+\\p{Z}\\p{Cc}]+) (\\S+)\n");

  /** What the seats sign. Times are Unix milliseconds. */
  public record Tail(ByteString cluster, long epoch, long term, long slot, ByteString chain, long time, long forgotten, Merkle log) {
    String text() {
      return "tally/v1/" + HexFormat.of().formatHex(cluster.toByteArray()) + "\n" + Long.toUnsignedString(log.size())
          + "\n" + base64(log.root()) + "\nepoch " + Long.toUnsignedString(epoch) + "\nterm " + Long.toUnsignedString(term)
          + "\nslot " + Long.toUnsignedString(slot) + "\nchain " + base64(chain) + "\ntime " + time + "\nforgotten " + forgotten + "\n";
    }

    void encode(Encoder out) {
      out.raw(cluster).u64(epoch).u64(term).u64(slot).raw(chain).u64(time).u64(forgotten).u64(log.size()).raw(log.root());
    }
  }

  /** The signature of the seat at a place, counted from 0. */
  public record Signature(int seat, ByteString keyId, ByteString bytes) {
    private static Signature read(int seat, Decoder in) throws ProofException {
      require(seat < Membership.SEATS, "a certificate names a seat that does not exist");
      return new Signature(seat, in.raw(KEY_ID), in.raw(Membership.SIGNATURE));
    }

    private String signer() {
      return "seat-" + (seat + 1);
    }

    private String line() {
      return "— " + signer() + " " + base64(keyId.concat(bytes)) + "\n";
    }
  }

  static String base64(ByteString bytes) {
    return Base64.getEncoder().encodeToString(bytes.toByteArray());
  }

  /** Takes only the one spelling that {@link #base64} gives. */
  static ByteString fromBase64(String text) throws ProofException {
    ByteString bytes = ByteString.copyFrom(Base64.getDecoder().decode(text));
    require(base64(bytes).equals(text), "a value is not in standard base64");
    return bytes;
  }

  /** Reads the binary form. */
  public static Certificate decode(ByteString encoded) throws ProofException {
    Decoder in = new Decoder(encoded).version();
    Tail tail = new Tail(in.raw(Merkle.HASH), in.u64(), in.u64(), in.u64(), in.raw(Merkle.HASH), in.u64(), in.u64(),
        new Merkle(in.u64(), in.raw(Merkle.HASH)));
    Certificate certificate = new Certificate(tail, Signature.read(in.u8(), in), Signature.read(in.u8(), in));
    in.end();
    return certificate;
  }

  /** Reads a signed note, and passes over the signatures of others than the seats. */
  public static Certificate parse(String note) throws ProofException {
    Matcher m = TEXT.matcher(note);
    require(m.lookingAt(), "a certificate is not a tally/v1 checkpoint");
    try {
      Tail tail = new Tail(ByteString.fromHex(m.group(1)), Long.parseUnsignedLong(m.group(4)), Long.parseUnsignedLong(m.group(5)),
          Long.parseUnsignedLong(m.group(6)), fromBase64(m.group(7)), Long.parseLong(m.group(8)), Long.parseLong(m.group(9)),
          new Merkle(Long.parseUnsignedLong(m.group(2)), fromBase64(m.group(3))));
      require(note.startsWith(tail.text()), "a certificate spells a number in another way");
      List<Signature> signatures = parseSignatures(note.substring(m.end()));
      require(signatures.size() >= 2, "a certificate lacks the signatures of two seats");
      return new Certificate(tail, signatures.get(0), signatures.get(1));
    } catch (IllegalArgumentException e) {
      throw new ProofException("a certificate is malformed: " + e.getMessage());
    }
  }

  private static List<Signature> parseSignatures(String lines) throws ProofException {
    List<Signature> signatures = new ArrayList<>();
    Matcher m = LINE.matcher(lines);
    for (int at = 0, count = 1; at < lines.length(); at = m.end(), count++) {
      require(m.region(at, lines.length()).lookingAt() && count <= MAX_SIGNATURES, "a signature line is malformed");
      ByteString blob = fromBase64(m.group(2));
      require(blob.size() > KEY_ID, "a signature line is too short");
      int seat = List.of("seat-1", "seat-2", "seat-3").indexOf(m.group(1));
      if (seat >= 0 && blob.size() == KEY_ID + Membership.SIGNATURE && signatures.stream().noneMatch(s -> s.seat == seat)) {
        signatures.add(Signature.read(seat, new Decoder(blob)));
      }
    }
    return signatures;
  }

  void checkSignatures(Membership membership) throws ProofException {
    require(first.seat != second.seat, "one seat signed twice");
    byte[] text = tail.text().getBytes(StandardCharsets.UTF_8);
    for (Signature signature : List.of(first, second)) {
      membership.checkSignature(signature.seat, text, signature.bytes);
      byte[] keyHash = new Encoder().raw(signature.signer() + "\n").u8(1).raw(membership.seats().get(signature.seat).key()).sha256();
      require(ByteString.copyFrom(keyHash, 0, KEY_ID).equals(signature.keyId), "a signature names another key");
    }
  }

  /** Gives the certificate as a C2SP signed note. */
  public String note() {
    return tail.text() + "\n" + first.line() + second.line();
  }
}
