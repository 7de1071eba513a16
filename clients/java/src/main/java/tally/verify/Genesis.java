package tally.verify;

import static tally.verify.ProofException.require;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import tally.v1.Common.Entry;

/** A cluster's genesis.json, the only thing that a client trusts. */
public final class Genesis {
  /** A membership, the cluster that it signs for, and the first index that it certifies. */
  record Era(ByteString cluster, long start, Membership membership) {
    /** Whether it is a founding's, and holds only entries that the cluster before it is proved to have certified. */
    boolean recertifies() {
      return cluster.startsWith(ByteString.copyFromUtf8("carried\n").concat(membership.seats().get(0).key().substring(0, 4)));
    }
  }

  private record Range(long first, long last) {}

  private final List<Era> eras = new ArrayList<>();
  private final List<Range> lostAttachments = new ArrayList<>();
  private final String machine;
  private Certificate.Tail base;

  /** Reads the text of the file. */
  public static Genesis parse(String json) throws ProofException {
    try {
      return new Genesis(JsonParser.parseString(json).getAsJsonObject());
    } catch (JsonParseException | IllegalStateException | IllegalArgumentException | UnsupportedOperationException e) {
      throw new ProofException("the genesis is malformed: " + e.getMessage());
    }
  }

  private Genesis(JsonObject json) throws ProofException {
    require(number(json, "version") == 1, "the genesis has a version that this client does not know");
    machine = text(json, "machine");
    Membership first = membership(json);
    Encoder id = new Encoder().raw("tally genesis\n").u32(1).fixed(Certificate.fromBase64(text(json, "nonce")), Merkle.HASH)
        .text(machine).text(text(json, "issuer")).u64(number(json, "horizon_ms")).bytes(first.encode()).u8(json.has("base") ? 1 : 0);
    if (json.has("base")) {
      readBase(json.get("base").getAsJsonObject(), id);
    }
    eras.add(new Era(ByteString.copyFrom(id.sha256()), base == null ? 0 : base.log().size(), first));
    for (int i = 0; i < eras.size(); i++) {
      require(eras.get(i).membership.epoch() == i, "the genesis lists its epochs out of order");
    }
  }

  private void readBase(JsonObject json, Encoder id) throws ProofException {
    JsonArray inherited = field(json, "eras").getAsJsonArray();
    id.u32(inherited.size());
    for (JsonElement each : inherited) {
      Era era = new Era(ByteString.fromHex(text(each, "cluster")), number(each, "start"), membership(each));
      id.fixed(era.cluster, Merkle.HASH).u64(era.start).bytes(era.membership.encode());
      eras.add(era);
    }
    base = Certificate.parse(text(json, "certificate")).tail();
    base.encode(id);
    for (JsonElement each : json.has("lost_attachments") ? json.get("lost_attachments").getAsJsonArray() : new JsonArray()) {
      lostAttachments.add(new Range(number(each, "first"), number(each, "last")));
    }
    if (!lostAttachments.isEmpty()) {
      id.u32(lostAttachments.size());
      lostAttachments.forEach(range -> id.u64(range.first).u64(range.last));
    }
  }

  private static JsonElement field(JsonElement json, String name) throws ProofException {
    require(json.getAsJsonObject().has(name), "the genesis lacks the field " + name);
    return json.getAsJsonObject().get(name);
  }

  static String text(JsonElement json, String name) throws ProofException {
    return field(json, name).getAsString();
  }

  static long number(JsonElement json, String name) throws ProofException {
    return Long.parseUnsignedLong(text(json, name));
  }

  static Membership membership(JsonElement holder) throws ProofException {
    JsonElement json = field(holder, "membership");
    List<Membership.Seat> seats = new ArrayList<>();
    for (JsonElement seat : field(json, "seats").getAsJsonArray()) {
      seats.add(new Membership.Seat(text(seat, "name"), text(seat, "address"), text(seat, "identity"), number(seat, "generation"),
          Certificate.fromBase64(text(seat, "key"))));
    }
    return new Membership(number(json, "epoch"), seats).checked();
  }

  List<Era> eras() {
    return List.copyOf(eras);
  }

  /** The tail that a successor continues from, or null. */
  Certificate.Tail base() {
    return base;
  }

  /** The cluster id, in hex. */
  public String cluster() {
    return HexFormat.of().formatHex(eras.get(eras.size() - 1).cluster.toByteArray());
  }

  /** The name of the state machine. */
  public String machine() {
    return machine;
  }

  /** How many entries this cluster is known to have inherited from another, or -1 if that is no ancestor. */
  public long inheritedFrom(String ancestor) {
    for (int i = eras.size() - 2; i >= 0; i--) {
      if (eras.get(i).cluster.equals(ByteString.fromHex(ancestor))) {
        return eras.get(eras.get(i + 1).recertifies() ? i + 2 : i + 1).start;
      }
    }
    return -1;
  }

  /** Hashes an entry whose attachment was asked for. Only a successor may have lost that. */
  public byte[] fullLeaf(Entry entry) throws ProofException {
    long index = entry.getIndex();
    require(!Leaves.isThin(entry) || lostAttachments.stream().anyMatch(range -> range.first <= index && index <= range.last),
        "an entry lacks its attachment");
    return Leaves.entry(entry);
  }
}
