# core-4: a newcomer that was rebuilt at another address never rejoined

**Found by** a model tester of the core (agreement, links, marks and membership).

**How it showed.** A voter that had taken its seat by `tally replace` started on an empty folder at a new address. It copied the log and waited for good.

**Cause.** The first frame gives a voter's own address only in the place of a seat that it holds. At epoch 0 it held none, and those connections stayed open.

**Fix.** With [core-5](core-5.md), a voter dials again when it finds itself seated at another address than its own. An ordinary swap keeps its connections. A line of its own in the frame would have spoiled the third address for released nodes.

**Test.** `TestANewcomerThatIsRebuiltAtAnotherAddressRejoins` in `internal/voter`.

**Cost.** One more round of handshakes for such a voter.
