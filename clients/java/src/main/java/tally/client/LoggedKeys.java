package tally.client;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import tally.verify.Facts;
import tally.verify.ProofException;
import tally.verify.State;
import tally.verify.Trust;

/**
 * Learns the CAs, the revocations, and which keys from the voters' issuing CAs the log lists. It keeps them only in memory.
 * Any node may tell, since each row comes with its proof.
 */
final class LoggedKeys {
  private static final int HOLDER = 6;
  private static final int TRUST = 7;
  private static final Duration ASK_EVERY = Duration.ofSeconds(15);
  private static final Duration LEAST_GAP = Duration.ofSeconds(1);
  private static final Duration NEWS_PATIENCE = Duration.ofSeconds(1);
  private static final Duration LISTING_PATIENCE = Duration.ofSeconds(6);

  private record Round(CountDownLatch heard, Deadline patience, Deadline soonest, Deadline next) {}

  private final Revocations revoked = new Revocations();
  private final Dialer dialer;
  private final Trust trust;
  private final Supplier<List<String>> addresses;
  private final Executor threads;
  private final Set<String> listed = ConcurrentHashMap.newKeySet(); // A key that has ended since is among the revocations.
  private Round round;

  LoggedKeys(Dialer dialer, Trust trust, Supplier<List<String>> addresses, Executor threads) {
    this.dialer = dialer;
    this.trust = trust;
    this.addresses = addresses;
    this.threads = threads;
  }

  /** Asks again when that is due, once the client has dialled. */
  synchronized void keepCurrent() {
    if (round != null) {
      currentRound();
    }
  }

  /** Brings the next asking forward, since a handshake has met what may be a new CA. */
  synchronized void hurry() {
    round = new Round(round.heard, round.patience, round.soonest, round.soonest);
  }

  /** Waits a moment for two answers, since one may be a thief's, with old rows. */
  void awaitNews() throws InterruptedException {
    Round current = currentRound();
    current.heard.await(current.patience.left(), TimeUnit.NANOSECONDS);
  }

  private synchronized Round currentRound() {
    if (round == null || round.next.passed()) {
      AtomicInteger answers = new AtomicInteger();
      CountDownLatch heard = askAll(addresses.get(), null, () -> answers.incrementAndGet() > 1);
      round = new Round(heard, Deadline.after(NEWS_PATIENCE), Deadline.after(LEAST_GAP), Deadline.after(ASK_EVERY));
    }
    return round;
  }

  /** The latch opens once all have answered or failed, or an answer is enough. The listing may be null. */
  private CountDownLatch askAll(List<String> nodes, JsonObject listing, BooleanSupplier enough) {
    CountDownLatch heard = new CountDownLatch(nodes.isEmpty() ? 0 : 1);
    AtomicInteger left = new AtomicInteger(nodes.size());
    nodes.forEach(address -> threads.execute(() -> {
      if (ask(address, listing) && enough.getAsBoolean() || left.decrementAndGet() == 0) {
        heard.countDown();
      }
    }));
    return heard;
  }

  private boolean ask(String address, JsonObject listing) {
    JsonObject request = new JsonObject();
    request.addProperty("cluster", trust.genesis().cluster());
    request.addProperty("known_epoch", trust.membership().epoch());
    request.add("listing", listing);
    try {
      byte[] raw = dialer.exchange(address, request.toString().getBytes(StandardCharsets.UTF_8));
      JsonObject answer = JsonParser.parseString(new String(raw, StandardCharsets.UTF_8)).getAsJsonObject();
      for (State.Fact fact : Facts.proved(trust, answer)) {
        learn(fact);
      }
      return !answer.has("error");
    } catch (IOException | ProofException | CertificateException | RuntimeException e) { // Anybody may have answered, with anything.
      Tally.LOG.log(System.Logger.Level.DEBUG, address + " proves nothing of the nodes' keys", e);
      return false;
    }
  }

  private void learn(State.Fact fact) throws CertificateException {
    if (fact.value().isEmpty() || fact.type() != HOLDER && fact.type() != TRUST) {
      return;
    }
    JsonObject row = JsonParser.parseString(fact.value().toStringUtf8()).getAsJsonObject();
    if (fact.type() == HOLDER && row.has("keys")) {
      row.getAsJsonArray("keys").asList().stream().map(key -> key.getAsJsonObject().get("fingerprint"))
          .filter(fingerprint -> !fingerprint.isJsonNull()).forEach(fingerprint -> listed.add(fingerprint.getAsString()));
    } else if (fact.type() == TRUST && revoked.addAll(row.has("trust") ? row.getAsJsonObject("trust") : row)) {
      dialer.dropDistrusted();
    }
    if (fact.type() == TRUST && fact.key().equals("authorities")) {
      dialer.credentials.learn(Authorities.stored(row.getAsJsonObject("trust")));
      dialer.dropDistrusted();
    }
  }

  void check(X509Certificate certificate) throws CertificateException {
    dialer.credentials.judge(certificate);
    revoked.check(certificate);
  }

  /** An issuing key lives on a voter, and may be stolen. So its certificates count only once some node proves them listed. */
  void requireListed(X509Certificate certificate, String address) throws CertificateException, InterruptedException {
    if (Authorities.generation(certificate.getIssuerX500Principal()) == 0) {
      return;
    }
    Identity node = Identity.of(certificate);
    String key = Base64.getEncoder().encodeToString(node.fingerprint(certificate));
    JsonObject listing = new JsonObject();
    listing.addProperty("name", node.name());
    listing.addProperty("fingerprint", key);
    listing.addProperty("certificate", Base64.getEncoder().encodeToString(certificate.getEncoded()));
    for (List<String> nodes : List.of(List.of(address), addresses.get().stream().filter(other -> !other.equals(address)).toList())) {
      if (!listed.contains(key)) {
        askAll(nodes, listing, () -> listed.contains(key)).await(LISTING_PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      }
    }
    if (!listed.contains(key)) {
      throw new CertificateException("no node proves that the log lists this key of " + node.name());
    }
  }
}
