# porters-9: in a successor, the index of a void hold names another hold

Open: the ledger cannot tell which hold is meant.

- **Found by** a model tester of the clients and connectors, by reading. It was then shown on real processes.
- **How it showed.** Hold 86, for account 2, was lost with two voters. The same name placed holds for account 3 in the successor. `tally post 86 7` exited 0 and paid account 3. By its reference the post is `no_hold`.
- **Cause.** A hold is named by a bare index, and a successor gives the indexes past its inheritance to other entries.
- **Why it stays.** The mistaken post has the very bytes of a true post of the new hold, so no rule can refuse one and book the other. A successor cannot skip the lost indexes, since nobody knows how many there were.
  Refusing posts by index in a successor would stop every program that uses them. A post would have to say more, which a reference already does.
- **Meanwhile** `found`, the runbook and the page on successors warn of it. Only the name that placed the new hold can post it, and for no more than it holds.
- **Test.** `TestAPostOfAVoidHoldPaysNoOtherHold` in `internal/ops/successor` is expected to fail.
