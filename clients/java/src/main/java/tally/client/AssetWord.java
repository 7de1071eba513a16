package tally.client;

import java.io.IOException;
import java.util.OptionalInt;
import tally.v1.Common.Freshness;
import tally.v1.Ledger.GetAssetRequest;
import tally.v1.Ledger.GetAssetResponse;

/** One node's word on an account's asset. If that is null, the code and the detail are those of its refusal. */
record AssetWord(Asset asset, String code, String detail) {
  static AssetWord read(Node node, long account) throws IOException, InterruptedException {
    GetAssetRequest request = GetAssetRequest.newBuilder().setAccount(account).setFreshness(Freshness.newBuilder().setBarrier(true)).build();
    try {
      GetAssetResponse answer = node.call("LedgerService/GetAsset", request, GetAssetResponse.parser());
      if (!answer.getFound()) {
        return new AssetWord(null, "no_account", "account " + Long.toUnsignedString(account) + " is not open");
      }
      return new AssetWord(new Asset(answer.getAsset(), answer.hasDecimals() ? OptionalInt.of(answer.getDecimals()) : OptionalInt.empty()), "", "");
    } catch (Node.Failure e) {
      if (e.code != Node.Failure.INVALID_ARGUMENT && e.code != Node.Failure.UNIMPLEMENTED) {
        throw e;
      }
      return new AssetWord(null, "invalid", "the cluster knows no decimal places until tally upgrade finish has been run");
    }
  }
}
