package tally.client;

import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** The user's TLS key, and the authorities and revocations in its folder. Each new connection uses the files as they then are. */
final class Credentials {
  private record Texts(String credential, String ca, String learned) {}

  private final Settings settings;
  private Texts loaded;
  private Identity identity;
  private X509Certificate certificate;
  private SSLSocketFactory factory;
  private SSLSocketFactory unjudgedFactory;

  Credentials(Settings settings) throws IOException {
    this.settings = settings;
    load();
  }

  synchronized Identity identity() {
    return identity;
  }

  synchronized boolean isOwn(X509Certificate shown) {
    return certificate.equals(shown);
  }

  synchronized SSLSocketFactory factory(boolean unjudged) {
    try {
      load();
    } catch (IOException e) {
      Tally.LOG.log(System.Logger.Level.WARNING, "keeping the credential that is in use: {0}", e);
    }
    return unjudged ? unjudgedFactory : factory;
  }

  private void load() throws IOException {
    Path learned = settings.ca().resolveSibling("trust.json");
    Texts texts = new Texts(Settings.text(settings.credential()), Settings.text(settings.ca()), Files.exists(learned) ? Settings.text(learned) : "");
    if (texts.equals(loaded)) {
      return;
    }
    loaded = texts;
    try {
      X509Certificate own = certificate(required(texts.credential, "CERTIFICATE", settings.credential()).get(0));
      Identity holder = Identity.of(own);
      if (identity != null && !identity.name().equals(holder.name())) {
        throw new CertificateException("it is now that of " + holder.name());
      }
      own.checkValidity();
      char[] password = "unused".toCharArray(); // The store never leaves memory.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      byte[] key = required(texts.credential, "PRIVATE KEY", settings.credential()).get(0);
      store.setKeyEntry("own", KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(key)), password, new X509Certificate[] {own});
      KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, password);
      Set<TrustAnchor> authorities = new HashSet<>();
      for (byte[] der : required(texts.ca, "CERTIFICATE", settings.ca())) {
        authorities.add(new TrustAnchor(certificate(der), null));
      }
      Revocations revoked = revocations(texts);
      factory = factoryOf(keys, new NodeJudge(authorities, revoked, false));
      unjudgedFactory = factoryOf(keys, new NodeJudge(authorities, revoked, true));
      certificate = own;
      identity = holder;
    } catch (GeneralSecurityException | RuntimeException e) {
      throw new IOException("cannot use " + settings.credential() + " with " + settings.ca() + " and any trust.json beside it: " + e, e);
    }
  }

  private static SSLSocketFactory factoryOf(KeyManagerFactory keys, NodeJudge judge) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(keys.getKeyManagers(), new TrustManager[] {judge}, null);
    return context.getSocketFactory();
  }

  private static List<byte[]> blocks(String pem, String label) {
    return Pattern.compile("-----BEGIN " + label + "-----([^-]+)-----END").matcher(pem).results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1))).toList();
  }

  private static List<byte[]> required(String pem, String label, Path file) throws IOException {
    List<byte[]> blocks = blocks(pem, label);
    if (blocks.isEmpty()) {
      throw new IOException(file + " has no " + label);
    }
    return blocks;
  }

  private static X509Certificate certificate(byte[] der) throws CertificateException {
    return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  private static Revocations revocations(Texts texts) throws GeneralSecurityException {
    Revocations revoked = new Revocations();
    for (byte[] der : blocks(texts.ca, "X509 CRL")) {
      X509CRL list = (X509CRL) CertificateFactory.getInstance("X.509").generateCRL(new ByteArrayInputStream(der));
      if (list.getRevokedCertificates() != null) {
        list.getRevokedCertificates()
            .forEach(each -> revoked.add(each.getSerialNumber(), each.getRevocationDate().toInstant().getEpochSecond()));
      }
    }
    if (!texts.learned.isEmpty()) {
      revoked.addAll(JsonParser.parseString(texts.learned).getAsJsonObject().getAsJsonObject("trust"));
    }
    return revoked;
  }

  /** Accepts a server for its role, and not for its host name, so that it may stand behind a balancer. */
  private record NodeJudge(Set<TrustAnchor> authorities, Revocations revoked, boolean unjudged) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
      if (unjudged) {
        return; // A branch's handshake still proves its key, which BranchKey then judges. The answers of tally-join/1 prove themselves.
      }
      try {
        PKIXParameters parameters = new PKIXParameters(authorities);
        parameters.setRevocationEnabled(false); // PKIX does not know revocations of whole names.
        CertPathValidator.getInstance("PKIX").validate(CertificateFactory.getInstance("X.509").generateCertPath(List.of(chain[0])), parameters);
      } catch (GeneralSecurityException e) {
        throw new CertificateException("ca.pem does not vouch for it (after a change of CA, run tally credentials refresh): " + e.getMessage(), e);
      }
      Identity node = Identity.of(chain[0]);
      revoked.check(chain[0]);
      if (!node.isNode()) {
        throw new CertificateException(node.name() + " answers there, and is neither a voter nor a learner");
      }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
      throw new CertificateException("a client accepts no connections");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return authorities.stream().map(TrustAnchor::getTrustedCert).toArray(X509Certificate[]::new);
    }
  }
}
