# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. A file describes the code of its day,
so its paths and figures may be out of date. [The docs](../README.md#documentation) describe the present.

## Start here

These twelve decisions shape the rest. Read them in this order, after [the concepts](../docs/concepts.md).

| file | the decision |
|---|---|
| [no-second-history](no-second-history.md) | A voter that cannot prove its disk current does not vote, even if the log must then wait. |
| [notaries](notaries.md) | An outside record of each vote lets the log go on after a power cut, at the price of a local round trip. |
| [successor](successor.md) | After two voters are lost, a new cluster inherits the log. The old cluster is never forced on. |
| [failover](failover.md) | Another voter proposes within milliseconds, in place of an election. |
| [link-parity](link-parity.md) | Voters talk over UDP with parity, so a lost packet costs no round trip. |
| [admission](admission.md) | Under overload the queue forms in front of the log, where it can be bounded and shared. |
| [a-striped-feed](a-striped-feed.md) | Learners relay coded stripes, so no voter feeds hundreds and no single relay matters. |
| [believing-an-answer](believing-an-answer.md) | Every read is proved, agreed by two voters, or refused. |
| [one-rule-for-deletion](one-rule-for-deletion.md) | A single pure function decides every deletion. |
| [files-by-reference](files-by-reference.md) | A payment is known by its payer's reference, and Tally never guesses from its contents. |
| [the-switch](the-switch.md) | The rules of a running log change at one logged index. |
| [simulator](simulator.md) | Decisions are pure, so a seeded simulator drives the code that ships. |

[four-hundred-learners](four-hundred-learners.md) has the latest measurements at full size. The sections below list every file by subject.

## Agreement

| file | about | since then |
|---|---|---|
| [slow-steps](slow-steps.md) | Why a slow decision takes one trip a step, and not a round trip | |
| [cut-interval](cut-interval.md) | When the leader cuts, and how soon that follows a strained host | |
| [failover](failover.md) | Where a failover's milliseconds went | **In part replaced.** A takeover now takes [two trips](a-takeover-in-two-trips.md). |
| [shorter-faults](shorter-faults.md) | What still lengthened a failover, a stall and a swap | |
| [a-stalled-connection](a-stalled-connection.md) | Why one stalled connection does not move the lead | |
| [a-fault-that-moves](a-fault-that-moves.md) | Spare connections, against a fault that follows the leader | **In part replaced.** They are now the fallback from [UDP](link-parity.md). |
| [checksums](checksums.md) | Guarding a command against flipped bits | |
| [boots-and-keys](boots-and-keys.md) | Lanes' boots, keeping a key, and what counts as lost | |
| [the-lent-id-window](the-lent-id-window.md) | The ids that a voter borrows with a snapshot | |
| [cheaper-cuts](cheaper-cuts.md) | Making a cut cheaper, and what that did not gain | **In part replaced.** The interval is now [twice](cut-interval.md#following-the-strain-sooner) what a write loses, and not half. |
| [run-to-completion](run-to-completion.md) | The waits on a vote's way, with [a patch not taken](run-to-completion.no-head.patch) | |
| [a-votes-way-to-the-disk](a-votes-way-to-the-disk.md) | A vote's way to the disk | **In part left out** of [the merge](the-merge.md). |
| [a-voter-that-falters](a-voter-that-falters.md) | A voter that falters, with [a patch not taken](a-voter-that-falters.all-to-the-leader.patch) | |
| [three-trips-and-jitter](three-trips-and-jitter.md) | A takeover in three trips, and timeouts that follow jitter | **In part left out** of [the merge](the-merge.md). A takeover now takes [two trips](a-takeover-in-two-trips.md). |
| [a-takeover-in-two-trips](a-takeover-in-two-trips.md) | The followers' joint proposal, and what else a failover cost | **In part replaced.** Its certificate now takes [a third trip](signing-only-what-is-held.md). |
| [one-durable-step](one-durable-step.md) | Tickets and named batches, so that a receipt waits for one sync and one call to a notary | |
| [voting-before-applying](voting-before-applying.md) | A voter votes while its applying lags | |
| [a-spare-without-cores](a-spare-without-cores.md) | Refusing a spare that could not vote at the present rate, and whether a voter with a gap should lead | |
| [voting-over-a-gap](voting-over-a-gap.md) | A voter that is far behind votes at the log's end while it copies | **Taken out.** See [signing-only-what-is-held](signing-only-what-is-held.md). |
| [signing-only-what-is-held](signing-only-what-is-held.md) | Taking out the bridge and the vote for a joint proposal, and what opens the journals that have them | |
| [votes-before-clients](votes-before-clients.md) | What a starved voter spends its time on, and why its clients wait for an idle thread | |
| [every-call-takes-a-turn](every-call-takes-a-turn.md) | How small reads are charged, so that they cannot stop the log | |
| [what-still-slows-a-failover](what-still-slows-a-failover.md) | A failed leader's saved commands, withheld processors, and a lane that a starved peer paced | |
| [a-larger-id-window](a-larger-id-window.md) | A larger id window, and a quicker start | |
| [paced-time](paced-time.md) | Why entries are dated by running time, and not by two clocks | |

## Recovery and membership

| file | about | since then |
|---|---|---|
| [no-second-history](no-second-history.md) | Permits: why a power cut waits for an operator | **In part replaced.** With [notaries](notaries.md) it does not. |
| [notaries](notaries.md) | An outside record of each vote: its rules, its price, and the unattended start | **In part replaced.** Notaries are required, [hold a lease](a-notary-that-was-away.md), and [grant tickets](one-durable-step.md). |
| [running-a-notary](running-a-notary.md) | A notary's process: its files, how its voter finds it, and its credentials | |
| [a-notary-that-was-away](a-notary-that-was-away.md) | A notary's lease, and why notaries are required | **In part replaced.** New clusters [on loopback](fewer-modes.md) have them too. |
| [a-reboot-while-a-site-is-down](a-reboot-while-a-site-is-down.md) | Why two voters cannot go on after it, with [the patch that forks](a-reboot-while-a-site-is-down.two-assured.patch) | |
| [silence-is-no-witness](silence-is-no-witness.md) | Why a start on the notaries' word waits for a learner | |
| [two-kept-notaries](two-kept-notaries.md) | Why a resume replaces one notary at most, and what a false word can still do | |
| [catch-up-by-the-feed](catch-up-by-the-feed.md) | Why a lagging voter fetches certified blocks | |
| [a-laggards-source](a-laggards-source.md) | Which source it picks | |
| [retiring-and-moving](retiring-and-moving.md) | Refusing a retired voter, and changing an address | |
| [a-swap-without-a-gap](a-swap-without-a-gap.md) | Connecting to the newcomer first | |
| [successor](successor.md) | Going on after two voters are lost | |
| [proved-prefixes-and-holes](proved-prefixes-and-holes.md) | Founding on one history only, and around lost entries | |
| [a-returning-voter](a-returning-voter.md) | A returning voter | |
| [quick-sources](quick-sources.md) | Fetching from whichever source is free | |
| [a-shorter-restore](a-shorter-restore.md) | A shorter restore | **In part left out** of [the merge](the-merge.md). |

## Links

| file | about | since then |
|---|---|---|
| [link-parity](link-parity.md) | UDP with a sliding-window code | |
| [link-congestion](link-congestion.md) | Telling congestion from loss | |
| [congestion-control](congestion-control.md) | CUBIC, and BBR under loss, for what stays on TCP | |
| [gathered-tls-writes](gathered-tls-writes.md) | One system call for many TLS records | |
| [a-busy-links-goroutine](a-busy-links-goroutine.md) | A busy link's goroutine | |

## Clients and load

| file | about | since then |
|---|---|---|
| [client-hedging](client-hedging.md) | When a client leaves its voter | **In part replaced.** Copies for lateness, and the client's own window, gave way to [credit](admission.md). |
| [the-detour](the-detour.md) | Receipts from the follower while a voter is out | |
| [client-transport](client-transport.md) | Plain frames in place of HTTP/2 | |
| [client-sweeps](client-sweeps.md) | Reading many clients on one wake-up | |
| [admission](admission.md) | Where the queue forms under overload | **In part replaced.** The window is now [guarded by the rate](admission-by-rate.md). |
| [a-pause-is-no-overload](a-pause-is-no-overload.md) | Why a stalled voter refuses nothing | |
| [full-links-and-disks](full-links-and-disks.md) | Using what a full link or disk can carry | |
| [single-calls](single-calls.md) | The cost of one call over gRPC and JSON | |
| [sharing-a-node](sharing-a-node.md) | Budgets by name, so that no caller hurts the rest | |
| [admission-by-rate](admission-by-rate.md) | A window that is guarded by the log's rate, with [a patch not taken](admission-by-rate.probing.patch) | |
| [a-slow-spell-that-stays](a-slow-spell-that-stays.md) | A slow spell that stays | |
| [a-commands-way-in-and-out](a-commands-way-in-and-out.md) | A command's way from its client to the lane, and back | |
| [one-budget-for-copies](one-budget-for-copies.md) | What a client may send twice, and why a long message is no silence | |
| [a-crowd-comes-back](a-crowd-comes-back.md) | A crowd and a voter that returns, with [a warm heap not taken](a-crowd-comes-back.warm-heap.patch) | |
| [crowds](crowds.md) | Crowds that connect, and crowds that lack time | |
| [what-a-crowd-costs](what-a-crowd-costs.md) | What a crowd's command costs, and what limits the peak | |
| [member-clients](member-clients.md) | Clients for Java, Python and Node | |
| [members-learn-keys](members-learn-keys.md) | How those clients learn which node keys count | |
| [clients-catch-up](clients-catch-up.md) | Bringing the other clients level with Go's | |
| [one-stream-of-movements](one-stream-of-movements.md) | Why `Movements` is one stream, with a fallback | |

## The feed

| file | about | since then |
|---|---|---|
| [a-striped-feed](a-striped-feed.md) | Sealed Reed-Solomon stripes | |
| [weak-hosts](weak-hosts.md) | Why learners on weak hosts slowed all others, with [a patch that lost](weak-hosts.moves.patch) | |
| [room-for-a-backlog](room-for-a-backlog.md) | Relieving weak relays before they lag, and what limits a herd's catching up | |
| [a-herd-that-backs-off](a-herd-that-backs-off.md) | What 400 starved learners dial | |
| [congestion-in-the-feed](congestion-in-the-feed.md) | What collapsed on narrow and lossy links | |
| [pacing-the-feed](pacing-the-feed.md) | One paced rate for a relay's connections | |
| [feeding-old-learners](feeding-old-learners.md) | The top of the old tree, kept for upgrades | **Removed,** since nodes [serve only this cluster version and the last](fewer-modes.md). |
| [relay-trees](relay-trees.md) | One relay tree, or stripes | **Replaced** by [stripes](a-striped-feed.md). |
| [relay-repair](relay-repair.md) | How the tree noticed and repaired a fault | **Replaced** by [stripes](a-striped-feed.md). |
| [bridging-a-stall](bridging-a-stall.md) | A standby connection past a late parent | **Replaced** by [stripes](a-striped-feed.md). |
| [a-herd-on-one-machine](a-herd-on-one-machine.md) | Learners that read their host's load | **Replaced** by [a backlog down the stripes](a-striped-feed.md#a-herd). |
| [stuck-learners](stuck-learners.md) | Three learners of 400 that stopped for good | |

## Storage

| file | about | since then |
|---|---|---|
| [store-layout](store-layout.md) | One stream, and a tree of tiles | |
| [one-rule-for-deletion](one-rule-for-deletion.md) | One pure function decides every deletion, on the node that would lose the bytes | |
| [writing-segments](writing-segments.md) | How the log's files are written | **In part replaced.** The zeros ahead of the log went, and [came back](a-votes-way-to-the-disk.md#zeros-ahead-again) for fast disks. |
| [tricks-in-the-store](tricks-in-the-store.md) | Which tricks of the store and the state earn their place | |
| [a-shared-disk](a-shared-disk.md) | Learners on the voters' disk, and the page cache | **In part replaced.** Turns and rests are gone. |
| [nothing-is-deleted](nothing-is-deleted.md) | Read errors, and setting damage aside | |
| [retention-and-latency](retention-and-latency.md) | What pruning costs the commands | |
| [archive-layout](archive-layout.md) | Packs, heads and seals | |
| [trusting-the-archive](trusting-the-archive.md) | Its label, and who checks it | |
| [answers-of-s3](answers-of-s3.md) | Which answers of a server or proxy count | |
| [voters-keep-roots](voters-keep-roots.md) | Why a lost pack hides no other | **In part replaced.** Every node that prunes keeps them, and [so does the archive](hashes-apart-from-packs.md). |
| [hashes-apart-from-packs](hashes-apart-from-packs.md) | Where the archive keeps the roots of its packs | |
| [what-a-voter-holds](what-a-voter-holds.md) | One answer to whether a voter could carry the log, for every command that lets another go | |
| [copies-that-tally-cannot-see](copies-that-tally-cannot-see.md) | Three arguments that a loss in the archive has no fix, and what stood of each | |
| [an-end-from-outside](an-end-from-outside.md) | When an audit may say "sound" | |
| [snapshots](snapshots.md) | When to take one, and when to take a peer's | |

## State and proofs

| file | about | since then |
|---|---|---|
| [state-hash](state-hash.md) | Freezing and hashing a large state | **In part replaced.** A machine with provable tables is hashed as in [provable-state](provable-state.md). |
| [provable-state](provable-state.md) | Proving one row, one line and one time | |
| [the-switch](the-switch.md) | Changing the rules of a running log | |
| [the-birth-mark](the-birth-mark.md) | Naming the rules that a cluster began under | |
| [wrong-states](wrong-states.md) | Faults of a state machine, and reads that only look fresh | |
| [verifier-review](verifier-review.md) | What reading the verifier line by line found | |
| [audit-speed](audit-speed.md) | Keeping all but the replay off its core | |
| [believing-an-answer](believing-an-answer.md) | One rule for every read: a proof, two voters, or a refusal | |
| [a-national-ledger](a-national-ledger.md) | A national ledger | |
| [branches](branches.md) | A branch follows one hash chain of its owner's lines | |
| [a-branch-and-its-disk](a-branch-and-its-disk.md) | No answer of a branch rests on its disk's word | |

## The ledger

| file | about | since then |
|---|---|---|
| [ledger-index](ledger-index.md) | Finding an account among millions | |
| [references](references.md) | Booking a payment once, within a bound | **In part replaced.** Old ones are [on disk](references-on-disk.md), and [a retry names its refusal](a-retry-names-its-refusal.md). |
| [confirmed-results](confirmed-results.md) | Proving the last second's results and rows, and confirming a receipt's result | |
| [testing-answers](testing-answers.md) | Trying to be given a wrong answer, and whether the changed fault tests are as strict | |
| [named-batches](named-batches.md) | Paying a file once under its name, noting payments by hand, and holds that have names | **In part replaced.** Files go [by their references](files-by-reference.md), with no waivers, and a close is final. |
| [bulk-sender](bulk-sender.md) | A sender that keeps nothing, its model clerk, and reading files as people save them | **In part replaced.** The sender [searches no history, and checks a total](files-by-reference.md). |
| [lines-in-order](lines-in-order.md) | Keeping a file's lines in order while the lead moves | |
| [proved-statements](proved-statements.md) | A statement as a chain of proved lines | |
| [bulk-files-in-the-ledger](bulk-files-in-the-ledger.md) | A file's progress, kept by the ledger | **Replaced** by [named-batches](named-batches.md). |
| [bulk-files](bulk-files.md) | Why contents may refuse a line, and never skip one | **Replaced** by [named-batches](named-batches.md). |
| [bulk-submit](bulk-submit.md) | A file's progress, kept as ids | **Replaced** by [named-batches](named-batches.md). |
| [references-on-disk](references-on-disk.md) | Old references on the voters' disks | **In part replaced.** Runs are [kept for good](references-that-last.md). |
| [audit-queries](audit-queries.md) | Postings, lists of accounts, and an export to PostgreSQL | |
| [files-by-reference](files-by-reference.md) | Paying a file by its references, and checking it by its total | **In part replaced.** [No check gives up](a-check-runs-to-its-end.md), and [nothing is waived unasked](a-file-and-its-correction.md). |
| [a-check-runs-to-its-end](a-check-runs-to-its-end.md) | Reading a file with no bound at which a check gives up, and what that refuses | |
| [a-file-and-its-correction](a-file-and-its-correction.md) | Tying a file to the batches that it may correct, and to payments with no reference | |
| [a-retry-names-its-refusal](a-retry-names-its-refusal.md) | Ending the earlier tries of a refused reference, with no clock | |
| [assets-and-owners](assets-and-owners.md) | An asset's decimal places, and how the ledger knows an owner | |
| [running-time](running-time.md) | Why no leap of the log's time is charged to a hold | |
| [wrong-payments-that-remain](wrong-payments-that-remain.md) | The wrong payments that the ledger cannot stop, and the fixes that were considered | |
| [converting-at-the-upgrade](converting-at-the-upgrade.md) | Converting old references and holds once | |
| [references-that-last](references-that-last.md) | Keeping every reference at full rate, with only filters in memory, and [the patch that measured it](references-that-last.measure.patch) | **In part replaced.** [Two voters make each search](two-voters-make-each-search.md). |
| [two-voters-make-each-search](two-voters-make-each-search.md) | Signing no search on one voter's word, without stopping other commands | |
| [approvals](approvals.md) | Why a command waits as a hash, and each way around the rule | |
| [settlement-cycles](settlement-cycles.md) | Netting a range of the log, proving it, and settling it once | |
| [iso-20022](iso-20022.md) | Paying a pain.001 as lines of a batch, reading XML on many cores, and camt.053 | |

## Operating

| file | about | since then |
|---|---|---|
| [operators-tools](operators-tools.md) | Folders, status, replace and restore | **In part replaced.** `tally vouch` gave way to [permits](no-second-history.md), and reports up the tree to the roster. |
| [credentials-and-rotation](credentials-and-rotation.md) | Files that reload in place | **In part replaced.** [Enrolment](enrolment.md) spares the copying. |
| [enrolment](enrolment.md) | Tokens, and trust that only moves forwards | |
| [status-page](status-page.md) | Who serves it | |
| [defaults-reviewed](defaults-reviewed.md) | Defaults that a review found unsafe | |
| [surroundings](surroundings.md) | Balancers, supervisors and accidents of hosts | **In part left out** of [the merge](the-merge.md). |
| [homes-for-pages-and-code](homes-for-pages-and-code.md) | Why the manual shrank by sorting and not by rewriting, and what left the largest types | |
| [fewer-modes](fewer-modes.md) | One way to start, two cluster versions, and the flags of `tally resume`, with [a patch that failed](fewer-modes-always-rest.patch) | |
| [stages](stages.md) | Timing a command by stage | |

## Speed and size

| file | about | since then |
|---|---|---|
| [where-the-time-goes](where-the-time-goes.md) | The main job with 400 learners, beside its limits: who waited, and for what | |
| [forty-learners](forty-learners.md) | Forty learners, tickets, and UDP against TCP on separate machines | |
| [four-hundred-learners](four-hundred-learners.md) | The main job with 400 learners of two cores, a second time | |
| [baseline](baseline.md) | The first commit that did the main job | |
| [throughput](throughput.md) | What limits the rate, and where a voter's CPU goes | |
| [cost-of-an-entry](cost-of-an-entry.md) | The serial work for one entry | **In part replaced.** Our own tables for Ed25519 went, and [came back](what-a-voter-costs.md) for nodes only. |
| [hand-offs](hand-offs.md) | Fewer changes of thread in a voter | **In part replaced.** A plain lock and Go's timer are back. |
| [two-hashes-at-a-time](two-hashes-at-a-time.md) | SHA-256 in pairs | **Replaced** by the standard library again, and then by [sixteen at a time](sixteen-hashes-at-a-time.md). |
| [second-round-of-speed](second-round-of-speed.md) | Which gains held up in alternating runs | |
| [where-the-milliseconds-go](where-the-milliseconds-go.md) | One command's stages on real packets, and the gains that were taken back | |
| [what-a-learner-costs](what-a-learner-costs.md) | A learner's CPU, and the goroutine that applies | |
| [a-cheaper-learner](a-cheaper-learner.md) | A learner's roofline and profile, and reading one's own write sooner | |
| [what-an-entry-costs](what-an-entry-costs.md) | A whole profile of a learner, signing rows where blocks end, and what limits the peak, with [two](what-an-entry-costs.sprigs.patch) [patches](what-an-entry-costs.short-messages.patch) that lost | |
| [what-a-voter-costs](what-a-voter-costs.md) | A voter's profile at 40,000 commands/s, with [the options that lost](what-a-voter-costs.lost.patch) | **In part replaced.** Results are now [endorsed on demand](a-calm-voters-tail.md). |
| [a-calm-voters-tail](a-calm-voters-tail.md) | Where `steady`'s tail comes from, and endorsing results on demand, with [the options that lost](a-calm-voters-tail.lost.patch) | |
| [kestrel-on-poor-links](kestrel-on-poor-links.md) | 8, 43 and 400 learners on VMs as they came, beside the last release | |
| [striped-feed-on-vms](striped-feed-on-vms.md) | Up to 326 learners, with stripes and UDP links | |
| [pool-runs](pool-runs.md) | Up to 1,000 machines, with the relay tree; the reports are in [pool/](pool) | |
| [peer-settings](peer-settings.md) | How the other systems were set up | |
| [redesign](redesign.md) | Folders, lines and constants before and after, and what each deletion cost | |
| [after-the-certificate](after-the-certificate.md) | What a node does after the certificate | |
| [the-applying-goroutine](the-applying-goroutine.md) | The applying goroutine | |
| [sixteen-hashes-at-a-time](sixteen-hashes-at-a-time.md) | Sixteen hashes at a time | |
| [main-job-on-machines](main-job-on-machines.md) | The main job on separate machines | |
| [ready-for-400](ready-for-400.md) | The events of `kestrel`, and 400 learners | |
| [the-worst-seconds](the-worst-seconds.md) | The worst seconds of `kestrel` | |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | Figures of earlier builds, with [the trials of their comparison](comparison) | |

## Testing

| file | about | since then |
|---|---|---|
| [simulator](simulator.md) | Driving the real core, a million seeds over | |
| [final-figures](final-figures.md) | Every run behind the performance page | |
| [a-million-seeds](a-million-seeds.md) | The 53 seeds that failed, how each cause was proved, and the fixes | |
| [lab-network](lab-network.md) | Delaying streams | |
| [packet-lab](packet-lab.md) | Losing real packets | |
| [a-fair-lab](a-fair-lab.md) | Comparing like with like, and judging a run in part, with [a patch for far clients](a-fair-lab.far-clients.patch) | |
| [lab-power-cuts](lab-power-cuts.md) | Cutting the power to a real process | |
| [judging-a-run](judging-a-run.md) | Checking every answer of a long run | |
| [overlapping-faults](overlapping-faults.md) | What those scenarios found | |
| [independent-check](independent-check.md) | The checker that shares no code with the product, and its first bugs | |
| [outside-check](outside-check.md) | That checker, extended to packets, permits and the ledger's second rules | |
| [testing-nodes](testing-nodes.md) | A model tries to break the nodes under rules 6 | |
| [old-bugs-on-version-6](old-bugs-on-version-6.md) | The old bugs' scripts on version 6 | |
| [testing-payments](testing-payments.md) | Trying to be paid twice, and the ways that worked | **In part replaced.** Files go [by their references](files-by-reference.md). |
| [testing-files](testing-files.md) | Trying to make a file pay twice or wrongly, under version 6 | |
| [testing-batches-under-faults](testing-batches-under-faults.md) | Two checkers kill, edit and double files while nodes fail | **In part replaced.** Files go [by their references](files-by-reference.md). |
| [testing-deletion](testing-deletion.md) | Trying to lose a last copy, and whether the changed tests of deletion and successors are as strict | |
| [changed-fault-tests](changed-fault-tests.md) | Each fault test that changed, and whether it is as strict | |
| [last-round-checks](last-round-checks.md) | What the checker and the lab had missed, and what they showed of the fixed code | |
| [a-suite-that-passes-first-time](a-suite-that-passes-first-time.md) | Why tests failed now and then | |
| [failures-under-load](failures-under-load.md) | Four tests that failed once on a starved host, and a revoked learner that came back | |
| [simulated-clusters](simulated-clusters.md) | Running whole clusters under `testing/synctest`, and which tests cannot | |
| [steadier-tests](steadier-tests.md) | Tests that failed now and then, and what replaced them | |
| [checks-side-by-side](checks-side-by-side.md) | How the checks were made to fit in a quarter of an hour | |
| [testing-notaries](testing-notaries.md) | Accidents on real processes with notaries, what they broke, and the fault tests that changed | |
| [checking-the-promises](checking-the-promises.md) | Checking the promises from outside, under rules 4 | |
| [promises-at-bb36b006](promises-at-bb36b006.md) | The promises at bb36b006 | |
| [testing-branches](testing-branches.md) | Testing branches, `tally follow` and joint proofs | |
| [testing-the-voting-path](testing-the-voting-path.md) | Testing the voting path | |
| [testing-references](testing-references.md) | Trying to book an old reference twice | |
| [testing-spares-and-faltering](testing-spares-and-faltering.md) | Testing spares, faltering voters and witnesses | **In part left out** of [the merge](the-merge.md). |
| [testing-the-fetch](testing-the-fetch.md) | Testing a voter's fetch from several sources | |
| [testing-keys](testing-keys.md) | Testing the list of keys | |
| [testing-the-upgrade](testing-the-upgrade.md) | Testing the upgrade | |
| [testing-the-upgrade-to-version-6](testing-the-upgrade-to-version-6.md) | Upgrading by the changelog, with mixed builds, kills and holes | |
| [testing-clients](testing-clients.md) | Testing the clients for Java, Python and Node | |
| [testing-audit-queries](testing-audit-queries.md) | Testing postings, lists of accounts and the export | |
| [testing-members](testing-members.md) | Branches, followers, the export and the other clients under faults, upgrades and rotations | |
| [testing-approvals-and-cycles](testing-approvals-and-cycles.md) | Trying approvals, cycles and old clusters' upgrades, and whether their changed tests are as strict | |
| [testing-the-manual](testing-the-manual.md) | Following the manual as a newcomer | |
| [testing-the-faster-path](testing-the-faster-path.md) | Trying to break tickets, named batches, the takeover in two trips and the learners' cheaper path | |
| [newcomers](newcomers.md) | Two models each read the concepts, follow the runbooks, and find five changes by the code's map | |
| [testing-the-surroundings](testing-the-surroundings.md) | Trying to break the surroundings | **In part left out** of [the merge](the-merge.md). |
| [testing-gaps-runs-and-iso-files](testing-gaps-runs-and-iso-files.md) | Trying to break a voter with a gap, runs that last, and ISO 20022 files | |
| [a-later-certificate](a-later-certificate.md) | When the checker lets a learner give a later certificate | |
| [upgrading-in-the-checker](upgrading-in-the-checker.md) | Upgrading from the last release only, with every fault | |
| [soak-of-version-6](soak-of-version-6.md) | 400,000 seeds, the checker and the upgrade on version 6 | |
| [fault-tests-of-version-6](fault-tests-of-version-6.md) | Each fault test that version 6 changed, and whether it is as strict | |

## Bugs, and checks of the promises

[bugs/](bugs) has one file for each fault that was found in 9bca2f6 or later, and then worked on. [testers](testers.md) says who looked for them, and which fixes nobody has tried to break.
[promises-at-9bca2f6](promises-at-9bca2f6.md) has a verdict for each promise before those fixes, and [promises-at-d73e908](promises-at-d73e908.md), [promises-at-0f6caca](promises-at-0f6caca.md), [promises-at-b15561f](promises-at-b15561f.md) and [promises-at-842c718](promises-at-842c718.md) after some of them.

[second-bug-round](second-bug-round.md) says who tested e0dc65d7 and its fixes, and what they found. [promises-at-e0dc65d7](promises-at-e0dc65d7.md) has a verdict for each promise before those fixes, and [promises-at-48a8dd1d](promises-at-48a8dd1d.md) after the first of them. [promises-at-40ff5f44](promises-at-40ff5f44.md) came next, and [promises-at-f7ba299d](promises-at-f7ba299d.md), on version 6, followed. [listed-keys](listed-keys.md) says why the log lists every key. [limits](limits.md) argues each limit, and [loosened-tests](loosened-tests.md) and [review-of-changed-tests](review-of-changed-tests.md) say which tests are milder than they were.
[promises-at-02f908de](promises-at-02f908de.md), [testing-clients-at-02f908de](testing-clients-at-02f908de.md) and [testing-operators-at-02f908de](testing-operators-at-02f908de.md) are three outside tests of the seventh release. [what-signing-less-cost](what-signing-less-cost.md) has the price of two of its cures.
Other models then tried to break the fixes: [testing-gaps](testing-gaps.md), [testing-recovery](testing-recovery.md), [testing-holdings](testing-holdings.md), [testing-searches](testing-searches.md), [testing-payment-files](testing-payment-files.md), [testing-ledger-version-7](testing-ledger-version-7.md) and [testing-reads-and-clients](testing-reads-and-clients.md).
[set-aside](set-aside.md) and [the-merge](the-merge.md) tell of features and speed work that were taken out and brought back, and [ci-that-fails-only-for-a-bug](ci-that-fails-only-for-a-bug.md) lists every full run of CI since.
