package tally.client;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.UUID;
import tally.verify.Decoder;
import tally.verify.ProofException;
import tally.verify.SavedEntry;

/** The checked proof that a payment is in the log. Two voters have signed its result. */
public final class Receipt {
  private static final List<String> CODES = List.of("ok", "malformed", "invalid", "denied", "no_account", "exists", "overdraft", "overflow",
      "full", "duplicate", "reference_reused", "too_old", "wrong_asset", "wrong_payee", "frozen", "closed", "reserved", "no_hold", "over_limit",
      "no_payment", "not_empty", "out_of_turn", "overlap", "batch_changed", "displaced", "no_batch", "unknown_owner",
      "waiting", "needs_approval", "not_waiting", "wrong_cycle");

  private final SavedEntry entry;
  private final ByteString result;
  private final long index;

  private Receipt(SavedEntry entry, ByteString result, long index) {
    this.entry = entry;
    this.result = result;
    this.index = index;
  }

  /** Turns a proved result into what the caller gets. */
  static Receipt of(SavedEntry entry, ByteString result) throws TallyException {
    long own = entry.inclusion().index();
    Decoder in = new Decoder(result);
    try {
      int number = in.skip(1).u8();
      ProofException.require(number < CODES.size(), "its code is new to this client");
      String code = CODES.get(number);
      switch (code) {
        case "ok":
          return new Receipt(entry, result, own);
        case "duplicate":
          return new Receipt(entry, result, in.u64());
        case "too_old":
          throw new UnknownOutcomeException("too_old: the ledger has forgotten references of that date; look for it in the account's movements",
              entry.id());
        case "waiting":
          throw new WaitingException(in.u64());
        case "reference_reused":
          throw new RefusedException(code, "entry " + in.u64() + " booked something else under this reference", new Receipt(entry, result, own));
        default:
          String why = code.equals("displaced") ? "this try does not name the last refusal of its reference" : "the ledger refused the command";
          long leg = result.size() > 2 ? in.skip(Long.BYTES).u32() : 0;
          why += leg == 0 ? "" : " at leg " + leg;
          int operation = entry.command().byteAt(1);
          if (operation == Commands.REFERENCED || operation == Commands.RETRY) { // No other command takes after, and a refused approval ends no wait.
            why += "; to try its reference again, send it with after " + own;
          }
          throw new RefusedException(code, why, new Receipt(entry, result, own));
      }
    } catch (ProofException e) {
      throw new UnknownOutcomeException("entry " + own + " is saved, but its result cannot be read: " + e.getMessage(), entry.id());
    }
  }

  /** The index of the entry that booked the payment, or that refused it. For a duplicate it is that of the first booking. */
  public long index() {
    return index;
  }

  /** Whether an earlier call had booked the payment, so that this one moved nothing. */
  public boolean duplicate() {
    return index != entry.inclusion().index();
  }

  /** The id under which this call sent the payment. */
  public UUID id() {
    return entry.id();
  }

  /** Gives a file with which {@code tally verify} shows anybody that this call's entry is in the log. */
  public String toJson() {
    return entry.toJson(result);
  }

  @Override
  public String toString() {
    return "Receipt[index=" + index + ", duplicate=" + duplicate() + ", id=" + id() + "]";
  }
}
