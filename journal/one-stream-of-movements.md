# `Movements` is one stream

## The problem

After the merge the Go client had two ways to follow accounts. `Movements` polled each account in turn, and started a statement for each that had moved.
`StreamMovements` used `Follow`, as the other three clients do. The first was slow: with 500 accounts 20 ms away a payment showed after 23 s, and 200 accounts that were far behind [took 1.2 GB](bugs/porters-7.md).
The second failed two of the released tests, and could not read a node of the last release, which has no `Follow`.

## Options

| option | |
|---|---|
| Keep both | Users get the slow one by default, and each fix is needed twice. |
| Only the stream, which tells users of older nodes to upgrade those first | The least code. But a rebuilt program, or a new `tally` on a laptop, would stop following until the operators had upgraded. |
| Keep the old poller for older nodes | Two merges, and two rules for when a node stands still. |
| **One stream, whose updates can also be made of single balances** | Chosen. An update already had to do without chains before `upgrade finish`, so the fallback only fetches rows, 16 at a time. It goes with support for that release. |

## What the released tests found

- **A retired voter.** Streams looked for the present voters only after a standstill or a refusal. A retired voter with no state hash fails in another way, so they now look after any failure that may pass, as single reads do. Tails gain that too.
- **Pages that are cut short.** No test found this one. The poller read backlogs as statements, and so left a learner that [cuts each page](bugs/mirrors-11.md). The stream's backlog lacked that rule, and now has it.
- **A test that counted polls** cannot see a stream. It still runs, against a mock with no `Follow`, and so tests the fallback.

## When a node stands still

The poller took a node's unproved word that an account had an entry past the state, and needed a fix for [lies about that](bugs/liars-3.md). The stream goes by signed sizes:
more than five entries past the newest state, for 15 s, mean that the node holds something back. But the voters' own entries prompt no state hash, so an idle log could pass five and end every follower after a minute.
One restart of a voter in six left two checkpoints and five hashes at the log's end. No test can bring that about at will.
A node that is being followed now passes a barrier when its log has stood like that for a heartbeat. That serves all four clients. The fallback asks for the state hash itself.
