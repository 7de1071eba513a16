# movers-2: a voter at a new address kept rebooted notaries waiting

- **Found by** a model tester, on real processes. It was never released.
- **How it showed.** One voter had moved, and was not yet listed there, when the other two notaries were rebooted. A host that gets another address after a power cut does the same.
  All six processes ran and the voters heard each other, but the log stood until `tally resume`. `tally move` refused, and status advised leaving a seat out.
- **Cause.** The [roll call](../a-notary-that-was-away.md) asked only listed addresses, and only a running log can list a new one.
- **Fix.** A voter's answer says where its peers have said that they are. The notary also asks there, and at the `peers` in its settings. The certificate shows who answers, so no address is trusted.
- **Left.** Voters that have taken each other's listed addresses still need `tally resume`.
- **Test.** `TestAPowerCutAfterWhichAVoterHasAnotherAddressNeedsNoOperator`.
