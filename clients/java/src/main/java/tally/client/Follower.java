package tally.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import tally.verify.Genesis;
import tally.verify.ProofException;

/**
 * The proved movements of some accounts, in the log's order, with no gap and no repeat. Each comes about a second after its entry.
 * It leaves a node that fails, lies or stands still. Once it has thrown a {@link TallyException}, follow again from the last cursor.
 */
public final class Follower implements AutoCloseable {
  private static final int READ_AHEAD = 64;
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final long MAX_PAUSE_MS = 1000;
  /** Even an idle log gets a new certificate five times a second. */
  private static final Duration CUT_OFF_AFTER = Duration.ofSeconds(2);
  private static final Duration HOLDING_BACK_AFTER = Duration.ofSeconds(15);
  /** How many entries follow the newest state of an idle log: its checkpoint, and the seats' hashes. */
  private static final int IDLE_ENTRIES = 5;
  /** A node sends rows 1,024 at a time. Far fewer are no progress. */
  private static final int LEAST_ROWS = 64;

  private final Nodes nodes;
  private final String cluster;
  private final Accounts accounts;
  private final Duration timeout;
  private final BlockingQueue<Posting> ready = new ArrayBlockingQueue<>(READ_AHEAD);
  private final Future<Void> worker;
  /** What each node has done wrong, which of them lied, and when to give up: all since a node last moved on. */
  private final Map<String, String> problems = new TreeMap<>();
  private final Set<Target> liars = new HashSet<>();
  private Denials denials = new Denials();
  private Deadline patience;
  private long newestTime;
  private long pauseMs = PAUSE.toMillis();

  Follower(Nodes nodes, Collection<Long> numbers, String cursor, Duration timeout, ExecutorService threads) {
    this.nodes = nodes;
    this.timeout = timeout;
    cluster = nodes.trust.genesis().cluster();
    accounts = new Accounts(nodes, numbers, cursor.isEmpty() ? 0 : indexOf(cursor, nodes.trust.genesis()), timeout);
    patience = Deadline.after(timeout);
    worker = threads.submit(this::run);
  }

  /** A cursor names its cluster, since an index may mean another entry in a successor. */
  static String cursor(String cluster, long index) {
    return cluster + ":" + index;
  }

  private static long indexOf(String cursor, Genesis genesis) {
    if (!cursor.matches("[0-9a-f]{64}:\\d{1,18}")) {
      throw new IllegalArgumentException("a cursor is a cluster id, a colon and an index");
    }
    String readIn = cursor.substring(0, 64);
    long index = Long.parseLong(cursor.substring(65));
    long shared = readIn.equals(genesis.cluster()) ? index : genesis.inheritedFrom(readIn);
    if (shared < 0) {
      throw new IllegalArgumentException("the cursor is of neither this cluster nor an ancestor of it");
    }
    if (index > shared) {
      throw new IllegalArgumentException("the cursor is past what this successor has inherited; void what you read from index "
          + shared + " on, and follow from " + cursor(readIn, shared));
    }
    return index;
  }

  /** Waits for the next posting, however long the accounts are quiet. */
  public Posting take() throws TallyException, InterruptedException {
    Optional<Posting> posting = Optional.empty();
    while (posting.isEmpty()) {
      posting = poll(timeout);
    }
    return posting.get();
  }

  /** Returns the next posting, or nothing if none comes in time. */
  public Optional<Posting> poll(Duration wait) throws TallyException, InterruptedException {
    Deadline deadline = Deadline.after(wait);
    do {
      nodes.checkUsable();
      if (worker.isCancelled() || worker.isDone() && ready.isEmpty()) {
        throwEnding();
      }
      Posting posting = ready.poll(Math.min(deadline.left(), PAUSE.toNanos()), TimeUnit.NANOSECONDS);
      if (posting != null) {
        return Optional.of(posting);
      }
    } while (!deadline.passed());
    return Optional.empty();
  }

  private void throwEnding() throws TallyException, InterruptedException {
    try {
      worker.get();
    } catch (CancellationException e) {
      throw new RetryableException("the follower is closed");
    } catch (ExecutionException e) {
      nodes.checkUsable();
      if (e.getCause() instanceof TallyException failure) {
        throw failure;
      }
      throw new IllegalStateException(e.getCause());
    }
  }

  /** Gives each node a turn. It ends once all have lied, or all have failed and the timeout has passed with no progress. */
  private Void run() throws TallyException, InterruptedException {
    boolean denied = false;
    for (int turn = 0;; turn++) {
      // A learner's refusal proves nothing, so the voters are asked next.
      List<Target> targets = denied ? nodes.voters() : nodes.readers();
      Target target = targets.get(turn % targets.size());
      try (Updates updates = new Updates(nodes, target, accounts.request())) {
        follow(updates);
      } catch (IOException | ProofException e) {
        problems.put(target.address(), e.toString());
        nodes.heldUpBy(List.of(target));
        if (Nodes.isLie(e)) {
          Tally.LOG.log(System.Logger.Level.WARNING, "an update of {0} failed verification: {1}", target.address(), e.getMessage());
          liars.add(target);
        } else if (e instanceof Node.Failure failure && failure.code == Node.Failure.PERMISSION_DENIED) {
          denials.hear(target, e);
          if (!denied) {
            denied = true;
            continue;
          }
        }
      }
      nodes.checkUsable();
      if (liars.containsAll(targets) || patience.passed() && targets.stream().allMatch(each -> problems.containsKey(each.address()))) {
        throw liars.isEmpty() ? new RetryableException("no node moves on: " + problems) : new UnverifiedException("no update verifies: " + problems);
      }
      Thread.sleep(pauseMs);
      pauseMs = Math.min(2 * pauseMs, MAX_PAUSE_MS);
    }
  }

  private void follow(Updates updates) throws IOException, ProofException, TallyException, InterruptedException {
    Deadline cutOff = null;
    Deadline holdingBack = Deadline.after(HOLDING_BACK_AFTER);
    long time = 0;
    while (!Thread.interrupted()) {
      Updates.Update update = updates.next();
      long before = accounts.proved();
      boolean further = false;
      if (!update.heartbeat()) {
        long waiting = accounts.waitingAt(before);
        accounts.take(update, updates, (index, movements) -> {
          ready.put(new Posting(index, movements, cursor(cluster, index + 1)));
          patience = Deadline.after(timeout); // The time that the caller took is no node's fault.
        });
        further = accounts.waitingAt(before) <= Math.max(0, waiting - LEAST_ROWS);
      }
      if (further || cutOff == null || update.tail().time() > time) {
        time = Math.max(time, update.tail().time());
        cutOff = Deadline.after(CUT_OFF_AFTER);
      }
      if (further || time > newestTime && update.tail().log().size() <= before + IDLE_ENTRIES) {
        newestTime = Math.max(newestTime, time);
        // A certificate proves the log idle only until its own time. A wrong clock here costs only a change of node.
        Deadline proved = Deadline.after(HOLDING_BACK_AFTER.minusMillis(further ? 0 : Math.max(0, System.currentTimeMillis() - time)));
        holdingBack = proved.left() > holdingBack.left() ? proved : holdingBack;
        patience = Deadline.after(timeout);
        pauseMs = PAUSE.toMillis();
        problems.clear();
        liars.clear();
        denials = new Denials();
      }
      if (cutOff.passed() || holdingBack.passed()) {
        throw new IOException(cutOff.passed() ? "its log stands still" : "it holds entries back");
      }
    }
    throw new InterruptedException();
  }

  /** Stops following. A thread that waits for a posting gets a {@link RetryableException}. */
  @Override
  public void close() {
    worker.cancel(true);
  }
}
