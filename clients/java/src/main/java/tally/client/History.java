package tally.client;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import tally.v1.Common.Entry;
import tally.v1.Common.Kind;
import tally.v1.Ledger;
import tally.v1.Ledger.GetHistoryRequest;
import tally.v1.Ledger.GetHistoryResponse;
import tally.v1.Proof.Line;
import tally.v1.Proof.LineProof;
import tally.verify.Leaves;
import tally.verify.Merkle;
import tally.verify.ProofException;
import tally.verify.State;

/**
 * One account's past movements, oldest first. Each proved line names the one before it, so none can be left out.
 * Those links lead backwards. To hold only one page, it walks back to find where each page starts, and reads them again on the way forward.
 */
public final class History {
  static final int MAX_PAGE = 1000;
  private static final long NONE = -1;
  private static final ByteString EXPIRY_RESULT = ByteString.copyFrom(new byte[1]);

  /**
   * Movements, newest first, and the index of the one before them.
   *
   * @param withheld it has an entry that is said to be another owner's legs, which no proof shows
   * @param unlined the one before them is from before the switch, and so has no line
   */
  private record Page(List<Movement> movements, long before, boolean withheld, boolean unlined) {}

  private final Nodes nodes;
  private final Supplier<List<Target>> sources;
  private final Duration timeout;
  private final long account;
  private final long from;
  private final int pageSize;
  private final Deque<Long> starts = new ArrayDeque<>(); // Of the pages still to give, oldest first.
  private final Deque<Movement> ready = new ArrayDeque<>();
  private long next;

  /** Covers the entries from an index up to the account's last, which must be proved. */
  History(Nodes nodes, Supplier<List<Target>> sources, Duration timeout, long account, long from, long last, int pageSize) {
    this.nodes = nodes;
    this.sources = sources;
    this.timeout = timeout;
    this.account = account;
    this.from = from;
    this.pageSize = pageSize;
    next = from;
    if (last >= from) {
      starts.push(last);
    }
  }

  /** Returns the next movement, or null after the last. */
  public Movement next() throws TallyException {
    while (ready.isEmpty() && !starts.isEmpty()) {
      long start = starts.peek();
      long floor = next;
      Page page = nodes.ask(sources.get(), Deadline.after(timeout), node -> read(node, start, floor));
      if (page.before >= floor && page.movements.size() < pageSize) {
        nodes.moveOn(); // A learner could cut every page to one movement.
      }
      if (page.withheld && page.before < floor) {
        page = nodes.askTwoVoters(Deadline.after(timeout), node -> read(node, start, floor));
      }
      if (page.unlined) {
        throw new RefusedException("invalid", "entries " + from + " to " + page.before + " are from before the cluster proved movements; "
            + "read them with tally history, and follow from the cursor " + Follower.cursor(nodes.trust.genesis().cluster(), page.before + 1));
      }
      if (page.before >= floor) {
        starts.push(page.before);
      } else {
        next = starts.pop() + 1;
        page.movements.forEach(ready::push);
      }
    }
    return ready.poll();
  }

  /** Adds to a path the last hashes of the one before it, which a compact answer leaves out. */
  static ByteString withShared(ByteString own, int shared, ByteString before) throws ProofException {
    long size = 32 * Integer.toUnsignedLong(shared);
    require(size <= before.size(), "a path shares more than there is");
    return own.concat(before.substring(before.size() - (int) size));
  }

  /** Reads a branch's page, which has no proofs. */
  private Page asSaid(GetHistoryResponse answer, long start, long floor) throws ProofException {
    List<Movement> movements = new ArrayList<>();
    long index = start;
    for (int i = 0; i < answer.getEntriesCount() && index >= floor; i++) {
      Ledger.Movement said = answer.getMovements(i);
      if (!said.hasProof()) {
        return new Page(movements, index, false, true);
      }
      Line line = said.getProof().getLine();
      require(answer.getEntries(i).getIndex() == index && line.getPrevious() <= index, "a page of history leaves out an entry");
      movements.add(Movements.movement(account, index, said.getProof().getTimeMs(), line, said.getHidden() ? null : answer.getEntries(i)));
      index = line.getPrevious() == index ? NONE : line.getPrevious();
    }
    return new Page(movements, index, false, false);
  }

  private Page read(Node node, long start, long floor) throws IOException, ProofException, InterruptedException {
    GetHistoryRequest request = GetHistoryRequest.newBuilder().setAccount(account).setStart(start).setDownTo(floor).setLimit(pageSize)
        .setAttachments(true).setProveResults(true).setProvedIndex(start + 1).setCompact(true).setHurry(true).build();
    GetHistoryResponse answer = node.call("LedgerService/GetHistory", request, GetHistoryResponse.parser());
    require(answer.getEntriesCount() > 0 && answer.getEntriesCount() == answer.getMovementsCount(), "a page of history is incomplete");
    if (node.target.branch()) {
      return asSaid(answer, start, floor);
    }
    Merkle log = nodes.trust.check(node.certificate(answer.getCertificate()));
    State state = node.state(answer.getState(), ByteString.EMPTY);
    List<Movement> movements = new ArrayList<>();
    ByteString entryPath = ByteString.EMPTY;
    ByteString resultPath = ByteString.EMPTY;
    boolean withheld = false;
    long index = start;
    for (int i = 0; i < answer.getEntriesCount() && index >= floor; i++) {
      Entry entry = answer.getEntries(i);
      Ledger.Movement said = answer.getMovements(i);
      require(entry.getIndex() == index, "a page of history leaves out an entry");
      entryPath = withShared(Merkle.path(entry.getProofList()), said.getSharedProof(), entryPath);
      resultPath = withShared(Merkle.path(entry.getResultProofList()), said.getSharedResultProof(), resultPath);
      if (!said.hasProof()) {
        state.checkResult(index, entry.getResult(), null, resultPath);
        return new Page(movements, index, withheld, true);
      }
      LineProof proof = said.getProof();
      Line line = state.checkLine(index, proof, resultPath);
      require(Long.compareUnsigned(account - line.getAccount(), Integer.toUnsignedLong(line.getMore())) <= 0, "a line is another account's");
      if (!said.getHidden()) {
        log.checkInclusion(nodes.trust.genesis().fullLeaf(entry), index, entryPath);
        require(entry.getKind() == Kind.KIND_COMMAND, "an entry that is shown is no command");
        require(Leaves.resultHash(entry.getStamp().getSalt(), entry.getResult()).equals(proof.getResultHash()), "an entry has another result");
      } else if (said.getResultSalt().isEmpty()) {
        withheld = true;
      } else {
        require(Leaves.resultHash(said.getResultSalt(), EXPIRY_RESULT).equals(proof.getResultHash()), "an entry is not the expiry of holds");
      }
      movements.add(Movements.movement(account, index, proof.getTimeMs(), line, said.getHidden() ? null : entry));
      index = line.getPrevious() == index ? NONE : line.getPrevious();
    }
    return new Page(movements, index, withheld, false);
  }
}
