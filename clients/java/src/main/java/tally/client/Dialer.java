package tally.client;

import com.google.protobuf.Message;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Opens authenticated connections to the nodes of one cluster. */
final class Dialer {
  private static final int LEAST_PATIENCE_MS = 1000;
  private static final int TIMEOUT_MS = 6000;
  private static final String HTTP = "http/1.1";

  final Settings settings;
  final Credentials credentials;
  private final Map<Target, Integer> patience = new ConcurrentHashMap<>();

  Dialer(Settings settings, Credentials credentials) {
    this.settings = settings;
    this.credentials = credentials;
  }

  /** A balancer may have chosen a node that hangs, so any address but a voter's gets only twice as long as its last dial took. */
  Frames dial(Target target, String protocol) throws IOException {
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
    SSLSocket socket = (SSLSocket) credentials.factory(target.branch()).createSocket(raw, place.getHostString(), place.getPort(), true);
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
    } else {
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
