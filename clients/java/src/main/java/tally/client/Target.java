package tally.client;

import tally.verify.Membership;

/** Where a call goes. If the voter's name is empty, any node of the cluster may answer there. */
record Target(String address, String voter) {
  static Target anyAt(String address) {
    return new Target(address, "");
  }

  static Target of(Membership.Seat seat) {
    return new Target(seat.address(), seat.identity());
  }

  boolean isVoter() {
    return !voter.isEmpty();
  }
}
