# locksmiths-2: a running node's old key outlived its renewal

- **Found by** a model tester of [the list of keys](../listed-keys.md), before its release.
- **How it showed.** 100 s after `renew --all`, copies of the old credentials still read balances.
- **Cause.** Only a new handshake counted as a use, and the connections between nodes stayed open.
- **Fix.** A node counts its own certificate among its callers, and a notary tells a voter of each that it takes up.
- **Test.** `TestTheOldKeysOfNodesThatRunOnEndWithTheirRenewal` in `internal/credentials/enrolment`.
- **Cost.** A renewed node's connections are made anew, at different moments within 10 s.
