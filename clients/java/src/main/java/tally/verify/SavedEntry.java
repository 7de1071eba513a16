package tally.verify;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import tally.v1.Common.Kind;

/** A command with the checked proof that it is in the log. */
public record SavedEntry(
    Trust trust, UUID id, String submitter, ByteString command, ByteString attachment, Inclusion inclusion, Certificate certificate) {
  private static final JsonSerializer<ByteString> BASE64 = (bytes, type, context) -> new JsonPrimitive(Certificate.base64(bytes));
  private static final Gson JSON = new GsonBuilder().disableHtmlEscaping().registerTypeHierarchyAdapter(ByteString.class, BASE64).create();

  private static List<ByteString> hashes(ByteString path) {
    return IntStream.range(0, path.size() / Merkle.HASH).mapToObj(i -> path.substring(i * Merkle.HASH, (i + 1) * Merkle.HASH)).toList();
  }

  /** Gives the receipt file that {@code tally verify} checks. */
  public String toJson(ByteString result) {
    Map<String, Object> entry = new TreeMap<>(Map.of("index", inclusion.index(), "id", id, "kind", Kind.KIND_COMMAND_VALUE,
        "submitter", submitter, "command", command, "result", result, "proof", hashes(inclusion.path())));
    if (!attachment.isEmpty()) {
      entry.put("attachment", attachment);
    }
    List<?> handovers = trust.handoversUpTo(certificate.tail().epoch()).stream()
        .map(each -> new TreeMap<>(Map.of("membership", each.membership(), "certificate", each.certificate().note(), "proof", hashes(each.path()))))
        .toList();
    Map<String, Object> page = new TreeMap<>(Map.of("certificate", certificate.note(), "entries", List.of(entry)));
    return JSON.toJson(new TreeMap<>(Map.of("version", 1, "cluster", trust.genesis().cluster(), "handovers", handovers, "pages", List.of(page))));
  }
}
