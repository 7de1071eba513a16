# money-15: `too_old` exited as a refusal, and one date ahead blocked a name

- **Found by** a model tester, on the paths of money.
- **How it showed.** (a) A payment that was booked and forgotten exited 4 when repeated. (b) Forgetting one reference dated 20 hours ahead made all of that name's `too_old` until then.
- **Cause.** (a) Every code but `ok` and `duplicate` was a refusal. (b) It shared a block with the references of its moment.
- **Fix.** (a) Exit 5, and a count of its own in `tally bulk`. (b) References dated over a minute ahead have their own blocks, which are forgotten after those of earlier dates. They are not pinned, since one name could then hold the whole table: a name with nothing else to lose still loses them.
- **Test.** `TestTheBoundOnReferencesNeverForgetsSilently`, `TestAReferenceDatedAheadDoesNotBlockItsName`.
- **Cost.** (b) needs version 3. A name may have two blocks that are not full. Speed not measured.
