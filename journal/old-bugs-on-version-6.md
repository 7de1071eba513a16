# The old bugs' scripts on version 6

Model testers of e0dc65d7 left 88 scripts, each of which shows one bug on real processes. Merges had undone fixes unseen, so a model ran them all on the merged tree.
They are not in the project, and nothing here needs them: [bugs](bugs) has each bug and its test.

They ran three at a time on six shared cores, each in a network namespace of its own. None ran with its trigger left out, and no changed copy ran against e0dc65d7 to show that it still finds its bug.

## What they found

| script | at | what happened |
|---|---|---|
| public-96 | afd4f105 | Its set-up failed, since [a payment no longer waited for restarting voters](bugs/asset-read-gave-up.md). Fixed in 83c69d61 |
| world-report84 | 83c69d61 | [Its bug was back](bugs/world-report84.md): streams stayed with a cut-off learner behind a balancer. Fixed in f1ccbe76, with which it was right three times in three |
| payments-1 | afd4f105 | It said BUG, and the copy was wrong. The file was refused for lack of `--decimals`, and the copy demanded the refusal for references |

## Verdicts

| verdict | last run at | count | scripts |
|---|---|---|---|
| right | f1ccbe76 | 67 | answers-1, answers-2, copies-1, drills-1, drills-2, drills-3, drills-4, drills-7, drills-10, forks-1, forks-2, forks-3, forks-4, forks-5, forks-6, forks-7, forks-8, forks-9, forks-10, forks-11, forks-12, forks-13, forks-14, forks-15, forks-16, forks-17, guards-1, guards-2, guards-5, guards-6, history-1, history-2, inventory-5, inventory-30, inventory-45, inventory-47, liars-2, liars-4, liars-5, liars-6, liars-7, liars-8, payments-1, payments-2, payments-3, public-96, public-100, review-1, review-2, review-3, review-4, review-5, strain-1, tellers-1, tellers-2, tellers-3, tellers-4, tellers-5, tellers-6, tellers-7, tellers-9, tellers-10, world-1, world-2, world-3, world-report45, world-report84 |
| right | 83c69d61 | 19 | answers-3, drills-5, drills-6, drills-8, drills-9, history-3, history-4, liars-1, liars-3, review-6, strain-2, strain-3, strain-4, strain-5, tellers-8, world-report85, world-report86, world-report88, world-report94 |
| not set up | f1ccbe76 | 2 | guards-3, guards-4 |

All 88 were right once, at afd4f105 or later. A second pass began at f1ccbe76, and time ran out before its end.
In it, guards-3 and guards-4 ended on timeouts, when the load average of the 32-core host was over 200. They were not run again, so that cause is not proved. Both were right at 83c69d61.

These variants ran too:

| verdict | last run at | count | scripts |
|---|---|---|---|
| right | 83c69d61 | 37 | drills-1 (prune), drills-1 (restore), drills-2 (restore), drills-4 (from 8b2565ed), drills-4 (replace), drills-8 (from 8b2565ed), drills-9 (from 8b2565ed), drills-10 (from 8b2565ed), forks-4 (same-folder), forks-6 (rebooted), forks-8 (reset), forks-12 (both), guards-1 (ca), guards-2 (restart), guards-2 (term), history-1 (history), history-3 (from 8b2565ed), liars-1 (old), payments-2 (hand), public-96 (two), public-100 (inside), review-2 (prune), review-2 (was-full), review-3 (restart), tellers-1 (killed), tellers-1 (memo), tellers-4 (same-name), tellers-5 (cents), tellers-5 (limit), tellers-6 (inches), tellers-6 (mixed), tellers-8 (slow), world-1 (xfs), world-2 (hung), world-3 (xfs), world-report94 (listing), world-report94 (packs) |
| right | f1ccbe76 | 1 | liars-1 (quiet) |

Three scripts of other operators' reports:

| report | verdict | at | |
|---|---|---|---|
| 122, references that are guarded for a spreadsheet | right | f1ccbe76 | Each of 14 bills was paid once |
| 108, following 500 accounts from 20 ms away | right | f1ccbe76 | Its first run showed the payments after 0.1, 0.1 and 0.9 s |
| 117, commands of 1 MB on full links | **BUG, not fixed** | 83c69d61 | 2.6 of 12.5 MB/s were saved under 20 leaders, and each byte was sent 8.1 times. The longest small payment took 15.5 s. It needs speed work |

**These variants did not run:** tellers-2 (waive), history-2 (setting) and drills-7 (none), whose flags or steps are gone; forks-8 (stand-in), forks-10 (without) and drills-3 (mend), which are ways out of a bug that did not show;
and review-1 (never), review-2 (no-give-up) and world-2 (direct), which leave the trigger out.

## Changed steps

| scripts | change |
|---|---|
| All that load a cluster from a file | Each line has a reference, the file has its total, and no waiver is given |
| All that play a reboot | It removes only that node's marks. A notary now has one, which the old pattern took with its voter's |
| forks-1, guards-1 | `resume --notary` gets three minutes, and `--no-witnesses` at once |
| forks-1 to 4, guards-1, public-96, answers-2 | Payments at a log that may stand give `--minor-units`. Without it nothing is sent, so no fork could show |
| forks-5 | The payer has used her key before, and pays at the leader. Without the latter it cannot be set up on 8b2565ed either |
| forks-12 | An edit of `node.json` must change nothing, and must be warned of. `tally notary replace` then makes the change, before the restore |
| tellers-1, tellers-3, inventory-45 | The file with no references must be refused with nothing paid. The story then runs on the copy that `tally batch references` writes. `--again` must be refused |
| tellers-2, payments-1, payments-3, review-1 | The same refusal. The story then runs with the bill's reference both by hand and in the file. tellers-2's waivers must be refused |
| payments-1 | It also gives `--decimals 0`, and upgrades from 9981875a by way of 8b2565ed |
| tellers-4 | The batch is closed, and the mended file has a new name. Its new variant shows that the same name is refused |
| tellers-5 to 7, tellers-9, inventory-5, inventory-30, payments-2 | The file has references and its true total, so that it is refused for its own fault. inventory-5 also runs with no total |
| tellers-8 | A history that lacks the account's opening counts as proof of pruning |
| liars-1, liars-3 | `follow` now uses a stream, which the mock passed on honestly, so liars-1 passed with no lie told. The mock now lacks that call, and lies when polled. Two new variants of liars-1 lie on the stream: one repeats an old update, and one sends only certificates |
| drills-4 | It also kills the voter when the other is asked to change its notary, and says whether the command was still running. It was |
| drills-4, 8 to 10, history-3 | They also start from 8b2565ed |
| world-report85, world-report88 | They give `--also-named` and `encryption=AES256` |

## Seen, and left

- In a cluster with no learner, `tally resume --notary` waits its whole three minutes before it asks for `--no-witnesses`.
- A file of whole amounts from more than 32 accounts, with no references, is refused first for its asset and only then for its references.
