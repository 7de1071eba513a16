package tally.client;

import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import tally.verify.Trust;

/** Opens authenticated connections to the nodes of one cluster. */
final class Dialer {
  private static final int LEAST_PATIENCE_MS = 1000;
  private static final int TIMEOUT_MS = 6000;
  private static final String HTTP = "http/1.1";
  private static final String JOIN = "tally-join/1";

  final Settings settings;
  final Credentials credentials;
  final LoggedKeys keys;
  private final Set<Frames> toNodes = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
  private final Map<Target, Integer> patience = new ConcurrentHashMap<>();

  Dialer(Settings settings, Trust trust, Supplier<List<String>> addresses, Executor threads) throws IOException {
    this.settings = settings;
    credentials = new Credentials(settings);
    keys = new LoggedKeys(this, trust, addresses, threads);
  }

  /** Makes one call of tally-join/1, on which nobody is authenticated. */
  byte[] exchange(String address, byte[] request) throws IOException {
    try (Socket raw = new Socket(settings.proxy())) {
      Frames frames = authenticate(raw, Target.anyAt(address), JOIN, TIMEOUT_MS);
      CompletableFuture.delayedExecutor(TIMEOUT_MS, TimeUnit.MILLISECONDS, Runnable::run).execute(frames::close);
      frames.write(request);
      return frames.read();
    }
  }

  void dropDistrusted() {
    toNodes.forEach(frames -> {
      try {
        keys.check(frames.certificate);
      } catch (CertificateException e) {
        frames.close();
      }
    });
  }

  /** Gives a connection to a node only while neither the folder nor the log speaks against its key. */
  Frames dial(Target target, String protocol) throws IOException {
    if (target.branch()) {
      return reach(target, protocol);
    }
    try {
      keys.awaitNews();
      return admit(reach(target, protocol), target.address());
    } catch (SSLHandshakeException e) {
      if (e.getCause() instanceof CertificateException) {
        keys.hurry();
      }
      throw e;
    } catch (CertificateException e) {
      throw new IOException(e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the dial was interrupted");
    }
  }

  private Frames admit(Frames frames, String address) throws CertificateException, InterruptedException {
    try {
      toNodes.add(frames);
      keys.requireListed(frames.certificate, address);
      keys.check(frames.certificate);
      return frames;
    } catch (CertificateException | InterruptedException e) {
      frames.close();
      throw e;
    }
  }

  /** A balancer may have chosen a node that hangs, so any address but a voter's gets only twice as long as its last dial took. */
  private Frames reach(Target target, String protocol) throws IOException {
    long began = System.nanoTime();
    Socket raw = new Socket(settings.proxy());
    try {
      return authenticate(raw, target, protocol, target.isVoter() ? TIMEOUT_MS : patience.getOrDefault(target, LEAST_PATIENCE_MS));
    } catch (IOException e) {
      raw.close();
      throw e;
    } finally {
      long twice = 2 * TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
      patience.put(target, (int) Math.min(Math.max(twice, LEAST_PATIENCE_MS), TIMEOUT_MS));
    }
  }

  private Frames authenticate(Socket raw, Target target, String protocol, int patienceMs) throws IOException {
    InetSocketAddress place = Settings.unresolved(target.address());
    raw.setTcpNoDelay(true);
    raw.setSoTimeout(patienceMs);
    raw.connect(settings.proxy() == Proxy.NO_PROXY ? new InetSocketAddress(place.getHostString(), place.getPort()) : place, patienceMs);
    boolean unjudged = target.branch() || protocol.equals(JOIN);
    SSLSocket socket = (SSLSocket) credentials.factory(unjudged).createSocket(raw, place.getHostString(), place.getPort(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3"});
    parameters.setApplicationProtocols(new String[] {protocol});
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    Frames frames = new Frames(raw, socket);
    if (target.isVoter()) {
      Identity peer = Identity.of(frames.certificate);
      if (!(peer.name().equals(target.voter()) && peer.roles().contains("voter"))) {
        throw new IOException(peer.name() + " answers there, and not the voter " + target.voter());
      }
    }
    if (protocol.equals(HTTP)) {
      raw.setSoTimeout(TIMEOUT_MS); // A stream is never silent for that long.
    } else if (!protocol.equals(JOIN)) {
      frames.greet(settings.genesis().cluster());
      raw.setSoTimeout(0);
    }
    return frames;
  }

  /** Starts a call whose answer is a stream. Those are served only over HTTP. */
  Frames stream(Target target, String method, Message request) throws IOException {
    Frames frames = dial(target, HTTP);
    try {
      frames.post(settings.genesis().cluster(), method, request.toByteString());
      return frames;
    } catch (IOException e) {
      frames.close();
      throw e;
    }
  }
}
