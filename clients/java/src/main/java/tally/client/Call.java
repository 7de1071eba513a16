package tally.client;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import tally.v1.Common.Kind;
import tally.v1.Submit.Command;
import tally.verify.Leaves;
import tally.verify.Membership;
import tally.verify.SavedEntry;

/** One payment on its way. It keeps its id at every voter, so it is logged at most once. The router's lock guards what changes. */
final class Call {
  final UUID id;
  final CompletableFuture<Receipt> future = new CompletableFuture<>();
  final Command message;
  final byte[] leaf;
  final Deadline deadline;

  /** The queue that it waits in, if any, and since when. */
  Set<Call> place;
  long since;
  boolean sent;
  boolean copied; // This call has sent it more than once.
  private Set<String> refusers = Set.of(); // The voters that do not take its id.
  volatile boolean ended;
  /** Its receipt, and one voter's word for its result. */
  SavedEntry saved;
  ByteString result;

  Call(ByteString command, ByteString memo, UUID given, String submitter, Deadline deadline) {
    sent = given != null; // An earlier call may have sent it.
    id = sent ? given : newId();
    if (id.version() != 7 || id.variant() != 2) {
      throw new IllegalArgumentException("the id must be a UUID of version 7");
    }
    if (memo.size() > Leaves.MAX_PAYLOAD - command.size()) {
      throw new IllegalArgumentException("a payment with its memo may have at most 1 MiB");
    }
    leaf = Leaves.entry(id, Kind.KIND_COMMAND_VALUE, submitter, command, memo);
    message = Command.newBuilder().setId(id.toString()).setData(command).setAttachment(memo)
        .setChecksum(ByteBuffer.wrap(leaf).getLong()).setConfirm(true).build();
    this.deadline = deadline;
  }

  /** Makes a UUID of version 7. */
  private static UUID newId() {
    ByteBuffer random = ByteBuffer.allocate(10);
    Tally.RANDOM.nextBytes(random.array());
    return new UUID(System.currentTimeMillis() << 16 | 0x7000 | random.getShort() & 0xfff, random.getLong() >>> 2 | Long.MIN_VALUE);
  }

  /** Puts it at the end of a queue, or in none. */
  void moveTo(Set<Call> queue, long now) {
    if (place != null) {
      place.remove(this);
    }
    place = queue;
    since = now;
    if (queue != null) {
      queue.add(this);
    }
  }

  /** Returns whether all voters in reach have refused its id. It is given up only once all three have, since any may hold it. */
  boolean noteRefuser(String voter) {
    refusers = new HashSet<>(refusers);
    return !refusers.add(voter) || refusers.size() >= Membership.SEATS;
  }

  void conclude(ByteString provedResult) {
    try {
      future.complete(Receipt.of(saved, provedResult));
    } catch (TallyException e) {
      future.completeExceptionally(e);
    }
  }

  /** The error with which it ends when it gets no proved result. Only a payment that never left is known not to be booked. */
  TallyException failure(String why) {
    if (saved != null) {
      return new UnknownOutcomeException("entry " + saved.inclusion().index() + " is saved, but no two voters have confirmed its result: " + why, id);
    }
    return sent ? new UnknownOutcomeException("the payment may be booked: " + why, refusers.size() >= Membership.SEATS ? null : id)
        : new RetryableException("the payment was not sent: " + why);
  }
}
