package tally.client;

import java.time.Duration;

/** A moment on the monotonic clock. */
record Deadline(long nanos) {
  static Deadline after(Duration wait) {
    return new Deadline(System.nanoTime() + wait.toNanos());
  }

  /** Nanoseconds until then, which are negative afterwards. */
  long left() {
    return nanos - System.nanoTime();
  }

  boolean passed() {
    return left() <= 0;
  }
}
