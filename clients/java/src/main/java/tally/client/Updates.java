package tally.client;

import static tally.verify.ProofException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tally.v1.Common.Entry;
import tally.v1.Follow.AccountRows;
import tally.v1.Follow.FollowRequest;
import tally.v1.Follow.FollowResponse;
import tally.v1.Follow.OwnerRow;
import tally.v1.Proof.Line;
import tally.v1.Proof.RowProof;
import tally.verify.Certificate;
import tally.verify.Decoder;
import tally.verify.Encoder;
import tally.verify.ProofException;
import tally.verify.State;
import tally.verify.Trust;

/** Checks one node's answer to Follow, as "Following accounts" in spec/state-proofs.md describes. */
final class Updates implements AutoCloseable {
  private static final int MAX_LINES = 1 << 20;

  /** What one entry did to one owner's accounts. */
  record Link(ByteString source, int sight, long index, long time, List<Line> lines) {
    boolean hidesEntry(boolean readsAll) {
      return sight == 2 || sight == 1 && !readsAll;
    }
  }

  /**
   * What is proved between two state hashes. A heartbeat has only its tail.
   *
   * @param chained the owners of which the links are all that happened in between
   */
  record Update(Certificate.Tail tail, boolean heartbeat, long before, long size,
      Set<String> chained, List<Link> links, Map<Long, Optional<Balance>> accounts) {}

  private final Node node;
  private final Trust trust;
  private final Frames frames;
  private Iterator<Entry> entries;
  private Map<String, ByteString> chains = Map.of();
  private long size;

  Updates(Nodes nodes, Target target, FollowRequest request) throws IOException {
    node = nodes.node(target);
    trust = nodes.trust;
    size = request.getMinIndex();
    frames = nodes.dialer.stream(target, "LedgerService/Follow", request);
  }

  private FollowResponse receive() throws IOException {
    boolean last = frames.nextIsLast();
    byte[] frame = frames.read();
    if (last) {
      String ending = new String(frame, StandardCharsets.UTF_8);
      throw new Node.Failure(ending.contains("\"permission_denied\"") ? Node.Failure.PERMISSION_DENIED : 0, ending);
    }
    FollowResponse part = FollowResponse.parseFrom(frame);
    entries = part.getEntriesList().iterator();
    return part;
  }

  /** Reads an update up to its entries. */
  Update next() throws IOException, ProofException, InterruptedException {
    FollowResponse part = receive();
    Certificate certificate = node.certificate(part.getCertificate());
    trust.check(certificate);
    if (!part.hasState()) {
      return new Update(certificate.tail(), true, size, size, Set.of(), List.of(), Map.of());
    }
    State state = node.state(part.getState(), ByteString.EMPTY);
    long before = size;
    size = state.size();
    require(size >= before, "an update is older than the one before it");
    List<String> owners = new ArrayList<>();
    Set<String> chained = new HashSet<>();
    Map<String, ByteString> proved = new HashMap<>();
    for (OwnerRow row : part.getOwnersList()) {
      Rows.Owner owner = Rows.owner(row.getRow(), state);
      owners.add(owner.name());
      proved.put(owner.name(), owner.chain());
      if (row.getChained()) {
        require(chains.containsKey(owner.name()), "an update extends a chain that was never proved");
        chained.add(owner.name());
      }
    }
    List<Link> links = readLinks(part, owners, chained);
    for (String owner : chained) {
      require(chains.get(owner).equals(proved.get(owner)), "an update's links do not lead to the proved chain");
    }
    chains = proved;
    return new Update(certificate.tail(), false, before, size, chained, links, checkAccounts(part, state));
  }

  private static Map<Long, Optional<Balance>> checkAccounts(FollowResponse part, State state) throws ProofException {
    Map<Long, Optional<Balance>> accounts = new HashMap<>();
    List<RowProof> before = List.of();
    for (AccountRows account : part.getAccountsList()) {
      List<RowProof> rows = new ArrayList<>(account.getRowsList());
      for (int i = 0; i < Math.min(account.getSharedCount(), Math.min(rows.size(), before.size())); i++) {
        ByteString path = History.withShared(rows.get(i).getPath(), account.getShared(i), before.get(i).getPath());
        rows.set(i, rows.get(i).toBuilder().setPath(path).build());
      }
      before = rows.isEmpty() ? before : rows;
      accounts.put(account.getAccount(), Rows.account(account.getAccount(), before, state));
    }
    return accounts;
  }

  /** Extends the chains by the update's links. */
  private List<Link> readLinks(FollowResponse first, List<String> owners, Set<String> chained) throws IOException, ProofException {
    List<Link> links = new ArrayList<>();
    int lines = 0;
    for (FollowResponse part = first;; part = receive()) {
      for (Decoder packed = new Decoder(part.getLinks()); packed.hasMore();) {
        long place = packed.u32();
        ByteString encoded = packed.bytes();
        Link link = decode(encoded);
        lines += link.lines.size();
        require(place < owners.size() && chained.contains(owners.get((int) place)) && lines <= MAX_LINES
            && (links.isEmpty() || links.get(links.size() - 1).index <= link.index), "a link is out of place");
        chains.compute(owners.get((int) place), (owner, chain) -> ByteString.copyFrom(new Encoder().raw(chain).raw(encoded).sha256()));
        links.add(link);
      }
      if (part.getLinked()) {
        return links;
      }
      require(!part.getLinks().isEmpty(), "a part of an update is empty");
    }
  }

  private static Link decode(ByteString encoded) throws ProofException {
    Decoder in = new Decoder(encoded);
    Link link = new Link(in.raw(32), in.u8(), in.varint(), in.zigzag(), new ArrayList<>());
    do {
      link.lines.add(Line.newBuilder().setAccount(in.varint()).setMore((int) in.varint()).setPrevious(in.varint())
          .setChange(in.zigzag()).setBalance(in.zigzag()).setHeld(in.zigzag()).build());
    } while (in.hasMore());
    return link;
  }

  /** Reads the update's next entry, which must be that of a link. */
  Entry entryOf(Link link) throws IOException, ProofException {
    if (!entries.hasNext()) {
      receive();
    }
    require(entries.hasNext(), "an update leaves out an entry");
    Entry entry = entries.next();
    byte[] source = new Encoder().raw(trust.genesis().fullLeaf(entry)).raw(entry.getResult()).sha256();
    require(entry.getIndex() == link.index && link.source.equals(ByteString.copyFrom(source)), "an entry is not that of its link");
    return entry;
  }

  @Override
  public void close() {
    frames.close();
  }
}
