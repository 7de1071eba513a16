# asset-1: `GetAsset` crashed the node

- **Found by** the conformance suite, when the Java, Python and Node clients first made the call. No release has it.
- **Cause.** The call stated its verified index without passing the read gate, which sets the view. The Go client reads an asset by `Query`, so no test had made this call.
- **Fix.** It passes the gate as `Query` does.
- **Test.** `TestDecimalPlacesTakeTheWordOfTwoVoters` in `clients/conformance`, seen to fail without the fix. `TestAnAssetIsReadOverTheAPI` there needs only Go.
