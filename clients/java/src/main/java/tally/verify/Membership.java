package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Who may certify the log during one epoch. */
public record Membership(long epoch, List<Seat> seats) {
  public static final int SEATS = 3;
  static final int SIGNATURE = Ed25519.SIGNATURE_SIZE;
  private static final int MAX_ADDRESS = 255;
  private static final ByteString NO_KEY = ByteString.copyFrom(new byte[Ed25519.PUBLIC_KEY_SIZE]);

  /** One voter's place. Its identity is the name in the holder's TLS certificate. */
  public record Seat(String name, String address, String identity, long generation, ByteString key) {}

  public Membership {
    seats = List.copyOf(seats);
  }

  static Membership decode(ByteString encoded) throws ProofException {
    Decoder in = new Decoder(encoded).version();
    long epoch = in.u64();
    List<Seat> seats = new ArrayList<>();
    while (seats.size() < SEATS) {
      seats.add(new Seat(in.text(), in.text(), in.text(), in.u64(), in.raw(NO_KEY.size())));
    }
    in.end();
    return new Membership(epoch, seats).checked();
  }

  ByteString encode() {
    Encoder out = new Encoder().u8(1).u64(epoch);
    seats.forEach(seat -> out.text(seat.name).text(seat.address).text(seat.identity).u64(seat.generation).raw(seat.key));
    return out.toBytes();
  }

  private static boolean fits(String text, int limit) {
    return !text.isEmpty() && ByteString.copyFromUtf8(text).size() <= limit;
  }

  Membership checked() throws ProofException {
    require(seats.size() == SEATS, "a membership needs three seats");
    for (int i = 0; i < SEATS; i++) {
      Seat seat = seats.get(i);
      require(fits(seat.name, Leaves.MAX_NAME) && fits(seat.identity, Leaves.MAX_NAME) && fits(seat.address, MAX_ADDRESS)
          && seat.key.size() == NO_KEY.size() && !seat.key.equals(NO_KEY), "a seat is incomplete");
      for (Seat other : seats.subList(0, i)) {
        require(!other.name.equals(seat.name) && !other.identity.equals(seat.identity) && !other.key.equals(seat.key),
            "two seats share a name, an identity or a key");
      }
    }
    return this;
  }

  void checkNext(Membership next) throws ProofException {
    require(next.epoch == epoch + 1, "a handover skips an epoch");
    for (int i = 0; i < SEATS; i++) {
      Seat was = seats.get(i);
      Seat is = next.seats.get(i);
      require(is.equals(was) || is.name.equals(was.name) && is.generation == was.generation + 1 && !is.key.equals(was.key),
          "a seat changes without a new key under the next generation");
    }
  }

  /** Uses Bouncy Castle, since the JDK's Ed25519 cannot keep up with a busy voter. See journal/member-clients.md. */
  void checkSignature(int seat, byte[] text, ByteString signature) throws ProofException {
    require(seat < SEATS && Ed25519.verify(signature.toByteArray(), 0, seats.get(seat).key.toByteArray(), 0, text, 0, text.length),
        "a signature is not that of its seat");
  }
}
