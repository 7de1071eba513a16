package tally.client;

import static tally.client.Checks.check;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import tally.verify.Genesis;
import tally.verify.ProofException;

/** A user's connection.json. */
record Settings(Genesis genesis, Path credential, Path ca, Proxy proxy, List<String> learners, List<String> voters, List<String> branches) {
  private static final Set<String> FIELDS = Set.of("version", "genesis", "credential", "ca", "proxy", "learners", "voters", "branches");

  /** Reads the file, or the one in a folder. */
  static Settings read(Path place) throws IOException {
    Path file = Files.isDirectory(place) ? place.resolve("connection.json") : place;
    try {
      JsonObject json = JsonParser.parseString(text(file)).getAsJsonObject();
      for (String field : json.keySet()) {
        check(FIELDS.contains(field), "the field " + field + " is unknown");
      }
      for (String field : List.of("version", "genesis", "credential", "ca")) {
        check(json.has(field), "the field " + field + " is missing");
      }
      check(json.get("version").getAsString().equals("1"), "this client reads only version 1");
      Genesis genesis = Genesis.parse(text(file.resolveSibling(json.get("genesis").getAsString())));
      check(genesis.machine().equals("ledger"), "the cluster runs the state machine " + genesis.machine() + ", and not the ledger");
      return new Settings(genesis, file.resolveSibling(json.get("credential").getAsString()), file.resolveSibling(json.get("ca").getAsString()),
          proxy(json.has("proxy") ? json.get("proxy").getAsString() : ""), addresses(json.get("learners")), addresses(json.get("voters")),
          addresses(json.get("branches")));
    } catch (JsonParseException | IllegalStateException | IllegalArgumentException | UnsupportedOperationException | ProofException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  static String text(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }

  private static List<String> addresses(JsonElement json) {
    if (json == null || json.isJsonNull()) {
      return List.of();
    }
    List<String> addresses = json.getAsJsonArray().asList().stream().map(JsonElement::getAsString).toList();
    addresses.forEach(Settings::unresolved);
    return addresses;
  }

  static InetSocketAddress unresolved(String address) {
    check(address.matches("[^/\\s]+:\\d{1,5}"), "the address " + address + " must look like host:port");
    int colon = address.lastIndexOf(':');
    return InetSocketAddress.createUnresolved(address.substring(0, colon).replaceAll("[\\[\\]]", ""), Integer.parseInt(address.substring(colon + 1)));
  }

  private static Proxy proxy(String text) {
    if (text.isEmpty()) {
      return Proxy.NO_PROXY;
    }
    check(!text.contains("@"), "Java takes a proxy's password from java.net.Authenticator, so leave it out of the field proxy");
    URI uri = URI.create(text);
    check("socks5".equals(uri.getScheme()) && uri.getPort() > 0, "the proxy must look like socks5://host:port");
    return new Proxy(Proxy.Type.SOCKS, InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort()));
  }
}
