package tally.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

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
  private static final int MAX_REFERENCE = 128;
  private static final Instant LAST_DATE = Instant.parse("9999-12-31T23:59:59Z");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
  private static final Pattern ASSET = Pattern.compile("[A-Z0-9]{0,12}");

  /** Throws {@link IllegalArgumentException} for what the ledger would never book. */
  public Payment {
    Objects.requireNonNull(date, "date");
    Objects.requireNonNull(payee, "payee");
    check(from != to, "a payment needs two different accounts");
    check(amount > 0, "the amount must be positive");
    checkUnicode(reference, "reference");
    checkUnicode(memo, "memo");
    check(!reference.isEmpty() && ByteString.copyFromUtf8(reference).size() <= MAX_REFERENCE, "the reference must have 1 to 128 bytes");
    check(!reference.startsWith(" ") && !reference.endsWith(" ") && reference.chars().noneMatch(c -> c < ' ' || c == 0x7f),
        "the reference must have no control character, and no space at either end");
    check(date.isEmpty() || !date.get().isBefore(Instant.ofEpochMilli(1)) && date.get().isBefore(LAST_DATE),
        "the date must be after the start of 1970, and before the year 10000");
    check(payee.isEmpty() || NAME.matcher(payee).matches(), "the payee must be a name of 1 to 64 letters, digits and . _ @ -");
    check(ASSET.matcher(asset).matches(), "the asset must be up to 12 capital letters and digits, such as EUR");
    check(after >= 0, "an index cannot be negative");
  }

  private static void check(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /** Java would encode half a surrogate pair as "?", and two references would become one. */
  private static void checkUnicode(String text, String field) {
    if (Objects.requireNonNull(text, field).codePoints().anyMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)) {
      throw new IllegalArgumentException("the " + field + " has half a surrogate pair");
    }
  }

  /** A payment with no date, payee, asset or memo. The ledger never forgets an undated reference, but holds only so many. */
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
