package tally.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import tally.v1.Ledger.ListApprovalsResponse;
import tally.v1.LedgerCommandOuterClass.LedgerCommand;

/**
 * A member's connection to a cluster. It returns only what two voters have signed, or what its own branch says.
 * Make one, and share it between threads.
 *
 * <pre>{@code
 * try (Tally tally = Tally.connect(Path.of("alice"))) {
 *   Receipt receipt = tally.pay(Payment.of(2, 3, 25, "INV-17"));
 * }
 * }</pre>
 */
public final class Tally implements AutoCloseable {
  static final System.Logger LOG = System.getLogger("tally");
  static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  private final ExecutorService threads = new ThreadPoolExecutor(0, Integer.MAX_VALUE, 10, TimeUnit.SECONDS,
      new SynchronousQueue<>(), Tally::daemon, new ThreadPoolExecutor.DiscardPolicy());
  private final Duration timeout;
  private final Nodes nodes;
  private final Reads reads;
  private final Payer payer;

  private Tally(Settings settings, Duration timeout) throws IOException {
    this.timeout = timeout;
    nodes = new Nodes(settings, threads);
    reads = new Reads(nodes.trust);
    payer = new Payer(nodes, threads);
    threads.execute(new Lookout(nodes, payer::isStranded));
  }

  static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "tally");
    thread.setDaemon(true);
    return thread;
  }

  /** Reads a user's folder, or its connection.json. Nodes are dialled when they are needed, and each call may take ten seconds. */
  public static Tally connect(Path folder) throws IOException {
    return connect(folder, DEFAULT_TIMEOUT);
  }

  /** As {@link #connect(Path)}, with the time that each call may take. */
  public static Tally connect(Path folder, Duration timeout) throws IOException {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException("the timeout must be positive, and at most a year");
    }
    return new Tally(Settings.read(folder), timeout);
  }

  /**
   * Books a payment, or finds that it was booked before.
   *
   * @throws RefusedException if the ledger refused it
   * @throws WaitingException if it waits for an approver
   * @throws RetryableException if it was never sent
   * @throws UnknownOutcomeException if it may be booked, also after an interrupt
   * @throws UnverifiedException if it was not sent because the client has seen two histories
   */
  public Receipt pay(Payment payment) throws TallyException {
    return pay(payment, null);
  }

  /**
   * As {@link #pay(Payment)}, under the id of an {@link UnknownOutcomeException}, or a new one if that is null.
   * All calls with one id and payment are one entry, with one outcome.
   */
  public Receipt pay(Payment payment, UUID id) throws TallyException {
    return await(send(payment, id));
  }

  /** Books any command of the ledger, with the fields of docs/ledger.md. It ends as {@link #pay(Payment)} does. */
  public Receipt execute(LedgerCommand command) throws TallyException {
    return execute(command, null);
  }

  /** As {@link #execute(LedgerCommand)}, under the id of an {@link UnknownOutcomeException}. If that is null, the command's own id counts. */
  public Receipt execute(LedgerCommand command, UUID id) throws TallyException {
    return await(send(command, id));
  }

  /** As {@link #execute(LedgerCommand, UUID)}, without blocking. */
  public CompletableFuture<Receipt> executeAsync(LedgerCommand command, UUID id) {
    return send(command, id).future;
  }

  /** Lists the commands that wait and that you have sent or may approve, oldest first, on the word of two voters. */
  public List<Waiting> approvals() throws TallyException {
    List<Waiting> found = new ArrayList<>();
    ListApprovalsResponse page = ListApprovalsResponse.getDefaultInstance();
    do {
      long start = page.getNext();
      page = nodes.askTwoVoters(Deadline.after(timeout), node -> Waiting.read(node, start));
      page.getWaitingList().forEach(each -> found.add(Waiting.of(each)));
    } while (page.hasNext());
    return found;
  }

  /** Books exactly that command, and ends as {@link #pay(Payment)} does. To reject it, execute a {@code RejectCommand} with its entry. */
  public Receipt approve(Waiting waiting) throws TallyException {
    return approve(waiting, null);
  }

  /** As {@link #approve(Waiting)}, under the id of an {@link UnknownOutcomeException}. */
  public Receipt approve(Waiting waiting, UUID id) throws TallyException {
    ByteString memo = waiting.attachment().isEmpty() ? waiting.command().getMemoBytes() : waiting.attachment();
    return await(payer.send(Commands.encode(waiting.command()), memo, id, Deadline.after(timeout)));
  }

  private Call send(Payment payment, UUID id) {
    return payer.send(Commands.encode(payment), ByteString.copyFromUtf8(payment.memo()), id, Deadline.after(timeout));
  }

  private Call send(LedgerCommand command, UUID id) {
    UUID given = id != null || command.getId().isEmpty() ? id : UUID.fromString(command.getId());
    ByteString memo = ByteString.copyFromUtf8(Checks.unicode("the memo", command.getMemo()));
    return payer.send(Commands.encode(command), memo, given, Deadline.after(timeout));
  }

  private static Receipt await(Call call) throws TallyException {
    try {
      return call.future.get();
    } catch (ExecutionException e) {
      throw (TallyException) e.getCause().fillInStackTrace();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnknownOutcomeException("the payment may be booked: the wait for it was interrupted", call.id);
    }
  }

  /**
   * As {@link #pay(Payment)}, without blocking. Payments that are under way together may be booked in any order.
   * Beyond 65,536 of them, or 64 MiB, further ones fail with {@link RetryableException}. Cancelling the future does not stop the payment.
   */
  public CompletableFuture<Receipt> payAsync(Payment payment) {
    return payAsync(payment, null);
  }

  /** As {@link #pay(Payment, UUID)}, without blocking. */
  public CompletableFuture<Receipt> payAsync(Payment payment, UUID id) {
    return send(payment, id).future;
  }

  /**
   * Proves an account in a state that has every payment which anybody made before this call.
   *
   * @throws RefusedException with {@code no_account} if it is proved not to be open, and {@code denied} if it is another owner's
   */
  public Balance balance(long account) throws TallyException {
    return balance(account, node -> reads.currentBalance(node, account));
  }

  /**
   * Proves an account in a state of at least so many entries. That needs no voter, but the state may be old.
   * To read your own payment, give its receipt's index plus one.
   */
  public Balance balance(long account, long minIndex) throws TallyException {
    Checks.atLeast(0, "an index", minIndex);
    return balance(account, node -> reads.balance(node, account, minIndex));
  }

  private Balance balance(long account, Nodes.Question<Optional<Balance>> question) throws TallyException {
    return nodes.ask(nodes.branchesFirst(), Deadline.after(timeout), question)
        .orElseThrow(() -> new RefusedException("no_account", "account " + Long.toUnsignedString(account) + " is not open"));
  }

  /** Gives an account's movements from an index on, oldest first. They end with the state that {@link #balance(long)} would give. */
  public History history(long account, long since) throws TallyException {
    return history(balance(account), since);
  }

  /** As {@link #history(long, long)}, up to the state of a balance that was read before. */
  public History history(Balance end, long since) {
    return new History(nodes, nodes::branchesFirst, timeout, end.account(), Checks.atLeast(0, "an index", since), end.lastIndex(), History.MAX_PAGE);
  }

  /**
   * Says what any open account holds, on the word of two voters.
   *
   * @throws RefusedException with {@code no_account} if it is not open, and {@code invalid} if the cluster's upgrade is not finished
   */
  public Asset asset(long account) throws TallyException {
    AssetWord word = nodes.askTwoVoters(Deadline.after(timeout), node -> AssetWord.read(node, account));
    if (word.asset() == null) {
      throw new RefusedException(word.code(), word.detail());
    }
    return word.asset();
  }

  /** Follows up to 100,000 accounts from the start of the log. They need not be open yet. */
  public Follower follow(Collection<Long> accounts) {
    return follow(accounts, "");
  }

  /**
   * Follows accounts from the {@link Posting#cursor} that was stored last, or from the start if that is empty.
   *
   * @throws IllegalArgumentException if the cursor is of another cluster, or past what this successor has inherited
   */
  public Follower follow(Collection<Long> accounts, String cursor) {
    return new Follower(nodes, accounts, cursor, timeout, threads);
  }

  /** The cluster id. */
  public String cluster() {
    return nodes.trust.genesis().cluster();
  }

  /** Ends every call. A payment that was sent and not yet confirmed fails with {@link UnknownOutcomeException}. */
  @Override
  public void close() {
    payer.close();
    nodes.close();
    threads.shutdownNow();
  }
}
