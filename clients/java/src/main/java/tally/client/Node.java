package tally.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import tally.v1.Common.StateProof;
import tally.v1.Log.GetHandoversRequest;
import tally.v1.Log.GetHandoversResponse;
import tally.verify.Certificate;
import tally.verify.Decoder;
import tally.verify.Encoder;
import tally.verify.ProofException;
import tally.verify.State;
import tally.verify.Trust;

/** The reads of one node, which share a connection of tally-read/1. An IOException means that another node should be asked. */
final class Node implements AutoCloseable {
  /** A node itself gives up waiting for freshness after five seconds. */
  private static final Duration SILENCE = Duration.ofSeconds(12);
  private static final Duration LEAST_LIFE = Duration.ofSeconds(1);

  /** A node's error, with its gRPC code. */
  static final class Failure extends IOException {
    static final int INVALID_ARGUMENT = 3;
    static final int PERMISSION_DENIED = 7;
    static final int OUT_OF_RANGE = 11;
    static final int UNIMPLEMENTED = 12;
    static final int UNAVAILABLE = 14;
    private static final long serialVersionUID = 1L;

    final int code;

    Failure(int code, String message) {
      super(message);
      this.code = code;
    }
  }

  private final class Session {
    private final Frames frames = dialer.dial(target, "tally-read/1");
    private final Map<Long, CompletableFuture<ByteString>> calls = new ConcurrentHashMap<>();
    private final Deadline youth = Deadline.after(LEAST_LIFE);
    private volatile boolean ended;
    private volatile Deadline answerDue; // Null unless nothing has come since a request.

    Session() throws IOException {}

    /** A caller that another node has satisfied no longer waits here, so the next one must notice the silence. */
    boolean isDead() {
      Deadline due = answerDue;
      return ended || due != null && due.passed();
    }

    void receive() {
      try {
        while (true) {
          ByteString frame = ByteString.copyFrom(frames.read());
          answerDue = null;
          Decoder head = new Decoder(frame);
          CompletableFuture<ByteString> call = calls.getOrDefault(head.u64(), new CompletableFuture<>());
          int code = (int) head.u32();
          ByteString body = frame.substring(Long.BYTES + Integer.BYTES);
          if (code == 0) {
            call.complete(body);
          } else {
            call.completeExceptionally(new Failure(code, body.toStringUtf8()));
          }
        }
      } catch (IOException | ProofException e) {
        ended = true;
        frames.close();
        calls.values().forEach(call -> call.completeExceptionally(new IOException("the connection has ended: " + e, e)));
      }
    }
  }

  final Target target;
  private final Dialer dialer;
  private final Trust trust;
  private final Executor threads;
  private final BranchKey key;
  private final AtomicLong tags = new AtomicLong();
  private final ReentrantLock sending = new ReentrantLock();
  private volatile Session session;
  private volatile boolean closed;

  Node(Target target, Dialer dialer, Trust trust, Executor threads, BranchKey key) {
    this.target = target;
    this.dialer = dialer;
    this.trust = trust;
    this.threads = threads;
    this.key = key;
  }

  <T> T call(String method, Message request, Parser<T> parser) throws IOException, InterruptedException {
    long tag = tags.incrementAndGet();
    CompletableFuture<ByteString> answer = new CompletableFuture<>();
    Session used;
    sending.lockInterruptibly();
    try {
      used = connect();
      checkKey(used);
      used.calls.put(tag, answer);
      if (used.answerDue == null) {
        used.answerDue = Deadline.after(SILENCE);
      }
      used.frames.write(new Encoder().u64(tag).text("/tally.v1." + method).raw(request.toByteString()).toArray());
    } finally {
      sending.unlock();
    }
    try {
      return parser.parseFrom(answer.get(SILENCE.toNanos(), TimeUnit.NANOSECONDS));
    } catch (ExecutionException e) {
      throw (IOException) e.getCause();
    } catch (TimeoutException e) {
      throw new IOException("it has stopped answering", e);
    } finally {
      used.calls.remove(tag);
    }
  }

  private void checkKey(Session used) throws IOException, InterruptedException {
    try {
      if (target.branch() && !dialer.credentials.isOwn(used.frames.certificate)) {
        key.check(used.frames.certificate);
      }
    } catch (IOException e) {
      tryAnotherConnection(); // The branch may have a newer key.
      throw e;
    }
  }

  private Session connect() throws IOException {
    if (session == null || session.isDead()) {
      hangUp();
      session = new Session();
      threads.execute(session::receive);
    }
    if (closed) {
      hangUp();
    }
    return session;
  }

  /** Takes the changes of membership that this node knows of. */
  void learnHandovers() throws IOException, ProofException, InterruptedException {
    long known;
    do {
      known = trust.membership().epoch();
      GetHandoversRequest request = GetHandoversRequest.newBuilder().setAfterEpoch(known).build();
      for (ByteString handover : call("LogService/GetHandovers", request, GetHandoversResponse.parser()).getHandoversList()) {
        trust.advance(handover);
      }
    } while (trust.membership().epoch() > known);
  }

  private void reach(long epoch) throws IOException, ProofException, InterruptedException {
    if (epoch > trust.membership().epoch()) {
      learnHandovers();
    }
    if (epoch > trust.membership().epoch()) { // Behind a balancer, another node may have answered.
      throw new IOException("it is behind a change of membership");
    }
  }

  /** Parses a certificate of this node's, and learns the membership that signed it. It is not checked yet. */
  Certificate certificate(String note) throws IOException, ProofException, InterruptedException {
    Certificate certificate = Certificate.parse(note);
    reach(certificate.tail().epoch());
    return certificate;
  }

  /** Checks the state hash and the attestation of an answer. Either may be left out. */
  State state(StateProof proof, ByteString attestation) throws IOException, ProofException, InterruptedException {
    State hashed = null;
    if (!proof.equals(StateProof.getDefaultInstance())) {
      certificate(proof.getCertificate());
      hashed = State.hashed(trust, proof);
    }
    if (!attestation.isEmpty()) {
      reach(new Decoder(attestation).skip(1).u64());
      State attested = State.attested(trust, attestation);
      return hashed == null ? attested : attested.over(hashed);
    }
    if (hashed == null) {
      throw new IOException("it has no state that two voters agree on yet");
    }
    return hashed;
  }

  /** Behind a balancer, the next connection may reach a better node. A young one stays, or an outage would be a storm of handshakes. */
  void tryAnotherConnection() {
    if (session != null && session.youth.passed()) {
      hangUp();
    }
  }

  private void hangUp() {
    if (session != null) {
      session.frames.close();
    }
  }

  @Override
  public void close() {
    closed = true;
    hangUp();
  }
}
