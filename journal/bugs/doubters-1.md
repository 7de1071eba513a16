# doubters-1: a replaced notary that knew better still vouched, if one question was late

**Found by** a model tester who tried to break the last fix for [inventory-28](inventory-28.md).

**How it showed.** Two notaries were replaced by `tally resume --notary`, and later heard of the new epoch. Their voters went back to copies of disk and mark from the outage.
A relay held their questions for handovers for 4 s, and passed their links to those notaries. They gave a receipt for index 37 or 38 after one for 44 to 53, in 3 runs of 3.

**Cause.** What a notary had learned travelled only on a side connection, which had to answer within the wait for witnesses. The link that every vote waits for did not carry it.

**Fix.** A notary's introduction, which opens each connection, shows the certificate of its last handover if that is newer than those of its records.
A voter already met that field before its first core said anything. A running one now also meets it before it acts on a call's answer, since a machine that goes back with its memory makes no start.
A certificate of a later epoch vetoes. One that ends the voter's own epoch exposes each restored voter that signed it, and one of any two has.
No message changes its form. A voter of the fifth release asks for no introduction, and a notary of that release gives none.

**Not chosen.** A notary could refuse a record whose key a handover has unlisted. A sound voter that restarts amid a planned change, before its own log has that handover, would then never get the answer that its start waits for.

**Tests.** `TestAReplacedNotaryStopsItsOwnVoterByTheirLinkAlone` in `internal/ops/operator` drops the side connections, and fails without the fix.
The tester's case gives no receipt now, nor does it with only one notary that has heard, or with two later epochs. No test covers the running voter's part, since the tests' copies of memory start a process.

**Cost.** A lock and a comparison for each call. A voter that is two epochs behind learns that sooner, and waits until it has caught up, as it did once its question was answered.

**What is left.** If only one of the two notaries has heard, of only one handover, and its voter did not sign that, the voter passes it on to the signer over their link, within the wait for witnesses.
Notaries that have heard nothing are inventory-28, which stays open.
