package tally.client;

import com.google.protobuf.Message;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.security.cert.X509Certificate;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** Opens authenticated connections to the nodes of one cluster. */
record Dialer(Settings settings, Credentials credentials) {
  private static final int TIMEOUT_MS = 6000;

  /** Connects with one of Tally's own protocols. */
  Frames dial(Target target, String protocol) throws IOException {
    InetSocketAddress place = Settings.unresolved(target.address());
    Socket raw = new Socket(settings.proxy());
    try {
      raw.setTcpNoDelay(true);
      raw.setSoTimeout(TIMEOUT_MS);
      raw.connect(settings.proxy() == Proxy.NO_PROXY ? new InetSocketAddress(place.getHostString(), place.getPort()) : place, TIMEOUT_MS);
      SSLSocket socket = (SSLSocket) credentials.factory().createSocket(raw, place.getHostString(), place.getPort(), true);
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setProtocols(new String[] {"TLSv1.3"});
      parameters.setApplicationProtocols(new String[] {protocol});
      socket.setSSLParameters(parameters);
      socket.startHandshake();
      Identity peer = Identity.of((X509Certificate) socket.getSession().getPeerCertificates()[0]);
      if (target.isVoter() && !(peer.name().equals(target.voter()) && peer.roles().contains("voter"))) {
        throw new IOException(peer.name() + " answers there, and not the voter " + target.voter());
      }
      Frames frames = new Frames(raw, socket);
      frames.greet(settings.genesis().cluster());
      raw.setSoTimeout(0);
      return frames;
    } catch (IOException e) {
      raw.close();
      throw e;
    }
  }

  /** Starts a call whose answer is a stream, in the Connect protocol. Those are served only over HTTP. */
  HttpsURLConnection stream(Target target, String method, Message request) throws IOException {
    URI uri = URI.create("https://" + target.address() + "/tally.v1." + method);
    HttpsURLConnection http = (HttpsURLConnection) uri.toURL().openConnection(settings.proxy());
    http.setSSLSocketFactory(credentials.factory());
    http.setHostnameVerifier((host, session) -> true); // The handshake has checked the authority and the role.
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout(TIMEOUT_MS);
    http.setReadTimeout(TIMEOUT_MS);
    http.setRequestProperty("Content-Type", "application/connect+proto");
    http.setRequestProperty("Connection", "close");
    http.setRequestProperty("Tally-Cluster", settings.genesis().cluster());
    http.setDoOutput(true);
    try (DataOutputStream out = new DataOutputStream(http.getOutputStream())) {
      out.writeByte(0);
      out.writeInt(request.getSerializedSize());
      request.writeTo(out);
    }
    return http;
  }
}
