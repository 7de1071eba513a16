package tally.client;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;

/** The CAs whose certificates count. They only move forwards, by the rule of pki.Trust.Then in Go. */
record Authorities(List<X509Certificate> roots, List<X509Certificate> issuers) {
  static final Authorities NONE = new Authorities(List.of(), List.of());

  static X509Certificate certificate(byte[] der) throws CertificateException {
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  static Authorities of(List<byte[]> ders) throws CertificateException {
    Authorities all = new Authorities(new ArrayList<>(), new ArrayList<>());
    for (byte[] der : ders) {
      X509Certificate each = certificate(der);
      if (each.getBasicConstraints() < 0) {
        throw new CertificateException("the certificate of " + each.getSubjectX500Principal() + " is not an authority's");
      }
      (generation(each.getSubjectX500Principal()) > 0 ? all.issuers : all.roots).add(each);
    }
    return all;
  }

  /** Reads the form that trust has in the log and in trust.json. */
  static Authorities stored(JsonObject trust) throws CertificateException {
    if (trust.get("version").getAsInt() != 1) {
      throw new CertificateException("this client reads trust of version 1, and this is of version " + trust.get("version"));
    }
    JsonArray listed = trust.has("authorities") ? trust.getAsJsonArray("authorities") : new JsonArray();
    return of(listed.asList().stream().map(each -> Base64.getDecoder().decode(each.getAsString())).toList());
  }

  /** Gives that of the issuing CA with this name, or zero for a root. */
  static long generation(X500Principal name) {
    return counted("Tally issuing CA", part(name, BCStyle.OU));
  }

  /** What is given may be older. A retired CA stays retired, and one that is newer than all given stays trusted. */
  Authorities then(Authorities given) {
    return new Authorities(later(roots, given.roots), later(issuers, given.issuers));
  }

  boolean isForeignTo(Authorities other) {
    return !roots.isEmpty() && !other.roots.isEmpty() && !lineage(roots).equals(lineage(other.roots));
  }

  /** Demands that one of them has signed the certificate itself, under its exact name, and that neither has expired. */
  void check(X509Certificate certificate) throws CertificateException {
    X500Principal issuer = certificate.getIssuerX500Principal();
    Set<TrustAnchor> named = Stream.concat(roots.stream(), issuers.stream())
        .filter(each -> Arrays.equals(each.getSubjectX500Principal().getEncoded(), issuer.getEncoded()) && each.getNotAfter().after(new Date()))
        .map(each -> new TrustAnchor(each, null)).collect(Collectors.toSet());
    if (named.isEmpty()) {
      throw new CertificateException("its certificate is from " + issuer + ", which is retired, expired or unknown");
    }
    try {
      PKIXParameters parameters = new PKIXParameters(named);
      parameters.setRevocationEnabled(false); // PKIX does not know revocations of whole names.
      CertPathValidator.getInstance("PKIX").validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate)), parameters);
    } catch (GeneralSecurityException e) {
      throw new CertificateException(issuer + " does not vouch for it: " + e.getMessage(), e);
    }
  }

  private static List<X509Certificate> later(List<X509Certificate> known, List<X509Certificate> given) {
    if (known.isEmpty() || given.isEmpty() || !lineage(known).equals(lineage(given))) {
      return given.isEmpty() ? known : given;
    }
    long oldestKnown = known.stream().mapToLong(Authorities::number).min().orElseThrow();
    long newestGiven = given.stream().mapToLong(Authorities::number).max().orElseThrow();
    return Stream.concat(given.stream().filter(each -> number(each) == 0 || number(each) >= oldestKnown),
        known.stream().filter(each -> number(each) > newestGiven)).toList();
  }

  /** Counts rotations from 1. It is zero for a CA that Tally did not make. */
  private static long number(X509Certificate authority) {
    X500Principal name = authority.getSubjectX500Principal();
    return generation(name) > 0 ? generation(name) : counted("Tally CA", part(name, BCStyle.CN));
  }

  private static String lineage(List<X509Certificate> authorities) {
    return part(authorities.get(0).getSubjectX500Principal(), BCStyle.O);
  }

  private static long counted(String prefix, String part) {
    Matcher found = Pattern.compile(prefix + " (\\d+)").matcher(part);
    return found.lookingAt() ? Long.parseLong(found.group(1)) : 0;
  }

  private static String part(X500Principal name, ASN1ObjectIdentifier type) {
    return String.join(",", Identity.values(X500Name.getInstance(name.getEncoded()), type));
  }
}
