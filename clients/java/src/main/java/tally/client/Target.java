package tally.client;

import tally.verify.Membership;

/** Where a call goes. If the voter's name is empty, any node of the cluster may answer there, or else the owner's own branch. */
record Target(String address, String voter, boolean branch) {
  static Target anyAt(String address) {
    return new Target(address, "", false);
  }

  static Target of(Membership.Seat seat) {
    return new Target(seat.address(), seat.identity(), false);
  }

  boolean isVoter() {
    return !voter.isEmpty();
  }
}
