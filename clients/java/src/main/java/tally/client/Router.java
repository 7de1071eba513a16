package tally.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Function;
import tally.v1.Submit.Confirmation;
import tally.v1.Submit.Outcome;
import tally.v1.Submit.SubmitStreamRequest;
import tally.v1.Submit.SubmitStreamResponse;
import tally.verify.ProofException;
import tally.verify.SavedEntry;

/**
 * Decides which voter gets each payment, and ends each exactly once. It does no I/O and checks no proof.
 * Payments go to the nearest voter that gives credit. They move to another when that one closes, refuses or sits on them.
 */
final class Router {
  private static final int MAX_PENDING = 65_536;
  private static final long MAX_PENDING_BYTES = 64 << 20;
  private static final int BATCH_BYTES = 256 << 10;
  private static final long PING_INTERVAL = MILLISECONDS.toNanos(1000);
  private static final long DEAD_AFTER = MILLISECONDS.toNanos(3000);
  private static final long AVOID_FOR = MILLISECONDS.toNanos(5000);
  private static final long PAUSE = MILLISECONDS.toNanos(20);
  private static final long CLEARLY_NEARER = MILLISECONDS.toNanos(2);
  private static final long MIN_PATIENCE = MILLISECONDS.toNanos(100);
  private static final long MAX_PATIENCE = MILLISECONDS.toNanos(2000);
  private static final long CONFIRMATION_PATIENCE = MILLISECONDS.toNanos(200);

  private final ForkJoinPool callbacks;
  private final List<Route> routes = new ArrayList<>();
  private final Map<String, String> problems = new TreeMap<>();
  /** Every call that has not ended. All have one timeout, so the first is the next to expire. */
  private final Set<Call> pending = new LinkedHashSet<>();
  private final Set<Call> unsent = new LinkedHashSet<>();
  private final Set<Call> toResend = new LinkedHashSet<>();
  private final Set<Call> unconfirmed = new LinkedHashSet<>();
  /** The calls that wait for a confirmation, by index. A second call of one id reads its result. */
  private final Map<Long, Call> savedAt = new HashMap<>();
  private final Budget budget = new Budget();
  private long pendingBytes;
  private long usualWait;
  private long confirmedAt;
  private long confirmedIndex = Long.MAX_VALUE;
  private long patience = MIN_PATIENCE;
  private Route home;
  private boolean closed;

  Router(ForkJoinPool callbacks) {
    this.callbacks = callbacks;
  }

  private static Call first(Set<Call> calls) {
    return calls.iterator().next();
  }

  synchronized void add(Call call) {
    if (closed || pending.size() >= MAX_PENDING || pendingBytes >= MAX_PENDING_BYTES) {
      call.future.completeExceptionally(call.failure(closed ? "the client is closed" : "too many payments are waiting"));
      return;
    }
    long now = System.nanoTime();
    pending.add(call);
    pendingBytes += call.message.getSerializedSize();
    call.moveTo(unsent, now);
    if (unsent.size() == 1) {
      wake(now);
    }
  }

  private boolean end(Call call) {
    if (!pending.remove(call)) {
      return false;
    }
    call.ended = true;
    call.moveTo(null, 0);
    pendingBytes -= call.message.getSerializedSize();
    if (call.saved != null) {
      savedAt.remove(call.saved.inclusion().index(), call);
    }
    return true;
  }

  private void fail(Call call, String why) {
    if (end(call)) {
      callbacks.execute(() -> call.future.completeExceptionally(call.failure(why)));
    }
  }

  /** Ends calls with results that two voters have signed. They are handed over together, since waking a thread for each is costly. */
  synchronized void confirm(List<Call> calls, Function<Call, ByteString> results) {
    List<Call> ended = calls.stream().filter(this::end).toList();
    if (!ended.isEmpty()) {
      callbacks.execute(() -> ended.forEach(call -> ForkJoinTask.adapt(() -> call.conclude(results.apply(call))).fork()));
    }
  }

  /** Returns the call that waits for each confirmation, or null where none does. */
  synchronized List<Call> awaiting(List<Confirmation> confirmations) {
    return confirmations.stream().map(confirmation -> savedAt.get(confirmation.getIndex())).toList();
  }

  synchronized boolean isStranded() {
    return home == null && !pending.isEmpty();
  }

  synchronized void connected(Route route) {
    routes.add(route);
    problems.remove(route.target.address());
    if (closed) {
      route.hangUp.run();
    }
  }

  synchronized void disconnected(Route route) {
    long now = System.nanoTime();
    routes.remove(route);
    leave(route, now);
    choose(now);
  }

  synchronized void note(Target voter, String problem) {
    problems.put(voter.address(), problem);
  }

  /** Returns what to write to a voter now, or null. */
  synchronized SubmitStreamRequest.Builder take(Route route) {
    long now = System.nanoTime();
    SubmitStreamRequest.Builder request = SubmitStreamRequest.newBuilder().setPing(route.pingDue);
    if (route.pingDue) {
      route.pingDue = false;
      route.pongDue = true;
      route.pinged = now;
    }
    for (int size = 0; route == home && route.hasRoom(now) && hasWaiting() && size < BATCH_BYTES;) {
      Call call = first(toResend.isEmpty() ? unsent : toResend);
      if (call.place == toResend) {
        if (!budget.take(call.message.getSerializedSize(), pending.size(), pendingBytes, now)) {
          break;
        }
        call.copied = true;
      }
      if (route.relying.isEmpty()) {
        route.answered = now;
      }
      call.sent = true;
      call.moveTo(route.relying, now);
      route.flights.put(route.nextSequence++, call);
      request.addCommands(call.message);
      size += call.message.getSerializedSize();
    }
    return request.getPing() || request.getCommandsCount() > 0 ? request : null;
  }

  /** Returns the call that each outcome answers. */
  synchronized List<Call> match(Route route, List<Outcome> outcomes) throws ProofException {
    List<Call> calls = new ArrayList<>(outcomes.size());
    for (Outcome outcome : outcomes) {
      Call call = route.flights.remove(outcome.getSequence());
      ProofException.require(call != null, "it answers a command that is not waiting");
      calls.add(call);
    }
    return calls;
  }

  /** Takes a response, with the call and the checked receipt of each outcome. A receipt is null if there is none. */
  synchronized void receive(Route route, SubmitStreamResponse response, List<Call> calls, SavedEntry[] receipts) {
    long now = System.nanoTime();
    route.heard = now;
    if (response.hasCredit()) {
      route.credit = Integer.toUnsignedLong(response.getCredit());
    }
    if (response.getPong() && route.pongDue) {
      long took = now - route.pinged;
      route.pongDue = false;
      route.roundTrip = Math.min(took, route.roundTrip + (took - route.roundTrip) / 16); // A late pong says little of the distance.
    }
    if (response.getReceiving() || !calls.isEmpty()) {
      route.answered = now;
    }
    if (response.getConfirmationsCount() > 0) {
      confirmedAt = now;
      confirmedIndex = response.getConfirmations(0).getIndex();
    }
    for (int i = 0; i < receipts.length; i++) {
      Call call = calls.get(i);
      if (receipts[i] != null && !call.ended && call.saved == null) {
        usualWait += (now - call.since - usualWait) / 8;
        patience = Math.min(MAX_PATIENCE, Math.max(MIN_PATIENCE, 3 * usualWait));
        call.saved = receipts[i];
        call.result = response.getOutcomes(i).getResult();
        call.moveTo(unconfirmed, now);
        savedAt.putIfAbsent(call.saved.inclusion().index(), call);
        int size = call.message.getSerializedSize();
        budget.earn(size, now);
        if (call.copied) {
          budget.won(size, pending.size(), pendingBytes);
        }
      } else if (receipts[i] != null && call.saved != null) {
        budget.needless(call.message.getSerializedSize());
      } else if (call.place == route.relying) {
        refused(route, call, response.getOutcomes(i), now);
      }
    }
    if (route.credit == 0 && !route.relying.isEmpty()) {
      leave(route, now);
    }
    choose(now);
  }

  private void refused(Route route, Call call, Outcome outcome, long now) {
    switch (outcome.getRefusal()) {
      case REFUSAL_UNKNOWN:
        if (call.noteRefuser(route.target.voter())) {
          fail(call, outcome.getDetail() + "; if it was sent just now, check this host's clock");
          return;
        }
        leave(route, now);
        break;
      case REFUSAL_CLASH, REFUSAL_INVALID:
        fail(call, outcome.getDetail());
        return;
      case REFUSAL_FULL, REFUSAL_WINDOW_FULL, REFUSAL_CHECKSUM:
        call.moveTo(toResend, now);
        break;
      default: // It is unavailable, or its receipt is of a retired membership.
        leave(route, now);
    }
    note(route.target, outcome.getDetail());
    route.pausedUntil = now + PAUSE;
  }

  /** Sends a voter's calls elsewhere. If it answers after all, that still counts. */
  private void leave(Route route, long now) {
    route.avoidedUntil = now + AVOID_FOR;
    List.copyOf(route.relying).forEach(call -> call.moveTo(toResend, now));
  }

  private boolean hasWaiting() {
    return !unsent.isEmpty() || !toResend.isEmpty();
  }

  private void choose(long now) {
    home = routes.stream().filter(route -> route.credit > 0)
        .min(Comparator.<Route>comparingLong(route -> Math.max(0, route.avoidedUntil - now))
            .thenComparingLong(route -> route.roundTrip - (route == home ? CLEARLY_NEARER : 0)))
        .orElse(null);
    wake(now);
  }

  private void wake(long now) {
    if (home != null && hasWaiting() && home.hasRoom(now)) {
      home.wakeWriter.run();
    }
  }

  /** Acts on the passing of time, and returns the calls whose confirmations are overdue. */
  synchronized List<Call> tick(List<Target> seated) {
    long now = System.nanoTime();
    while (!pending.isEmpty() && first(pending).deadline.passed()) {
      fail(first(pending), (home == null ? "no voter takes payments" : "the time is up") + (problems.isEmpty() ? "" : " " + problems));
    }
    for (Route route : routes) {
      boolean pinging = route.pingDue || route.pongDue;
      if (!seated.contains(route.target) || pinging && Math.min(now - route.pinged, now - route.heard) > DEAD_AFTER) {
        route.hangUp.run();
      } else if (!pinging && now - route.pinged > PING_INTERVAL) {
        route.pingDue = true;
        route.pinged = now;
        route.wakeWriter.run();
      }
      if (stalls(route, now) && routes.stream().anyMatch(other -> other != route && other.credit > 0)) {
        leave(route, now);
        patience = Math.min(MAX_PATIENCE, 2 * patience); // The whole cluster may be slow, and copies would then make it worse.
      }
    }
    choose(now);
    List<Call> overdue = new ArrayList<>();
    while (!unconfirmed.isEmpty() && isOverdue(first(unconfirmed), now)) {
      overdue.add(first(unconfirmed));
      first(unconfirmed).moveTo(null, now);
    }
    return overdue;
  }

  /** While confirmations of earlier entries keep coming, this one is only queued, and reading it would add to the load. */
  private boolean isOverdue(Call call, long now) {
    long limit = Math.max(CONFIRMATION_PATIENCE, usualWait);
    boolean queued = now - confirmedAt < limit && confirmedIndex < call.saved.inclusion().index();
    return now - call.since > (queued ? MAX_PATIENCE : limit);
  }

  private boolean stalls(Route route, long now) {
    if (route.relying.isEmpty()) {
      return route == home && hasWaiting() && route.flights.size() >= route.credit && now - route.answered > patience;
    }
    return now - route.answered > patience + route.roundTrip || now - first(route.relying).since > MAX_PATIENCE + patience;
  }

  synchronized void close(String why) {
    closed = true;
    List.copyOf(pending).forEach(call -> fail(call, why));
    routes.forEach(route -> route.hangUp.run());
  }
}
