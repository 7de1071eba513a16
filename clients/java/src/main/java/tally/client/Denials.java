package tally.client;

import java.util.HashSet;
import java.util.Set;

/** The denials of one read. No proof covers one, so it takes the word of two voters. */
final class Denials {
  private final Set<String> voters = new HashSet<>();

  void hear(Target target, Throwable denial) throws RefusedException {
    if (target.isVoter() && voters.add(target.voter()) && voters.size() > 1) {
      throw new RefusedException("denied", denial.getMessage());
    }
  }
}
