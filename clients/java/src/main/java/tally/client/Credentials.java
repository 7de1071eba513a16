package tally.client;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * The user's TLS key, and the authorities and revocations in its folder.
 * Each new connection uses the files as they then are, and the newest CAs that they or the log have shown.
 */
final class Credentials {
  private record Texts(String credential, String ca, String learned) {
    /** Gives the trust in trust.json, or null. */
    JsonObject kept() {
      return learned.isEmpty() ? null : JsonParser.parseString(learned).getAsJsonObject().getAsJsonObject("trust");
    }
  }

  private final Settings settings;
  private Texts loaded;
  private Identity identity;
  private X509Certificate certificate;
  private SSLSocketFactory factory;
  private SSLSocketFactory unjudgedFactory;
  private volatile Authorities authorities = Authorities.NONE;
  private volatile Revocations revoked;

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

  synchronized void learn(Authorities logged) {
    authorities = authorities.then(logged);
  }

  /** Accepts a server for its role, and not for its host name, so that it may stand behind a balancer. */
  void judge(X509Certificate shown) throws CertificateException {
    authorities.check(shown);
    revoked.check(shown);
    Identity node = Identity.of(shown);
    if (!node.isNode()) {
      throw new CertificateException(node.name() + " answers there, and is neither a voter nor a learner");
    }
  }

  private Authorities withFolder(Texts texts) throws IOException, CertificateException {
    Authorities filed = Authorities.of(required(texts.ca, "CERTIFICATE", settings.ca()));
    if (filed.roots().isEmpty()) {
      throw new CertificateException("there is no authority");
    }
    if (filed.isForeignTo(authorities)) {
      throw new CertificateException("the authorities are now another cluster's");
    }
    Authorities kept = texts.learned.isEmpty() ? filed : Authorities.stored(texts.kept());
    return authorities.then(kept.isForeignTo(filed) ? filed : kept.then(filed));
  }

  private void load() throws IOException {
    Path learned = settings.ca().resolveSibling("trust.json");
    Texts texts = new Texts(Settings.text(settings.credential()), Settings.text(settings.ca()), Files.exists(learned) ? Settings.text(learned) : "");
    if (texts.equals(loaded)) {
      return;
    }
    loaded = texts;
    try {
      X509Certificate own = Authorities.certificate(required(texts.credential, "CERTIFICATE", settings.credential()).get(0));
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
      Authorities later = withFolder(texts);
      revoked = revocations(texts);
      authorities = later;
      factory = factoryOf(keys, new NodeJudge(this, false));
      unjudgedFactory = factoryOf(keys, new NodeJudge(this, true));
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
      revoked.addAll(texts.kept());
    }
    return revoked;
  }

  private record NodeJudge(Credentials credentials, boolean unjudged) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
      if (unjudged) {
        return; // A branch's handshake still proves its key, which BranchKey then judges. The answers of tally-join/1 prove themselves.
      }
      credentials.judge(chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
      throw new CertificateException("a client accepts no connections");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
