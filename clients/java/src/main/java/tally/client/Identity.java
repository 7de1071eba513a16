package tally.client;

import com.google.protobuf.ByteString;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import tally.verify.Encoder;

/** What a TLS certificate says of its holder. The tenure tells a name's successive holders apart. */
record Identity(String name, List<String> roles, long tenure) {
  private static final long BACKDATED_SECONDS = 24 * 60 * 60;
  private static final List<String> ROLES = List.of("voter", "learner", "client", "reader", "admin", "monitor", "notary", "viewer");
  /** The tenure of a renewal of a certificate that stated none. */
  private static final long DATED = 1;

  static Identity of(X509Certificate certificate) {
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    long issued = certificate.getNotBefore().toInstant().getEpochSecond() + BACKDATED_SECONDS;
    long tenure = values(subject, BCStyle.SERIALNUMBER).stream().mapToLong(Long::parseLong)
        .filter(stated -> stated != DATED).findFirst().orElse(issued);
    return new Identity(String.join("", values(subject, BCStyle.CN)), values(subject, BCStyle.OU), tenure);
  }

  static List<String> values(X500Name subject, ASN1ObjectIdentifier type) {
    return Arrays.stream(subject.getRDNs()).flatMap(part -> Arrays.stream(part.getTypesAndValues()))
        .filter(each -> each.getType().equals(type)).map(each -> each.getValue().toString()).toList();
  }

  /** Gives the hash by which the log lists a key of this holder's. */
  byte[] fingerprint(X509Certificate certificate) {
    String who = name + " (" + String.join(",", ROLES.stream().filter(roles::contains).toList()) + ")";
    return new Encoder().raw("tally holder 1").text(who).text(certificate.getSerialNumber().toString(16))
        .u64(certificate.getNotBefore().toInstant().getEpochSecond()).bytes(ByteString.copyFrom(certificate.getPublicKey().getEncoded())).sha256();
  }

  boolean isNode() {
    return roles.contains("voter") || roles.contains("learner");
  }

  boolean readsAll() {
    return isNode() || roles.contains("reader");
  }
}
