package tally.client;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLSocket;
import tally.verify.Encoder;

/** A connection that carries messages, each behind its length. One thread may read while another writes. */
final class Frames implements AutoCloseable {
  private static final int MAX_ANSWER = 16 << 20;
  private static final int MAX_HEAD = 8192;

  /** That of the far end. */
  final X509Certificate certificate;
  private final Socket raw;
  private final DataInputStream in;
  private final OutputStream out;

  Frames(Socket raw, SSLSocket socket) throws IOException {
    this.raw = raw;
    certificate = (X509Certificate) socket.getSession().getPeerCertificates()[0];
    in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    out = socket.getOutputStream();
  }

  /** Names the cluster. The node answers with the reason why it refuses, or with none. */
  void greet(String cluster) throws IOException {
    byte[] reason;
    try {
      out.write(new Encoder().u8(0).u8(cluster.length()).raw(cluster).toArray());
      reason = in.readNBytes(in.readUnsignedShort());
    } catch (IOException e) {
      throw new IOException("it did not accept the connection; this credential may be revoked, expired or from another CA: " + e, e);
    }
    if (reason.length > 0) {
      throw new IOException("it refuses: " + new String(reason, StandardCharsets.UTF_8));
    }
  }

  /** Makes a call in the Connect protocol, and reads the head of its answer. Under HTTP/1.0 the frames follow that as they are. */
  void post(String cluster, String method, ByteString request) throws IOException {
    byte[] body = new Encoder().u8(0).bytes(request).toArray();
    String headers = "Content-Type: application/connect+proto\r\nContent-Length: " + body.length + "\r\nTally-Cluster: " + cluster + "\r\n";
    out.write(new Encoder().raw("POST /tally.v1." + method + " HTTP/1.0\r\n" + headers + "\r\n").raw(body).toArray());
    String head = "";
    while (!head.endsWith("\r\n\r\n") && head.length() < MAX_HEAD) {
      head += (char) in.readUnsignedByte();
    }
    if (!head.startsWith("HTTP/1.0 200 ")) {
      throw new IOException("it answers " + head.lines().findFirst().orElse(""));
    }
  }

  /** Reads the byte before each frame of a stream, and returns whether that frame ends it. */
  boolean nextIsLast() throws IOException {
    return in.readUnsignedByte() != 0;
  }

  byte[] read() throws IOException {
    int size = in.readInt();
    if (size < 0 || size > MAX_ANSWER) {
      throw new IOException("its answer is over 16 MiB");
    }
    byte[] frame = in.readNBytes(size);
    if (frame.length < size) {
      throw new EOFException("its answer is cut short");
    }
    return frame;
  }

  void write(byte[] frame) throws IOException {
    out.write(new Encoder().u32(frame.length).raw(frame).toArray());
  }

  /** Closes the socket under TLS, since TLS's own farewell would wait for a write that is stuck. */
  @Override
  public void close() {
    try {
      raw.close();
    } catch (IOException e) {
      Tally.LOG.log(System.Logger.Level.DEBUG, "closing a connection", e);
    }
  }
}
