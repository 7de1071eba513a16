package tally.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import tally.client.Updates.Link;
import tally.client.Updates.Update;
import tally.v1.Common.Entry;
import tally.v1.Follow.FollowRequest;
import tally.v1.Proof.Line;
import tally.verify.ProofException;

/**
 * Turns updates into postings, with no gap and no repeat. An update proves each account either by its owner's chain,
 * which brings the movements too, or by its row. What a row shows to have moved is read from the account's history.
 */
final class Accounts {
  private static final int MAX_FOLLOWED = 100_000;
  private static final int BACKLOG_IN_MEMORY = 100_000;

  /** Takes the movements of one entry. */
  interface Sink {
    void accept(long index, List<Movement> movements) throws InterruptedException;
  }

  /** What is proved of one account. */
  private static final class Account {
    private final long number;
    private long through; // The size of the state at which it stood so.
    private String owner; // Null if it is not open.
    private long last;
    private boolean linked; // The present update's links are all its movements that are yet to be given.

    Account(long number) {
      this.number = number;
    }
  }

  private record Backlog(Movement oldest, History rest) {}

  private final Nodes nodes;
  private final Duration timeout;
  private final boolean readsAll;
  private final NavigableMap<Long, Account> accounts = new TreeMap<>(Long::compareUnsigned);
  private long next; // All entries before it have been given.

  Accounts(Nodes nodes, Collection<Long> numbers, long from, Duration timeout) {
    this.nodes = nodes;
    this.timeout = timeout;
    readsAll = nodes.dialer.credentials.identity().readsAll();
    next = from;
    numbers.forEach(number -> accounts.put(number, new Account(number)));
    if (accounts.isEmpty() || accounts.size() > MAX_FOLLOWED) {
      throw new IllegalArgumentException("follow 1 to 100,000 accounts, not " + accounts.size());
    }
  }

  FollowRequest request() {
    long newest = accounts.values().stream().mapToLong(account -> account.through).max().orElseThrow();
    return FollowRequest.newBuilder().addAllAccounts(accounts.keySet()).setAttachments(true).setMinIndex(newest).build();
  }

  /** The index up to which every account is proved. */
  long proved() {
    return accounts.values().stream().mapToLong(account -> account.through).min().orElseThrow();
  }

  /** How many accounts are proved no further than an index. */
  long waitingAt(long index) {
    return accounts.values().stream().filter(account -> account.through <= index).count();
  }

  private Collection<Account> touchedBy(Line line) {
    return accounts.subMap(line.getAccount(), true, line.getAccount() + Integer.toUnsignedLong(line.getMore()), true).values();
  }

  private void learn(Update update) {
    for (Account account : accounts.values()) {
      boolean chained = account.owner != null && account.through == update.before() && update.chained().contains(account.owner);
      account.linked = chained && next >= update.before();
      if (chained) {
        account.through = update.size();
      }
    }
    for (Link link : update.links()) {
      link.lines().forEach(line -> touchedBy(line).forEach(account -> account.last = link.index()));
    }
    update.accounts().forEach((number, row) -> {
      Account account = accounts.getOrDefault(number, new Account(number));
      account.through = update.size();
      account.owner = row.map(Balance::owner).orElse(null);
      account.last = row.map(Balance::lastIndex).orElse(0L);
    });
  }

  /** Gives all that an update completes, and reads its entries. */
  void take(Update update, Updates from, Sink sink) throws IOException, ProofException, TallyException, InterruptedException {
    learn(update);
    long until = proved();
    Queue<Backlog> past = openBacklog(until);
    List<Link> links = update.links();
    for (int at = 0; at < links.size() || !past.isEmpty();) {
      long index = Math.min(at < links.size() ? links.get(at).index() : Long.MAX_VALUE, past.isEmpty() ? Long.MAX_VALUE : past.peek().oldest.index());
      int first = at;
      while (at < links.size() && links.get(at).index() == index) {
        at++;
      }
      List<Movement> movements = linked(links.subList(first, at), from);
      while (!past.isEmpty() && past.peek().oldest.index() == index) {
        movements.add(past.peek().oldest);
        refill(past, past.remove().rest, until);
      }
      if (!movements.isEmpty() && next <= index && index < until) {
        movements.sort(Comparator.comparing(Movement::account, Long::compareUnsigned));
        sink.accept(index, movements);
        next = index + 1;
      }
    }
    next = Math.max(next, until);
  }

  private Queue<Backlog> openBacklog(long until) throws TallyException {
    Queue<Backlog> past = new PriorityQueue<>(Comparator.comparingLong(backlog -> backlog.oldest.index()));
    List<Account> moved = accounts.values().stream()
        .filter(account -> next < until && account.owner != null && !account.linked && account.last >= next).toList();
    for (Account account : moved) {
      int pageSize = Math.min(History.MAX_PAGE, BACKLOG_IN_MEMORY / moved.size());
      refill(past, new History(nodes, nodes::readers, timeout, account.number, next, account.last, pageSize), until);
    }
    return past;
  }

  private static void refill(Queue<Backlog> past, History history, long until) throws TallyException {
    Movement movement = history.next();
    if (movement != null && movement.index() < until) {
      past.add(new Backlog(movement, history));
    }
  }

  /** Returns the movements in one entry's links, and reads that entry if the node owes it. */
  private List<Movement> linked(List<Link> links, Updates from) throws IOException, ProofException {
    List<Movement> movements = new ArrayList<>();
    Entry entry = null;
    for (Link link : links) {
      boolean hidden = link.hidesEntry(readsAll);
      for (Line line : link.lines()) {
        for (Account account : touchedBy(line)) {
          if (!hidden && entry == null) {
            entry = from.entryOf(link);
          }
          if (account.linked) {
            movements.add(Movements.movement(account.number, link.index(), link.time(), line, hidden ? null : entry));
          }
        }
      }
    }
    return movements;
  }
}
