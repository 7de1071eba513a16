package tally.client;

import com.google.gson.JsonObject;
import java.math.BigInteger;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import tally.verify.Encoder;

/** The Unix time of each revocation, by serial number. The latest counts. */
final class Revocations {
  private final Map<BigInteger, Long> times = new HashMap<>();

  /** Returns whether that is news. */
  synchronized boolean add(BigInteger serial, long time) {
    Long before = times.get(serial);
    return !times.merge(serial, time, Math::max).equals(before);
  }

  /** Adds those of trust in its stored form, and returns whether any is news. */
  boolean addAll(JsonObject trust) {
    boolean news = false;
    for (var each : (trust.has("revoked") ? trust.getAsJsonObject("revoked") : new JsonObject()).entrySet()) {
      news |= add(new BigInteger(each.getKey(), 16), each.getValue().getAsLong());
    }
    return news;
  }

  synchronized void check(X509Certificate certificate) throws CertificateException {
    Identity node = Identity.of(certificate);
    long nameRevoked = timeOf(new Encoder().raw(node.name()));
    // The time 1 only marks a name as used.
    if (times.containsKey(certificate.getSerialNumber()) || nameRevoked > 1 && node.tenure() <= nameRevoked) {
      throw new CertificateException("the certificate of " + node.name() + " is revoked");
    }
    if (timeOf(new Encoder().u8(0).raw(node.fingerprint(certificate))) != 0) {
      throw new CertificateException("a renewal has replaced this key of " + node.name());
    }
  }

  private long timeOf(Encoder name) {
    byte[] hash = new Encoder().raw("tally revoked name\0").raw(name.toArray()).sha256();
    return times.getOrDefault(new BigInteger(1, Arrays.copyOf(hash, 16)), 0L);
  }
}
