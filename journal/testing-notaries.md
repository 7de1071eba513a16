# Trying to fork a log with notaries

The tester was a model that had written none of this, so all labels here are model-labelled. It read the rules, and ran real processes for about half an hour,
on a host whose load was between 90 and 620. A memory snapshot is played by putting a voter's disk and marks back, or by pausing it while a copy runs. No hypervisor was used.
A power cut here kills the processes and voids their marks, and drops no writes.

## What it found

| finding | how it showed | what was done |
|---|---|---|
| **A fork.** Two notaries were cut off, replaced with `tally resume --notary`, and revoked. They came back, heard of that, and went on answering. Copies of the three voters from the outage then began a second history, with no operator. | A second history gave a receipt. | A notary that knows itself revoked answers nobody. One that never hears of it cannot be told from one whose outage has just ended, so [the third notary remembers the resume](notaries.md#three-gaps-that-were-left). |
| A voter that crashed between its new key and its first mark went on under the old key, with the new notary's record. Its old notary would still have agreed with a snapshot, and nothing vouched for the key. | By reading, and then by putting back the mark alone. | A start gives up a key that is bound to another record than the one that it asked. |
| Three `tally notary replace` at once stopped the log until a resume. Each saw the other two voting. | Both times that it was tried. | The log hands out a turn. |
| `tally notary replace b` just after the death of a's notary stopped the log. The guard counted a's syncs, which go on without a notary. | At the first try. | The count is of syncs that the notary has recorded too. `tally replace` and `status --wait` use the same count. |
| A wiped voter with no notary in its settings, as after any upgrade, was readmitted under a key with no notary. It took its notary up to 100 ms later. | Three times in three, with its notary dead. | It starts again as soon as its log lists a notary. |
| Two notaries' certificates had expired, and status said "No alarms". Their voters' connections were still open, and the next restart stopped the log. | At the first try. | Status raises `credential_unusable`. |
| After a power cut amid an upgrade, with two notaries installed, status did not ask for a resume. With one, a voter said that disks had gone back, and advised a successor. | Once each. | Both take into account that a voter has no notary. |

For the turn, a bit in the voters' status messages was weighed. It needs a rule for ties and a wait for fresh word, and the log's compare-and-swap has both.
A first version also took a turn for a notary that had only moved. No new epoch ends such a turn, so the next command would have waited 10 s.

## One lost notary and another voter's power cut

The checker's seed 3105969180 got stuck. Seat b's notary was switched off for good, and voter c lost power 0.2 s later. Voter c cannot be admitted without b,
and `tally notary replace` refuses without c. The manual had no step for that, so the checker's operator only repeated the command.

On real processes there are two ways out, and both keep the receipt: `tally resume --notary b=ADDRESS`, and `tally resume --without b` followed by the replacement.
The runbook gives the first, since it is one command and has all three disks examined. The checker takes it only after that refusal, with the old notary off,
and while another voter is unproven by the schedule's own fault. Its limits and timing are unchanged.
The alarm `voter_unproven` names the second way, and a plain `tally resume` the first. The refusal names `resume --notary` too, but speaks only of two lost notaries.

## What stays open

- A copy of a stopped voter that reaches its notary becomes the true disk. Copies of three paused voters ran for 15 s, and all three originals then counted as lost. That is the rule at work, and the manual now warns of it.
- A wiped voter whose settings name a replaced notary that still runs is readmitted under that one, and then again under the right one.

## What held

`TestNoAccidentLosesAReceipt` draws accidents under load, and at the end finds every receipt on every node. They are power cuts, also during a start, a swap or a notary's replacement;
restores, memory snapshots and wipes of one to three voters, with a false word; a restored region; restored, reset, paused and replaced notaries; swaps and moves.
Nine seeds with 330 accidents passed, two of them with a learner, and so did 30 power cuts in swaps. It found none of the above: those all came from reading.

These held in scripted runs:

- A reset notary beside another voter's loss, or beside a restored region. Both wait for a resume.
- An interrupted `resume --notary`, and a power cut with one notary gone for good.
- Two voters on empty mounts after a power cut, and then on their true disks, with no operator.
- One voter, and all three, restored from backups. Three voters that moved in a power cut.
- A voter that was pruned past while it and its notary were down.
- A successor with notaries, and a power cut of it.
- An upgrade from 9981875a with a step back, and a power cut with none, one and two of its notaries installed.
- Without notaries, the tests of memory snapshots, which still find out what they did.

Not tried: a snapshot of a running leader while its notary is down, which only the simulator can play.

## The fault tests that changed with notaries

| test | verdict |
|---|---|
| A voter goes back with its memory beside a peer that was away | As strict as is possible: only the voter that is down holds the entry. But the snapshot left out the mark of what the voter had served, so without notaries that mark sometimes halted it after the fork, and no receipt showed. Snapshots now take every mark, and a twin test demands the fork without notaries. |
| A false word while the witness is off | Stricter: the word is refused, and the receipt holds once the true disks are back. |
| The two tests of retired voters | The same faults and the same demand, with notaries. |
| A learner goes back with its memory | The old demand was impossible. The new test demands all that is promised. |
| `TestAPowerCutWaitsForTheOperatorAndLosesNothing` | **Was weaker**, since it repeated its command after any wrong outcome but success. It is as it was again, and passed 6 times in 6 at a load of over 500. The new tests that repeat a command now do so only after no answer. |
| The runbooks | **Were weaker**, since "Resume after a power cut" found nothing to resume. A new test runs it on a cluster without notaries. |
| The two upgrades, now from 9981875a | As strict, with more steps. |
| Three tests of the second release's processes, and that of the timer | Rightly deleted with what they tested. |
| The lab's scenarios and the checker | Read only. Their demands are the same, and a power cut gets no operator. A cluster without notaries gets less of them: one lab test, and one seed in seven. |
| The simulator's message under way at a snapshot | Stricter: the same schedule must still fork without notaries. |
| The simulator's two tails of one chain | Read only. It is excused only after a revert, which the old models lack, and each committed signature must now be of its own tail. |
| The simulator's machine whose notary forgot it | Read only, and right: a second loss beside that one is outside the model that demands progress. |
