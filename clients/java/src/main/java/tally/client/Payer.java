package tally.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import tally.verify.Membership;
import tally.verify.ProofException;

/** Runs the threads that payments need. They start with the first payment, so a client that only reads leaves the voters alone. */
final class Payer implements AutoCloseable {
  private static final long TICK_MS = 20;
  private static final long MIN_REDIAL_MS = 50;
  private static final Duration MAX_REDIAL = Duration.ofSeconds(1);
  private static final int RESULT_READERS = 32;
  private static final int CALLBACK_THREADS = 4;

  private final Nodes nodes;
  private final Identity identity;
  private final Executor threads;
  private final AtomicBoolean started = new AtomicBoolean();
  /** Callers' code runs here, where it cannot hold up a connection. */
  private final ForkJoinPool callbacks = new ForkJoinPool(CALLBACK_THREADS, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
  private final ThreadPoolExecutor resultReaders = new ThreadPoolExecutor(RESULT_READERS, RESULT_READERS, 10, TimeUnit.SECONDS,
      new LinkedBlockingQueue<>(), Tally::daemon, new ThreadPoolExecutor.DiscardPolicy());
  private final Router router = new Router(callbacks);

  Payer(Nodes nodes, Executor threads) {
    this.nodes = nodes;
    this.threads = threads;
    identity = nodes.dialer.credentials.identity();
    resultReaders.allowCoreThreadTimeOut(true);
  }

  Call send(ByteString command, ByteString memo, UUID id, Deadline deadline) {
    Call call = new Call(command, memo, id, identity.name(), deadline);
    try {
      nodes.checkUsable();
      if (!identity.roles().contains("client")) {
        throw new RefusedException("denied", identity.name() + " cannot pay: that takes the role client");
      }
    } catch (TallyException e) {
      call.future.completeExceptionally(call.sent ? call.failure(e.getMessage()) : e);
      return call;
    }
    if (!started.getAndSet(true)) {
      IntStream.range(0, Membership.SEATS).forEach(seat -> threads.execute(() -> keepConnected(seat)));
      threads.execute(this::keepTime);
    }
    router.add(call);
    return call;
  }

  boolean isStranded() {
    return router.isStranded();
  }

  /** Returns false once the client is closed. */
  private static boolean sleep(long millis) {
    try {
      Thread.sleep(millis);
      return true;
    } catch (InterruptedException e) {
      return false;
    }
  }

  private void keepConnected(int seat) {
    long pause = MIN_REDIAL_MS;
    do {
      Target voter = nodes.voters().get(seat);
      Deadline lasted = Deadline.after(MAX_REDIAL);
      try (Frames frames = nodes.dialer.dial(voter, "tally-submit/1")) {
        new VoterStream(voter, frames, router, nodes.trust, identity.name()).run(threads);
      } catch (IOException e) {
        router.note(voter, e.toString());
      } catch (ProofException | RuntimeException e) {
        Tally.LOG.log(System.Logger.Level.WARNING, "leaving the voter at {0}: {1}", voter.address(), e);
        router.note(voter, e.toString());
      }
      pause = lasted.passed() ? MIN_REDIAL_MS : Math.min(2 * pause, MAX_REDIAL.toMillis());
    } while (sleep(ThreadLocalRandom.current().nextLong(pause / 2, pause)));
  }

  private void keepTime() {
    while (sleep(TICK_MS)) {
      nodes.trust.conflict().ifPresent(router::close);
      router.tick(nodes.voters()).forEach(call -> resultReaders.execute(() -> readResult(call)));
    }
  }

  private void readResult(Call call) {
    long index = call.saved.inclusion().index();
    try {
      if (!call.ended) {
        ByteString result = nodes.ask(nodes.everybody(), call.deadline, node -> new Reads(nodes.trust).result(node, index));
        router.confirm(List.of(call), each -> result);
      }
    } catch (TallyException e) {
      // Its confirmation may still come. If not, its deadline ends it.
      Tally.LOG.log(System.Logger.Level.DEBUG, "no node proves the result of entry " + index, e);
    }
  }

  @Override
  public void close() {
    router.close("the client was closed");
    resultReaders.shutdownNow();
    callbacks.shutdown();
  }
}
