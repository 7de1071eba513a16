# porters-9: in a successor, the index of a void hold names another hold

**Fixed by version 6,** which ends no hold by its index. `tally upgrade finish` [waits](../converting-at-the-upgrade.md) until every hold with no reference has ended.
`TestTheRawBytesOfAPostOfALostOlderHoldPayNoOtherHold` now upgrades, and passes. The rest is about clusters that have not been upgraded.

Ended for holds from version 4 on, which answer only to their references: `TestAPostOfAVoidHoldPaysNoOtherHold` passes. A hold that a successor placed under an earlier version keeps its index until it ends.

**Partly fixed for those.** `tally post` and `tally void`, with which it first showed, now refuse an index past the inherited entries unless `--read-in` names the successor, by the rule that `tally return` has.
`TestTheCommandEndsNoOlderHoldByAnIndexThatALostOneMayHaveHad` fails without that. The cost is that a script which ends such holds by index in a successor must add the flag.

**The Go client, `Execute` and files** follow the same rule, which the package `readin` now owns. The cluster is named by `Command.ReadIn`, `read_in` and `tally bulk --read-in`.
`TestAProgramsPostOfALostOlderHoldPaysNoOtherHold` was seen to fail without each of the three checks, and passes with them. `TestAPostOfAVoidHoldPaysNoOtherHold` now names the successor, so that its posts still reach the ledger.
The cost is that a program which ends such holds by index in a successor must name it, and cannot use `Book` for that. There, the index of a later hold is now refused before it is sent, where it was `no_hold`.

**Still open** for raw bytes: the API's `Submit` and its stream, `client.NewCommand`, `tally submit --apply`, and so an earlier release's Go client.
A voter would have to decode what it is sent, and the stream would need the field. During an upgrade one voter could then call a command invalid that another saves. That was not built.
The ledger cannot refuse in their place: it does not know where the inheritance ends, and a new rule begins only at `tally upgrade finish`, after which no such hold is placed.

The notes below are from before version 4.

- **Found by** a model tester of the clients and connectors, by reading. It was then shown on real processes.
- **How it showed.** Hold 86, for account 2, was lost with two voters. The same name placed holds for account 3 in the successor. `tally post 86 7` exited 0 and paid account 3. By its reference the post is `no_hold`.
- **Cause.** A hold is named by a bare index, and a successor gives the indexes past its inheritance to other entries.
- **What was tried.** The Go client, which the command uses, was made to check a post's index as it checks a cursor. That refused the void hold's post.
  It also refused a program that placed a hold in the successor and posted its receipt's index, as the manual says to. The client does not know where a cursor was read: the caller says so, with `ReadIn`.
  Every post by index would stop in every successor, those that run today too, until its program is changed, and holds expire meanwhile. It was not kept.
- **Why no other fix works.** Take two runs with the same survivors. In one, the lost voters had also saved hold 86. In both, a program starts on the successor's genesis, gets index 86 for a new hold, and posts 86.
  Its client and every node see the same calls and bytes in both, so they either pay in both or refuse in both. One post is right and the other wrong. A client that remembers its receipts is no help, since it has the new one in both.
  So either the caller says more, which a reference already does, or no new hold may get a lost index. But by the same argument nothing shows how many were lost, and a log has no gaps:
  to pass all that two voters could have saved, a successor would have to write 144 million entries for each hour that they may have run, at 40,000 a second.
- **Meanwhile** `found`, the runbook and the page on successors warn of it. Only the name that placed the new hold can post it, and for no more than it holds.
- **Test.** `TestAPostOfAVoidHoldPaysNoOtherHold` in `internal/ops/successor` was expected to fail.
