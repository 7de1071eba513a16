package tally.client;

import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;

/**
 * A transfer under a reference. The ledger books an owner's reference once, however often it is sent.
 * Account numbers are unsigned, so read one of 2^63 or more with {@link Long#parseUnsignedLong}.
 *
 * @param amount a positive number of the asset's smallest unit
 * @param reference the sender's own name for the payment, of 1 to 128 bytes
 * @param date when the sender first made the payment; a resend must have the same
 * @param payee unless it is empty, the name that must own the credited account
 * @param asset unless it is empty, the asset that both accounts must hold
 * @param after unless it is zero, the index of the entry that last refused this reference
 */
public record Payment(long from, long to, long amount, String reference, Optional<Instant> date,
    String payee, String asset, String memo, long after) {
  /** Throws {@link IllegalArgumentException} for what the ledger would never book. */
  public Payment {
    Checks.accounts(from, to);
    Checks.atLeast(1, "the amount", amount);
    Checks.reference("the reference", reference);
    Checks.date(date);
    Checks.optionalName("the payee", payee);
    Checks.asset(asset);
    Checks.unicode("the memo", memo);
    Checks.atLeast(0, "after", after);
  }

  /** A payment with no date, payee, asset or memo. */
  public static Payment of(long from, long to, long amount, String reference) {
    return new Payment(from, to, amount, reference, Optional.empty(), "", "", "", 0);
  }

  /** Dates the reference, to the millisecond. */
  public Payment withDate(Instant time) {
    return new Payment(from, to, amount, reference, Optional.of(time), payee, asset, memo, after);
  }

  /** Dates the reference with the start of a day in UTC, as {@code tally transfer --date} does. */
  public Payment withDate(LocalDate day) {
    return withDate(day.atStartOfDay(ZoneOffset.UTC).toInstant());
  }

  public Payment withPayee(String name) {
    return new Payment(from, to, amount, reference, date, name, asset, memo, after);
  }

  public Payment withMemo(String text) {
    return new Payment(from, to, amount, reference, date, payee, asset, text, after);
  }

  public Payment withAsset(String code) {
    return new Payment(from, to, amount, reference, date, payee, code, memo, after);
  }

  /** Tries a refused reference again. The index is that of the {@link RefusedException#receipt} of its last refusal. */
  public Payment withAfter(long refusal) {
    return new Payment(from, to, amount, reference, date, payee, asset, memo, refusal);
  }
}
