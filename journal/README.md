# The journal

One file for each key decision: the problem, the options with their numbers, the choice, and the wrong guesses. A file describes the code of its day,
so its paths and figures may be out of date. [The manual](../docs/README.md) describes the present.

## The key decisions

Read these first. The sections below list every file by subject.

| question | where it was decided |
|---|---|
| How does the log go on within milliseconds when its leader fails? | [failover](failover.md), [three-trips-and-jitter](three-trips-and-jitter.md) |
| Why can no restored disk fork the log? | [no-second-history](no-second-history.md), [notaries](notaries.md) |
| Why is a new cluster founded when two voters are lost? | [successor](successor.md) |
| Why do voters talk over UDP? | [link-parity](link-parity.md) |
| How do hundreds of learners get the log without slowing the voters? | [a-striped-feed](a-striped-feed.md) |
| Where do commands wait under overload? | [admission-by-rate](admission-by-rate.md) |
| When may a client believe an answer? | [provable-state](provable-state.md), [confirmed-results](confirmed-results.md), [believing-an-answer](believing-an-answer.md) |
| How is a payment, or a file, booked only once? | [references](references.md), [named-batches](named-batches.md) |
| How is the log stored, and when may entries be deleted? | [store-layout](store-layout.md), [one-rule-for-deletion](one-rule-for-deletion.md) |
| How does a running cluster change its version? | [the-switch](the-switch.md) |
| Which credentials count? | [listed-keys](listed-keys.md) |
| What limits latency and rate? | [where-the-milliseconds-go](where-the-milliseconds-go.md), [what-a-crowd-costs](what-a-crowd-costs.md) |
| How are the promises checked? | [simulator](simulator.md), [independent-check](independent-check.md) |

## Agreement

| file | about | since then |
|---|---|---|
| [slow-steps](slow-steps.md) | Why a slow decision takes one trip a step, and not a round trip | |
| [cut-interval](cut-interval.md) | When the leader cuts | |
| [failover](failover.md) | Where a failover's milliseconds went | |
| [shorter-faults](shorter-faults.md) | What still lengthened a failover, a stall and a swap | |
| [three-trips-and-jitter](three-trips-and-jitter.md) | Signing a hedge at once, who leads next, and timeouts on busy hosts | |
| [a-voter-that-falters](a-voter-that-falters.md) | Working round a voter whose host starves it, with [a design that lost](a-voter-that-falters.all-to-the-leader.patch) | |
| [a-stalled-connection](a-stalled-connection.md) | Why one stalled connection does not move the lead | |
| [a-fault-that-moves](a-fault-that-moves.md) | Spare connections, against a fault that follows the leader | **In part replaced.** They are now the fallback from [UDP](link-parity.md). |
| [checksums](checksums.md) | Guarding a command against flipped bits | |
| [boots-and-keys](boots-and-keys.md) | Lanes' boots, keeping a key, and what counts as lost | |
| [the-lent-id-window](the-lent-id-window.md) | The ids that a voter borrows with a snapshot | |

## Recovery and membership

| file | about | since then |
|---|---|---|
| [no-second-history](no-second-history.md) | Permits: why a power cut waits for an operator | **In part replaced.** With [notaries](notaries.md) it does not. |
| [notaries](notaries.md) | An outside record of each vote: its rules, its price, and the unattended start | |
| [running-a-notary](running-a-notary.md) | A notary's process: its files, how its voter finds it, and its credentials | |
| [catch-up-by-the-feed](catch-up-by-the-feed.md) | Why a lagging voter fetches certified blocks | |
| [a-laggards-source](a-laggards-source.md) | Which source it picks | |
| [a-returning-voter](a-returning-voter.md) | Keeping its catch-up off the bare quorum | |
| [quick-sources](quick-sources.md) | Fetching from whichever source is free, and what starved learners waste | |
| [retiring-and-moving](retiring-and-moving.md) | Refusing a retired voter, and changing an address | |
| [a-swap-without-a-gap](a-swap-without-a-gap.md) | Connecting to the newcomer first | |
| [successor](successor.md) | Going on after two voters are lost | |
| [proved-prefixes-and-holes](proved-prefixes-and-holes.md) | Founding on one history only, and around lost entries | |

## Links

| file | about | since then |
|---|---|---|
| [a-busy-links-goroutine](a-busy-links-goroutine.md) | Why a voter fell out of a flood | |
| [link-parity](link-parity.md) | UDP with a sliding-window code | |
| [link-congestion](link-congestion.md) | Telling congestion from loss | |
| [congestion-control](congestion-control.md) | CUBIC, and BBR under loss, for what stays on TCP | |
| [gathered-tls-writes](gathered-tls-writes.md) | One system call for many TLS records | |

## Clients and load

| file | about | since then |
|---|---|---|
| [member-clients](member-clients.md) | The clients for Java, Python and Node, and their one suite | |
| [testing-clients](testing-clients.md) | Those clients under faults, resends under one id, and what their lane of CI needs | |
| [client-hedging](client-hedging.md) | When a client leaves its voter | **In part replaced.** Copies for lateness, and the client's own window, gave way to [credit](admission.md). |
| [the-detour](the-detour.md) | Receipts from the follower while a voter is out | |
| [client-transport](client-transport.md) | Plain frames in place of HTTP/2 | |
| [client-sweeps](client-sweeps.md) | Reading many clients on one wake-up | |
| [a-commands-way-in-and-out](a-commands-way-in-and-out.md) | Joint proofs, shared sweeps, and a lab for 5,000 clients | |
| [admission](admission.md) | Where the queue forms under overload | **In part replaced.** Its window gave way to [one guarded by the rate](admission-by-rate.md). |
| [a-pause-is-no-overload](a-pause-is-no-overload.md) | Why a stalled voter refuses nothing | |
| [admission-by-rate](admission-by-rate.md) | When the admission window closes, and how far, with [a design that lost](admission-by-rate.probing.patch) | |
| [what-a-crowd-costs](what-a-crowd-costs.md) | The roofline of 5,000 clients, and what limits the peak rate | |
| [crowds](crowds.md) | How thousands of clients connect, and what they add to a fault | |
| [stages](stages.md) | How a voter says where its commands' time goes | |
| [full-links-and-disks](full-links-and-disks.md) | Using what a full link or disk can carry | |
| [single-calls](single-calls.md) | The cost of one call over gRPC and JSON | |
| [sharing-a-node](sharing-a-node.md) | Budgets by name, so that no caller hurts the rest | |

## The feed

| file | about | since then |
|---|---|---|
| [a-striped-feed](a-striped-feed.md) | Sealed Reed-Solomon stripes | |
| [congestion-in-the-feed](congestion-in-the-feed.md) | What collapsed on narrow and lossy links | |
| [pacing-the-feed](pacing-the-feed.md) | One paced rate for a relay's connections | |
| [feeding-old-learners](feeding-old-learners.md) | The top of the old tree, kept for upgrades | **Removed.** An upgrade no longer starts from a release with that tree. |
| [relay-trees](relay-trees.md) | One relay tree, or stripes | **Replaced** by [stripes](a-striped-feed.md). |
| [relay-repair](relay-repair.md) | How the tree noticed and repaired a fault | **Replaced** by [stripes](a-striped-feed.md). |
| [bridging-a-stall](bridging-a-stall.md) | A standby connection past a late parent | **Replaced** by [stripes](a-striped-feed.md). |
| [a-herd-on-one-machine](a-herd-on-one-machine.md) | Learners that read their host's load | **Replaced** by [a backlog down the stripes](a-striped-feed.md#a-herd). |

## Storage

| file | about | since then |
|---|---|---|
| [store-layout](store-layout.md) | One stream, and a tree of tiles | |
| [one-rule-for-deletion](one-rule-for-deletion.md) | One pure function decides every deletion, on the node that would lose the bytes | |
| [surroundings](surroundings.md) | Orderly stops, readers behind a balancer, probes, and clocks that are far out | |
| [writing-segments](writing-segments.md) | How the log's files are written | **In part replaced.** The zeros ahead of the log went, and came back for fast disks. |
| [a-votes-way-to-the-disk](a-votes-way-to-the-disk.md) | Overlapping calls of the notary, zeros ahead, and who copies a batch | |
| [a-larger-id-window](a-larger-id-window.md) | 84 million ids, and a restored voter's start | |
| [a-shorter-restore](a-shorter-restore.md) | Copying a backup while it is checked, and hashing one as it is written | |
| [tricks-in-the-store](tricks-in-the-store.md) | Which tricks of the store and the state earn their place | |
| [a-shared-disk](a-shared-disk.md) | Learners on the voters' disk, and the page cache | **In part replaced.** Turns and rests are gone. |
| [nothing-is-deleted](nothing-is-deleted.md) | Read errors, and setting damage aside | |
| [retention-and-latency](retention-and-latency.md) | What pruning costs the commands | |
| [archive-layout](archive-layout.md) | Packs, heads and seals | |
| [trusting-the-archive](trusting-the-archive.md) | Its label, and who checks it | |
| [answers-of-s3](answers-of-s3.md) | Which answers of a server or proxy count | |
| [voters-keep-roots](voters-keep-roots.md) | Why a lost pack hides no other | |
| [an-end-from-outside](an-end-from-outside.md) | When an audit may say "sound" | |
| [snapshots](snapshots.md) | When to take one, and when to take a peer's | |

## State and proofs

| file | about | since then |
|---|---|---|
| [state-hash](state-hash.md) | Freezing and hashing a large state | **In part replaced.** A machine with provable tables is hashed as in [provable-state](provable-state.md). |
| [provable-state](provable-state.md) | Proving one row, one line and one time | |
| [the-switch](the-switch.md) | Changing the rules of a running log | |
| [wrong-states](wrong-states.md) | Faults of a state machine, and reads that only look fresh | |
| [verifier-review](verifier-review.md) | What reading the verifier line by line found | |
| [audit-speed](audit-speed.md) | Keeping all but the replay off its core | |
| [believing-an-answer](believing-an-answer.md) | One rule for every read: a proof, two voters, or a refusal | |

## The ledger

| file | about | since then |
|---|---|---|
| [a-national-ledger](a-national-ledger.md) | Deltas, saved hashes and scattered numbers, for hundreds of millions of accounts | |
| [ledger-index](ledger-index.md) | Finding an account among millions | |
| [references](references.md) | Booking a payment once, within a bound | |
| [references-on-disk](references-on-disk.md) | Remembering billions of them, with no disk read in applying | |
| [confirmed-results](confirmed-results.md) | Proving the last second's results and rows, and confirming a receipt's result | Rows are now [hashed another way](after-the-certificate.md). |
| [named-batches](named-batches.md) | Paying a file once under its name, noting payments by hand, and holds that have names | |
| [bulk-sender](bulk-sender.md) | A sender that keeps nothing, its model clerk, and reading files as people save them | |
| [lines-in-order](lines-in-order.md) | Keeping a file's lines in order while the lead moves | |
| [branches](branches.md) | One owner's copy of its accounts, and the stream that proves it whole | |
| [a-branch-and-its-disk](a-branch-and-its-disk.md) | A store in which no answer rests on the disk's word | |
| [audit-queries](audit-queries.md) | Postings, lists of accounts, and the export to PostgreSQL | |
| [proved-statements](proved-statements.md) | A statement as a chain of proved lines | |
| [bulk-files-in-the-ledger](bulk-files-in-the-ledger.md) | A file's progress, kept by the ledger | **Replaced** by [named-batches](named-batches.md). |
| [bulk-files](bulk-files.md) | Why contents may refuse a line, and never skip one | **Replaced** by [named-batches](named-batches.md). |
| [bulk-submit](bulk-submit.md) | A file's progress, kept as ids | **Replaced** by [named-batches](named-batches.md). |

## Operating

| file | about | since then |
|---|---|---|
| [operators-tools](operators-tools.md) | Folders, status, replace and restore | **In part replaced.** `tally vouch` gave way to [permits](no-second-history.md), and reports up the tree to the roster. |
| [credentials-and-rotation](credentials-and-rotation.md) | Files that reload in place | **In part replaced.** [Enrolment](enrolment.md) spares the copying. |
| [enrolment](enrolment.md) | Tokens, and trust that only moves forwards | **In part replaced** by [listed-keys](listed-keys.md). |
| [listed-keys](listed-keys.md) | A key counts while the log lists it; renewals, owners' credentials and signed reports | |
| [status-page](status-page.md) | Who serves it | |
| [defaults-reviewed](defaults-reviewed.md) | Defaults that a review found unsafe | |

## Speed and size

| file | about | since then |
|---|---|---|
| [throughput](throughput.md) | What limits the rate, and where a voter's CPU goes | |
| [cost-of-an-entry](cost-of-an-entry.md) | The serial work for one entry | **In part replaced.** Our own tables for Ed25519 are gone. |
| [the-applying-goroutine](the-applying-goroutine.md) | Where its time goes under version 4 of the ledger, and what was moved off it | |
| [hand-offs](hand-offs.md) | Fewer changes of thread in a voter | **In part replaced.** See [run-to-completion](run-to-completion.md). |
| [run-to-completion](run-to-completion.md) | The waits on a vote's way, and why those for the disk mattered more than those for threads, with [a design that lost](run-to-completion.no-head.patch) | |
| [two-hashes-at-a-time](two-hashes-at-a-time.md) | SHA-256 in pairs | **Replaced** by [sixteen at a time](sixteen-hashes-at-a-time.md). |
| [sixteen-hashes-at-a-time](sixteen-hashes-at-a-time.md) | SHA-256 in the lanes of AVX-512, outside the verifier | |
| [after-the-certificate](after-the-certificate.md) | What attestations cost receipts and reads, and the stages beside the applying | |
| [where-the-milliseconds-go](where-the-milliseconds-go.md) | One command's stages on real packets, and the gains that were taken back | |
| [cheaper-cuts](cheaper-cuts.md) | Fewer packets and hand-offs for each cut, cuts that follow strain, and how little they gained | |
| [what-a-learner-costs](what-a-learner-costs.md) | A learner's CPU, and the goroutine that applies | |
| [ready-for-400](ready-for-400.md) | A spare that stands ready, what grows with the learners, and a quicker backup and catch-up | |
| [stuck-learners](stuck-learners.md) | A full window that stopped three slow learners, and machines that wrote no record | |
| [the-worst-seconds](the-worst-seconds.md) | What bounds a catch-up, reading a log past the cache, and sparing the weaker host of a bare quorum | |
| [a-slow-spell-that-stays](a-slow-spell-that-stays.md) | Why 400 learners had a long tail, and how admission and links recover from a slow spell | |
| [redesign](redesign.md) | Folders, lines and constants before and after, and what each deletion cost | |

## Measurements

| file | about | since then |
|---|---|---|
| [baseline](baseline.md) | The first commit that did the main job | |
| [second-round-of-speed](second-round-of-speed.md) | Which gains held up in alternating runs | |
| [kestrel-on-poor-links](kestrel-on-poor-links.md) | 8, 43 and 400 learners on VMs as they came, beside the last release | |
| [main-job-on-machines](main-job-on-machines.md) | Where a receipt's time goes on real disks and links, and what swaps, herds and restores cost there | |
| [striped-feed-on-vms](striped-feed-on-vms.md) | Up to 326 learners, with stripes and UDP links | |
| [pool-runs](pool-runs.md) | Up to 1,000 machines, with the relay tree; the reports are in [pool/](pool) | |
| [peer-settings](peer-settings.md) | How the other systems were set up | |
| [final-figures](final-figures.md) | Every run behind the performance page | |

## Attempts to break it

[bugs/](bugs) has one file for each fault that was found in 9bca2f6 or in its fixes, and then mended. [testers](testers.md) says who looked for them, and which fixes nobody has tried to break.
[promises-at-9bca2f6](promises-at-9bca2f6.md) has a verdict for each promise before those fixes, and [promises-at-d73e908](promises-at-d73e908.md), [promises-at-0f6caca](promises-at-0f6caca.md), [promises-at-b15561f](promises-at-b15561f.md) and [promises-at-842c718](promises-at-842c718.md) after some of them.

| file | about | since then |
|---|---|---|
| [testing-audit-queries](testing-audit-queries.md) | Trying to get a wrong, missing or doubled row from them | |
| [testing-answers](testing-answers.md) | Trying to be given a wrong answer, and whether the changed fault tests are as strict | |
| [testing-keys](testing-keys.md) | Each role, upgrades and restores against that list, and the lock-outs that renewals caused | |
| [testing-the-upgrade](testing-the-upgrade.md) | A rolling upgrade under faults, each release's data, old programs, and the steps that the changelog lacked | |
| [checking-the-promises](checking-the-promises.md) | A verdict for each promise under rules 4, from a record of clients under faults | |
| [testing-payments](testing-payments.md) | Trying to be paid twice, and the ways that worked | |
| [testing-batches-under-faults](testing-batches-under-faults.md) | Two checkers kill, edit and double files while nodes fail | |
| [testing-references](testing-references.md) | Trying to book an old reference twice, and to break the deltas | |
| [testing-deletion](testing-deletion.md) | Trying to lose a last copy, and whether the changed tests of deletion and successors are as strict | |
| [testing-branches](testing-branches.md) | Faults, damaged files and lying learners against a branch and `tally follow` | |
| [testing-the-manual](testing-the-manual.md) | What a newcomer could not follow, and an audit that remembered too few ids | |
| [testing-the-surroundings](testing-the-surroundings.md) | Quick restarts behind a balancer, and trying to break probes, stops, profiles and S3 options | |
| [changed-fault-tests](changed-fault-tests.md) | Each fault test that changed, and whether it is as strict | |
| [testing-notaries](testing-notaries.md) | Accidents on real processes with notaries, what they broke, and the fault tests that changed | |
| [testing-the-voting-path](testing-the-voting-path.md) | A sceptic's look at signed hedges and overlapping notary calls, and a receipt that a successor could drop | |
| [testing-the-fetch](testing-the-fetch.md) | A returning voter whose learners are late, paused, killed or absent | |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | Measurements that were not repeated on the latest build | |
| [testing-spares-and-faltering](testing-spares-and-faltering.md) | Starved voters, copied spares, and witnesses that spoke too late | |

## Testing

| file | about | since then |
|---|---|---|
| [simulator](simulator.md) | Driving the real core, a million seeds over | |
| [a-million-seeds](a-million-seeds.md) | The 53 seeds that failed, how each cause was proved, and the fixes | |
| [lab-network](lab-network.md) | Delaying streams | |
| [packet-lab](packet-lab.md) | Losing real packets | |
| [lab-power-cuts](lab-power-cuts.md) | Cutting the power to a real process | |
| [judging-a-run](judging-a-run.md) | Checking every answer of a long run | |
| [overlapping-faults](overlapping-faults.md) | What those scenarios found | |
| [independent-check](independent-check.md) | The checker that shares no code with the product, and its first bugs | |
| [outside-check](outside-check.md) | That checker, extended to packets, permits and the ledger's second rules | |
| [last-round-checks](last-round-checks.md) | What the checker and the lab had missed, and what they showed of the fixed code | |
| [a-suite-that-passes-first-time](a-suite-that-passes-first-time.md) | Why tests failed now and then | |
| [failures-under-load](failures-under-load.md) | Four tests that failed once on a starved host, and a revoked learner that came back | |
| [checks-side-by-side](checks-side-by-side.md) | How the checks were made to fit in a quarter of an hour | |
