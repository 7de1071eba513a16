import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParser;
import com.google.gson.LongSerializationPolicy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import tally.client.Asset;
import tally.client.Balance;
import tally.client.Follower;
import tally.client.History;
import tally.client.Movement;
import tally.client.Payment;
import tally.client.Posting;
import tally.client.Receipt;
import tally.client.RefusedException;
import tally.client.RetryableException;
import tally.client.Tally;
import tally.client.TallyException;
import tally.client.UnknownOutcomeException;
import tally.client.UnverifiedException;
import tally.client.Waiting;
import tally.client.WaitingException;
import tally.v1.LedgerCommandOuterClass.LedgerCommand;
import tally.verify.ProofException;

/** Lets the conformance suite use the Java client, as clients/conformance/README.md describes. */
public final class Driver {
  private static final Gson JSON = new GsonBuilder().setLongSerializationPolicy(LongSerializationPolicy.STRING).create();
  private static final PrintStream OUT = new PrintStream(System.out, true, StandardCharsets.UTF_8);
  private static final Map<Long, AutoCloseable> HANDLES = new ConcurrentHashMap<>();

  private Driver() {}

  public static void main(String[] args) {
    ExecutorService threads = Executors.newCachedThreadPool();
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).lines().forEach(line -> threads.execute(() -> {
      Request request = new Request(JsonParser.parseString(line).getAsJsonObject());
      Map<String, Object> answer = new HashMap<>(answer(request));
      answer.put("id", request.number("id"));
      OUT.println(JSON.toJson(answer));
    }));
    threads.shutdownNow();
  }

  private static Map<String, Object> answer(Request r) {
    try {
      return run(r);
    } catch (RefusedException e) {
      return Map.of("error", "refused", "code", e.code(), "index", e.receipt().map(Receipt::index).orElse(0L), "message", e.toString());
    } catch (WaitingException e) {
      return Map.of("error", "waiting", "index", e.entry(), "message", e.toString());
    } catch (RetryableException e) {
      return Map.of("error", "retry", "message", e.toString());
    } catch (UnknownOutcomeException e) {
      return Map.of("error", "unknown", "text", Objects.toString(e.id(), ""), "message", e.toString());
    } catch (UnverifiedException | ProofException e) {
      return Map.of("error", "unverified", "message", e.toString());
    } catch (Exception e) {
      boolean badInput = !r.text("op").equals("check") && (e instanceof IllegalArgumentException || e instanceof IOException);
      return Map.of("error", badInput ? "invalid" : "bug", "message", e.toString());
    }
  }

  private static Map<String, Object> run(Request r) throws Exception {
    AutoCloseable handle = HANDLES.get(r.number("handle"));
    switch (r.text("op")) {
      case "check":
        return Map.of("text", Checks.check(r));
      case "connect":
        HANDLES.put(r.number("id"), Tally.connect(Path.of(r.text("folder")), Duration.ofMillis(r.number("timeout_ms"))));
        return Map.of();
      case "pay", "execute":
        UUID id = r.has("under") ? UUID.fromString(r.text("under")) : null;
        Receipt receipt = r.text("op").equals("pay") ? ((Tally) handle).pay(payment(r), id)
            : ((Tally) handle).execute(LedgerCommand.parseFrom(r.bytes("command")), id);
        return Map.of("index", receipt.index(), "duplicate", receipt.duplicate(), "text", r.has("file") ? receipt.toJson() : "");
      case "approve":
        StringBuilder listed = new StringBuilder();
        long booked = 0;
        for (Waiting w : ((Tally) handle).approvals()) {
          listed.append(w.entry() + " " + w.submitter() + " " + w.approver() + " " + w.expires().toEpochMilli() + ";");
          booked = w.entry() == r.number("index") ? ((Tally) handle).approve(w).index() : booked;
        }
        return Map.of("index", booked, "text", listed.toString());
      case "balance":
        Balance b = balance((Tally) handle, r);
        return Map.of("index", b.verifiedIndex(), "account", Map.of("number", Long.toUnsignedString(b.account()), "owner", b.owner(),
            "asset", b.asset(), "balance", b.balance(), "held", b.held(), "credit", b.credit(), "issuing", b.issuing(),
            "frozen", b.frozen(), "closed", b.closed(), "last", b.lastIndex()), "text", b.branch());
      case "history":
        History history = ((Tally) handle).history(balance((Tally) handle, r), r.number("index"));
        List<Object> movements = new ArrayList<>();
        for (Movement m = history.next(); m != null; m = history.next()) {
          movements.add(describe(m));
        }
        return Map.of("movements", movements);
      case "asset":
        Asset asset = ((Tally) handle).asset(r.number("account"));
        return Map.of("text", asset.code(), "decimals", asset.decimals().isPresent() ? String.valueOf(asset.decimals().getAsInt()) : "");
      case "follow":
        HANDLES.put(r.number("id"), ((Tally) handle).follow(r.list("accounts").stream().map(Long::parseUnsignedLong).toList(), r.text("cursor")));
        return Map.of();
      case "next":
        Posting posting = ((Follower) handle).take();
        return Map.of("index", posting.index(), "text", posting.cursor(), "movements", posting.movements().stream().map(Driver::describe).toList());
      case "load":
        return Map.of("waits_us", load((Tally) handle, r));
      case "close":
        handle.close();
        return Map.of();
      default:
        throw new UnsupportedOperationException(r.text("op"));
    }
  }

  private static Balance balance(Tally tally, Request r) throws TallyException {
    return r.has("min_index") ? tally.balance(r.number("account"), r.number("min_index")) : tally.balance(r.number("account"));
  }

  private static Payment payment(Request r) {
    Payment payment = Payment.of(r.number("from"), r.number("to"), r.number("amount"), r.text("reference"))
        .withPayee(r.text("payee")).withAsset(r.text("asset")).withMemo(r.text("memo")).withAfter(r.number("after"));
    return r.has("date_ms") ? payment.withDate(Instant.ofEpochMilli(r.number("date_ms"))) : payment;
  }

  private static Map<String, Object> describe(Movement m) {
    Map<String, Object> fields = new HashMap<>(Map.of("account", Long.toUnsignedString(m.account()), "time_ms", m.time().toEpochMilli(),
        "change", m.change(), "balance", m.balance(), "held", m.held(), "hidden", m.hidden(), "submitter", m.submitter(), "reference", m.reference(),
        "counterparty", m.counterparty().isPresent() ? Long.toUnsignedString(m.counterparty().getAsLong()) : "", "memo", m.memo()));
    fields.put("requester", m.requester());
    return fields;
  }

  private static int[] load(Tally tally, Request r) throws InterruptedException {
    int[] waits = new int[(int) r.number("count")];
    int window = (int) r.number("window");
    long gap = r.number("gap_ns");
    Semaphore room = new Semaphore(window);
    Payment p = payment(r);
    long start = System.nanoTime();
    for (int i = 0; i < waits.length; i++) {
      int place = i;
      long due = start + i * gap;
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      room.acquire();
      Payment numbered = new Payment(p.from(), p.to(), p.amount(), p.reference() + i, p.date(), p.payee(), p.asset(), p.memo(), p.after());
      tally.payAsync(numbered).whenComplete((receipt, failure) -> {
        waits[place] = failure == null ? (int) ((System.nanoTime() - due) / 1000) : -1;
        room.release();
      });
    }
    room.acquire(window);
    return waits;
  }
}
