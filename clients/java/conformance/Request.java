import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import java.util.Base64;
import java.util.List;

/** One line from the conformance suite, which leaves out what is zero or empty. */
record Request(JsonObject json) {
  static ByteString fromBase64(String text) {
    return ByteString.copyFrom(Base64.getDecoder().decode(text));
  }

  boolean has(String name) {
    return json.has(name);
  }

  String text(String name) {
    return has(name) ? json.get(name).getAsString() : "";
  }

  long number(String name) {
    return has(name) ? json.get(name).getAsBigInteger().longValue() : 0;
  }

  ByteString bytes(String name) {
    return fromBase64(text(name));
  }

  List<String> list(String name) {
    return has(name) ? json.getAsJsonArray(name).asList().stream().map(JsonElement::getAsString).toList() : List.of();
  }
}
