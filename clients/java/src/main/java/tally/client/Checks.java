package tally.client;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** The ledger's rules for fields. Each returns its value, or throws {@link IllegalArgumentException}. */
final class Checks {
  private static final int MAX_REFERENCE = 128;
  private static final long UNDATED = -62_135_596_800_000L;
  private static final Instant LAST_DATE = Instant.parse("9999-12-31T23:59:59Z");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]{0,63}");
  private static final Pattern ASSET = Pattern.compile("[A-Z0-9]{0,12}");

  private Checks() {}

  static void check(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  private static void check(boolean condition, String what, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(what + rule);
    }
  }

  static void accounts(long from, long to) {
    check(from != to, "a payment needs two different accounts");
  }

  static long atLeast(int least, String what, long value) {
    check(value >= least, what, least == 0 ? " cannot be negative" : " must be positive");
    return value;
  }

  /** Java would encode half a surrogate pair as "?", and two references would become one. */
  static String unicode(String what, String text) {
    check(Objects.requireNonNull(text, what).codePoints().noneMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE),
        what, " has half a surrogate pair");
    return text;
  }

  static String reference(String what, String text) {
    check(!unicode(what, text).isEmpty() && ByteString.copyFromUtf8(text).size() <= MAX_REFERENCE, what, " must have 1 to 128 bytes");
    check(!text.startsWith(" ") && !text.endsWith(" ") && text.chars().noneMatch(c -> c < ' ' || c == 0x7f),
        what, " must have no control character, and no space at either end");
    return text;
  }

  /** Returns the date as the ledger writes it. */
  static long date(Optional<Instant> date) {
    check(date.isEmpty() || !date.get().isBefore(Instant.ofEpochMilli(1)) && date.get().isBefore(LAST_DATE),
        "the date must be after the start of 1970, and before the year 10000");
    return date.map(Instant::toEpochMilli).orElse(UNDATED);
  }

  static String name(String what, String name) {
    check(NAME.matcher(name).matches(), what, " must be a name of 1 to 64 letters, digits and . _ @ -");
    return name;
  }

  static String optionalName(String what, String name) {
    return name.isEmpty() ? name : name(what, name);
  }

  static String asset(String asset) {
    check(ASSET.matcher(asset).matches(), "the asset must be up to 12 capital letters and digits, such as EUR");
    return asset;
  }
}
