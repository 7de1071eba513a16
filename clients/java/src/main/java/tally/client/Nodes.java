package tally.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tally.verify.ProofException;
import tally.verify.Trust;

/** Chooses the nodes that a read goes to, and turns to the next when one fails, lies or is slow. */
final class Nodes implements AutoCloseable {
  private static final Duration HEDGE = Duration.ofMillis(250);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration HELD_UP_AFTER = Duration.ofSeconds(1);

  /** One node's part in a read. It returns only what it has verified. */
  interface Question<T> {
    T put(Node node) throws IOException, ProofException, InterruptedException;
  }

  final Dialer dialer;
  final Trust trust;
  /** A read is held up by voters, which may have retired. */
  volatile boolean lost;
  private final Executor threads;
  private final Map<Target, Node> known = new ConcurrentHashMap<>();
  private volatile Target favourite = Target.anyAt("");
  private volatile boolean closed;

  Nodes(Settings settings, Executor threads) throws IOException {
    trust = new Trust(settings.genesis());
    dialer = new Dialer(settings, trust, () -> everybody().stream().map(Target::address).toList(), threads);
    this.threads = threads;
  }

  Node node(Target target) {
    Node node = known.computeIfAbsent(target, at -> new Node(at, dialer, trust, threads, new BranchKey(this, threads)));
    if (closed) {
      node.close();
    }
    return node;
  }

  List<Target> voters() {
    return trust.membership().seats().stream().map(Target::of).toList();
  }

  /** The learners of the connection file, or else the voters. Those join the list if it names one that has retired. */
  List<Target> readers() {
    List<String> learners = dialer.settings.learners();
    return learners.isEmpty() || learners.stream().anyMatch(trust::hasLeft) ? everybody() : learners.stream().distinct().map(Target::anyAt).toList();
  }

  List<Target> branchesFirst() {
    return Stream.concat(dialer.settings.branches().stream().map(address -> new Target(address, "", true)), readers().stream()).toList();
  }

  List<Target> everybody() {
    List<Target> voters = voters();
    Stream<String> listed = Stream.concat(dialer.settings.voters().stream(), dialer.settings.learners().stream())
        .distinct().filter(address -> voters.stream().noneMatch(voter -> voter.address().equals(address)));
    return Stream.concat(voters.stream(), listed.map(Target::anyAt)).toList();
  }

  void heldUpBy(Collection<Target> targets) {
    if (voters().stream().anyMatch(voter -> targets.stream().anyMatch(target -> target.address().equals(voter.address())))) {
      lost = true;
    }
  }

  /** Has the next read start at another node than the one that answered last. */
  void moveOn() {
    List<Target> readers = readers();
    favourite = readers.get((readers.indexOf(favourite) + 1) % readers.size());
  }

  /** Fails once nothing more may be asked. */
  void checkUsable() throws TallyException {
    if (trust.conflict().isPresent()) {
      throw new UnverifiedException(trust.conflict().get());
    }
    if (closed) {
      throw new RetryableException("the client is closed");
    }
  }

  static boolean isLie(Throwable failure) {
    return failure instanceof ProofException && !(failure instanceof ProofException.Retired);
  }

  /** Returns the first answer that verifies. */
  <T> T ask(List<Target> targets, Deadline deadline, Question<T> question) throws TallyException {
    Race<T> race = new Race<>(question);
    List<Target> order = new ArrayList<>(targets);
    Collections.rotate(order, -Math.max(0, order.indexOf(favourite)));
    order.sort(Comparator.comparing(target -> !target.branch()));
    order.forEach(race::enter);
    try {
      return race.run(deadline);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RetryableException("the read was interrupted");
    } finally {
      race.running.keySet().forEach(attempt -> attempt.cancel(true));
    }
  }

  /** Returns an answer that no proof covers, once two voters have given it. */
  <T> T askTwoVoters(Deadline deadline, Question<T> question) throws TallyException {
    Map<T, Target> firstToSay = new ConcurrentHashMap<>();
    return ask(voters(), deadline, node -> {
      T answer = question.put(node);
      if (firstToSay.computeIfAbsent(answer, said -> node.target).equals(node.target)) {
        throw new IOException("no second voter has given the same answer");
      }
      return answer;
    });
  }

  /** One read. A node that has failed gets another turn after a pause, and one that has lied or refused gets none. */
  private final class Race<T> {
    private record Turn(Target target, Deadline notBefore) {}

    private final Question<T> question;
    private final CompletionService<T> attempts = new ExecutorCompletionService<>(threads);
    private final Map<Future<T>, Target> running = new HashMap<>();
    private final Deque<Turn> waiting = new ArrayDeque<>();
    private final Map<Target, String> problems = new LinkedHashMap<>();
    private final Set<Target> liars = new HashSet<>();
    private final Denials denials = new Denials();
    private final Deadline heldUp = Deadline.after(HELD_UP_AFTER);
    private long epoch = trust.membership().epoch();

    Race(Question<T> question) {
      this.question = question;
    }

    void enter(Target target) {
      if (problems.putIfAbsent(target, target.address() + ": no answer") == null) {
        waiting.add(new Turn(target, Deadline.after(Duration.ZERO)));
      }
    }

    T run(Deadline deadline) throws TallyException, InterruptedException {
      Deadline hedge = Deadline.after(Duration.ZERO);
      for (checkUsable(); !deadline.passed() && !(waiting.isEmpty() && running.isEmpty()); checkUsable()) {
        followSeats();
        long untilNext = waiting.isEmpty() ? HEDGE.toNanos() : Math.max(hedge.left(), waiting.peek().notBefore.left());
        if (untilNext <= 0) {
          Target target = waiting.remove().target;
          running.put(attempts.submit(() -> question.put(node(target))), target);
          hedge = Deadline.after(HEDGE);
          continue;
        }
        Future<T> ended = attempts.poll(Math.min(untilNext, deadline.left()), TimeUnit.NANOSECONDS);
        if (ended != null) {
          Target target = running.remove(ended);
          try {
            T answer = ended.get();
            favourite = target;
            return answer;
          } catch (ExecutionException e) {
            failed(target, e.getCause());
            hedge = Deadline.after(Duration.ZERO);
          }
        }
      }
      String why = String.join("; ", problems.values());
      throw liars.isEmpty() ? new RetryableException("no node could answer: " + why) : new UnverifiedException("no answer verifies: " + why);
    }

    /** Turns to the present voters, if it has asked any that have retired. */
    private void followSeats() {
      if (heldUp.passed()) {
        heldUpBy(problems.keySet());
      }
      long present = trust.membership().epoch();
      if (epoch != present && problems.keySet().stream().anyMatch(target -> target.isVoter() || trust.hasLeft(target.address()))) {
        epoch = present;
        voters().forEach(this::enter);
      }
    }

    private void failed(Target target, Throwable cause) throws RefusedException {
      problems.put(target, target.address() + ": " + (cause instanceof RuntimeException ? cause : cause.getMessage()));
      int code = cause instanceof Node.Failure failure ? failure.code : 0;
      if (!target.isVoter() && (code == Node.Failure.UNAVAILABLE || cause instanceof ProofException)) {
        node(target).tryAnotherConnection();
      }
      if (code == Node.Failure.PERMISSION_DENIED) {
        denials.hear(target, cause);
      }
      if (code == Node.Failure.PERMISSION_DENIED || code == Node.Failure.OUT_OF_RANGE) {
        voters().forEach(this::enter); // Only they can deny a read, and one may have what this node has pruned.
      } else if (isLie(cause)) {
        Tally.LOG.log(System.Logger.Level.WARNING, "an answer failed verification: {0}", problems.get(target));
        liars.add(target);
      } else {
        waiting.add(new Turn(target, Deadline.after(PAUSE)));
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    known.values().forEach(Node::close);
  }
}
