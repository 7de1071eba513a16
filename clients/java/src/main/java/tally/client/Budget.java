package tally.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits what is sent a second time, since copies that an overload brings about would keep it going. The router's lock guards it.
 * It holds enough to send everything again once, as a failover does. A copy that brings the receipt pays for two more.
 * One that is refused, or proves needless, is paid off by ten receipts.
 */
final class Budget {
  private static final long OVERHEAD = 1 << 10;
  private static final long LARGE = 64 << 10;
  private static final long START = 2 << 20;
  private static final long LEAST = 32 << 10;
  private static final double SPAN_SECONDS = 0.5;
  private static final long TRICKLE_PAUSE = MILLISECONDS.toNanos(200);
  private static final long TRICKLE_NANOS_PER_BYTE = 1000;

  private double spent;
  private double answered;
  private long at = System.nanoTime();
  private long nextTrickle = at;

  private void advance(long now) {
    double passed = (now - at) / 1e9;
    at = now;
    answered /= 1 + passed / SPAN_SECONDS;
    spent = Math.max(0, spent - LEAST * passed);
  }

  private double limit(long calls, long total) {
    return Math.max(answered, Math.max(Math.min(2 * Math.min(total + calls * OVERHEAD, calls * LARGE), START), LEAST));
  }

  /** Pays for a copy while so many calls of so many bytes wait. Once it is spent, single copies still trickle out. */
  boolean take(long size, long calls, long total, long now) {
    advance(now);
    if (spent < limit(calls, total)) {
      spent += size + OVERHEAD;
    } else if (now - nextTrickle < 0) {
      return false;
    }
    nextTrickle = now + Math.max(TRICKLE_PAUSE, size * TRICKLE_NANOS_PER_BYTE);
    return true;
  }

  /** Notes a call's first receipt. */
  void earn(long size, long now) {
    advance(now);
    answered += size + OVERHEAD;
    spent = Math.max(0, spent - (size + OVERHEAD) / 10.0);
  }

  /** Notes that it took a copy to get that receipt. */
  void won(long size, long calls, long total) {
    spent = Math.max(0, Math.min(spent, limit(calls - 1, total - size)) - 2 * (size + OVERHEAD));
  }

  /** Takes that back, since another copy has been saved too. */
  void needless(long size) {
    spent += 2 * (size + OVERHEAD);
  }
}
