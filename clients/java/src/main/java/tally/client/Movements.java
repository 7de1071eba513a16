package tally.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.HashSet;
import java.util.OptionalLong;
import java.util.Set;
import tally.v1.Common.Entry;
import tally.v1.Proof.Line;
import tally.verify.Decoder;
import tally.verify.ProofException;

/** Describes proved lines, from the bytes of the commands that made them. */
final class Movements {
  private static final int FILE_LINE = 16;
  private static final int FILE_LINE_HEAD = 44;
  private static final int RUN_LINE_HEAD = 16;
  private static final int HOLD_ACCOUNTS_IN_RESULT = 18;

  private Movements() {}

  /** Describes a proved line. The entry, which is proved too, is null if it is hidden. */
  static Movement movement(long account, long index, long timeMs, Line line, Entry entry) throws ProofException {
    Instant time = Instant.ofEpochMilli(timeMs);
    if (entry == null) {
      return new Movement(account, index, time, line.getChange(), line.getBalance(), line.getHeld(),
          true, "", "", OptionalLong.empty(), ByteString.EMPTY, "");
    }
    Decoder in = new Decoder(entry.getCommand()).skip(1);
    int operation = in.u8();
    if (operation == FILE_LINE || operation == Commands.RUN_LINE) {
      operation = in.skip(operation == FILE_LINE ? FILE_LINE_HEAD : RUN_LINE_HEAD).u8();
    }
    String requester = operation == Commands.APPROVE ? in.skip(Long.BYTES).text() : "";
    String reference = "";
    if (operation == Commands.APPROVE || operation == Commands.REFERENCED || operation == Commands.RETRY) {
      reference = in.skip(operation == Commands.RETRY ? Long.BYTES : 0).text();
      operation = in.skip(Long.BYTES).u8();
    }
    if (operation == Commands.IN_ASSETS) {
      operation = in.u8();
    }
    return new Movement(account, index, time, line.getChange(), line.getBalance(), line.getHeld(),
        false, entry.getSubmitter(), reference, counterparty(account, operation, in, entry.getResult()), entry.getAttachment(), requester);
  }

  private static OptionalLong counterparty(long account, int operation, Decoder in, ByteString result) throws ProofException {
    switch (operation) {
      case Commands.OPEN, Commands.OPEN_TO_BE_INVITED:
        return funding(account, in);
      case Commands.TRANSFER, Commands.HOLD:
        return OptionalLong.of(in.u64() ^ in.u64() ^ account);
      case Commands.RETURN:
        in.bytes(); // The payment's submitter and reference come before its accounts.
        in.bytes();
        return OptionalLong.of(in.skip(Long.BYTES).u64() ^ in.u64() ^ account);
      case Commands.LEGS:
        return onlyOther(account, in);
      case Commands.POST, Commands.VOID, Commands.POST_OF_PLACER, Commands.VOID_OF_PLACER:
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
