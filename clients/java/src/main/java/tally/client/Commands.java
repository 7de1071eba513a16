package tally.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import tally.v1.Common.Entry;
import tally.v1.Proof.Line;
import tally.verify.Decoder;
import tally.verify.Encoder;
import tally.verify.ProofException;

/** The bytes of the ledger's commands, as docs/ledger-formats.md gives them. */
final class Commands {
  private static final long UNDATED = -62_135_596_800_000L;
  private static final int OPEN = 1;
  private static final int TRANSFER = 2;
  private static final int LEGS = 3;
  private static final int HOLD = 4;
  private static final int POST = 5;
  private static final int VOID = 6;
  private static final int RETURN = 8;
  private static final int REFERENCED = 14;
  private static final int FILE_LINE = 16;
  private static final int RUN_LINE = 18;
  private static final int POST_OF_PLACER = 20;
  private static final int VOID_OF_PLACER = 21;
  private static final int RETRY = 23;
  private static final int IN_ASSETS = 24;
  private static final int OPEN_TO_BE_INVITED = 26;
  private static final int FILE_LINE_HEAD = 44;
  private static final int RUN_LINE_HEAD = 16;
  private static final int HOLD_ACCOUNTS_IN_RESULT = 18;

  private Commands() {}

  static ByteString encode(Payment payment) {
    Encoder out = payment.after() == 0 ? new Encoder().u8(2).u8(REFERENCED) : new Encoder().u8(2).u8(RETRY).u64(payment.after());
    out.text(payment.reference()).u64(payment.date().map(Instant::toEpochMilli).orElse(UNDATED));
    ByteString transfer = new Encoder().u8(TRANSFER).u64(payment.from()).u64(payment.to()).u64(payment.amount()).text(payment.payee()).toBytes();
    return (payment.asset().isEmpty() ? out.raw(transfer) : out.u8(IN_ASSETS).raw(transfer).text(payment.asset())).toBytes();
  }

  /** Describes a proved line. The entry, which is proved too, is null if it is hidden. */
  static Movement movement(long account, long index, long timeMs, Line line, Entry entry) throws ProofException {
    Instant time = Instant.ofEpochMilli(timeMs);
    if (entry == null) {
      return new Movement(account, index, time, line.getChange(), line.getBalance(), line.getHeld(),
          true, "", "", OptionalLong.empty(), ByteString.EMPTY);
    }
    Decoder in = new Decoder(entry.getCommand()).skip(1);
    int operation = in.u8();
    if (operation == FILE_LINE || operation == RUN_LINE) {
      operation = in.skip(operation == FILE_LINE ? FILE_LINE_HEAD : RUN_LINE_HEAD).u8();
    }
    String reference = "";
    if (operation == REFERENCED || operation == RETRY) {
      reference = in.skip(operation == RETRY ? Long.BYTES : 0).text();
      operation = in.skip(Long.BYTES).u8();
    }
    if (operation == IN_ASSETS) {
      operation = in.u8();
    }
    return new Movement(account, index, time, line.getChange(), line.getBalance(), line.getHeld(),
        false, entry.getSubmitter(), reference, counterparty(account, operation, in, entry.getResult()), entry.getAttachment());
  }

  private static OptionalLong counterparty(long account, int operation, Decoder in, ByteString result) throws ProofException {
    switch (operation) {
      case OPEN, OPEN_TO_BE_INVITED:
        return funding(account, in);
      case TRANSFER, HOLD:
        return OptionalLong.of(in.u64() ^ in.u64() ^ account);
      case RETURN:
        in.bytes(); // The payment's submitter and reference come before its accounts.
        in.bytes();
        return OptionalLong.of(in.skip(Long.BYTES).u64() ^ in.u64() ^ account);
      case LEGS:
        return onlyOther(account, in);
      case POST, VOID, POST_OF_PLACER, VOID_OF_PLACER:
        long both = new Decoder(result).skip(HOLD_ACCOUNTS_IN_RESULT).u64();
        return both == 0 ? OptionalLong.empty() : OptionalLong.of(both ^ account);
      default:
        return OptionalLong.empty();
    }
  }

  private static OptionalLong funding(long account, Decoder open) throws ProofException {
    long first = open.u64();
    long count = open.u32();
    long from = open.skip(1).u64();
    if (open.u64() == 0 || account == from && count > 1) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(account == from ? first : from);
  }

  private static OptionalLong onlyOther(long account, Decoder legs) throws ProofException {
    Set<Long> others = new HashSet<>();
    for (long left = legs.u32(); left > 0 && others.size() < 2; left--) {
      long from = legs.u64();
      long to = legs.u64();
      legs.skip(Long.BYTES).bytes();
      if (from == account || to == account) {
        others.add(from ^ to ^ account);
      }
    }
    return others.size() == 1 ? OptionalLong.of(others.iterator().next()) : OptionalLong.empty();
  }
}
