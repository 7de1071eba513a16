package tally.verify;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReferenceArray;
import tally.v1.Common.Entry;
import tally.v1.Common.Kind;
import tally.v1.Log.BarrierResponse;
import tally.verify.Certificate.Tail;
import tally.verify.Genesis.Era;

/**
 * What is known of one cluster: its genesis, and each change of membership since. Threads may share it.
 * Once it has met two histories that were both signed, every check fails.
 */
public final class Trust {
  private static final int REMEMBERED = 256;

  /** The proof of one change of membership. */
  record Handover(Certificate certificate, Membership membership, ByteString path) {}

  /** A check of signatures. */
  interface Check {
    void run() throws ProofException;
  }

  private final Genesis genesis;
  private final AtomicReferenceArray<Object> wellSigned = new AtomicReferenceArray<>(REMEMBERED);
  private final List<Era> eras;
  private final List<Handover> handovers = new ArrayList<>();
  private Tail boundary;
  private Tail longest;
  private volatile String conflict;

  public Trust(Genesis genesis) {
    this.genesis = genesis;
    eras = new ArrayList<>(genesis.eras());
    boundary = genesis.base();
  }

  public Genesis genesis() {
    return genesis;
  }

  /** The newest membership known. */
  public synchronized Membership membership() {
    return eras.get(eras.size() - 1).membership();
  }

  /** The longest log that has been seen certified. */
  public synchronized Optional<Merkle> longest() {
    return Optional.ofNullable(longest).map(Tail::log);
  }

  /** Describes the two histories, if there have been two. */
  public Optional<String> conflict() {
    return Optional.ofNullable(conflict);
  }

  synchronized List<Handover> handoversUpTo(long epoch) {
    return handovers.stream().filter(handover -> handover.membership.epoch() <= epoch).toList();
  }

  synchronized Era era(long epoch) throws ProofException {
    require(conflict == null, conflict);
    require(Long.compareUnsigned(epoch, eras.size()) < 0, "no handover leads to the epoch that signed");
    return eras.get((int) epoch);
  }

  /** Whether a seat of the era that certified an index has a name. A successor may name its seats anew. */
  synchronized boolean seated(String name, long index) {
    int epoch = eras.size() - 1;
    while (Long.compareUnsigned(eras.get(epoch).start(), index) > 0) {
      epoch--;
    }
    return eras.get(epoch).membership().seats().stream().anyMatch(seat -> seat.name().equals(name));
  }

  /** Whether a voter has had an address, and none has it now. */
  public synchronized boolean hasLeft(String address) {
    List<Boolean> had = eras.stream().map(era -> era.membership().seats().stream().anyMatch(seat -> seat.address().equals(address))).toList();
    return had.contains(true) && !had.get(had.size() - 1);
  }

  /** Runs a check of signatures, unless the same value has lately passed it. */
  void once(Object signed, Check check) throws ProofException {
    int place = Math.floorMod(signed.hashCode(), REMEMBERED);
    if (!signed.equals(wellSigned.get(place))) {
      check.run();
      wellSigned.set(place, signed);
    }
  }

  /** Follows one change of membership, in binary form. It passes over one that it knows. */
  public void advance(ByteString encoded) throws ProofException {
    Decoder in = new Decoder(encoded);
    Handover handover = new Handover(Certificate.decode(in.raw(Certificate.SIZE)), Membership.decode(in.bytes()), in.raw(in.u32() * Merkle.HASH));
    in.end();
    follow(handover);
  }

  synchronized void follow(Handover handover) throws ProofException {
    Membership next = handover.membership;
    Tail tail = handover.certificate.tail();
    Era era = new Era(tail.cluster(), tail.log().size(), next);
    if (Long.compareUnsigned(next.epoch(), eras.size()) < 0) {
      require(era(next.epoch()).equals(era), "a handover differs from the known one");
      return;
    }
    membership().checkNext(next);
    check(handover.certificate);
    require(era.start() > era(next.epoch() - 1).start(), "a handover's entry lies before its epoch");
    byte[] leaf = Leaves.entry(new UUID(0, 0), Kind.KIND_MEMBERSHIP_VALUE, "", next.encode(), ByteString.EMPTY);
    tail.log().checkInclusion(leaf, era.start() - 1, handover.path);
    requireOneLog(longest.log().size() <= era.start(), tail.log(), longest.log());
    eras.add(era);
    handovers.add(handover);
    boundary = tail;
  }

  /** Accepts a certificate of the newest membership, or the one that handed over to it, and returns its log. */
  public Merkle check(Certificate certificate) throws ProofException {
    Tail tail = certificate.tail();
    Era era = era(tail.epoch());
    require(tail.cluster().equals(era.cluster()), "a certificate is of another cluster");
    once(certificate, () -> certificate.checkSignatures(era.membership()));
    synchronized (this) {
      if (!tail.equals(boundary)) {
        requireNewest(tail.epoch());
        require(tail.log().size() >= era.start(), "a certificate's size lies before its epoch");
      }
      see(tail);
    }
    return tail.log();
  }

  void requireNewest(long epoch) throws ProofException {
    if (epoch != membership().epoch()) {
      throw new ProofException.Retired(epoch);
    }
  }

  private void see(Tail tail) throws ProofException {
    if (longest == null) {
      longest = tail;
    }
    int bySize = Long.compare(tail.log().size(), longest.log().size());
    boolean shrinks = tail.epoch() == longest.epoch() && bySize * Long.compare(tail.time(), longest.time()) < 0;
    requireOneLog(bySize == 0 ? tail.log().equals(longest.log()) : !shrinks, tail.log(), longest.log());
    if (bySize >= 0) {
      longest = tail;
    }
  }

  private void requireOneLog(boolean agree, Merkle one, Merkle other) throws ProofException {
    if (!agree) {
      conflict = "the voters' keys have signed two histories, of " + one.size() + " and " + other.size() + " entries; tell the operator";
      throw new ProofException(conflict);
    }
  }

  /** Compares a log that was seen certified with the root that a later certificate is proved to have at that size. */
  public void checkExtension(Merkle seen, ByteString root, ByteString path, Certificate later) throws ProofException {
    Merkle log = check(later);
    log.checkPrefix(new Merkle(seen.size(), root), path);
    requireOneLog(root.equals(seen.root()), seen, log);
  }

  /** Checks that an entry is saved at its index. */
  public void checkEntry(Entry entry, Certificate certificate) throws ProofException {
    check(certificate).checkInclusion(Leaves.entry(entry), entry.getIndex(), Merkle.path(entry.getProofList()));
  }

  /** Returns a size that the log reached only after the challenge was chosen. */
  public long checkBarrier(ByteString challenge, BarrierResponse answer) throws ProofException {
    Entry entry = answer.getEntry();
    checkEntry(entry, Certificate.parse(answer.getCertificate()));
    byte[] leaf = new Encoder().u8(0).raw(challenge).sha256();
    ByteString root = Merkle.climb(leaf, answer.getPlace(), answer.getLeaves(), Merkle.path(answer.getPathList()));
    for (Decoder nonces = new Decoder(entry.getCommand()); entry.getKind() == Kind.KIND_BARRIER && nonces.hasMore();) {
      if (root.startsWith(nonces.raw(Leaves.SALT))) {
        return entry.getIndex() + 1;
      }
    }
    throw new ProofException("the barrier does not depend on the challenge");
  }
}
