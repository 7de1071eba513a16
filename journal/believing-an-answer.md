# Believing an answer

## The problem

Whether to believe a node was decided in 35 calls in ten files of `client`. Each had its own rule: a learner's word stood with no barrier, a voter's always, and
a "not found" went to a voter under some freshnesses and not others. Every tester found another gap ([K11](bugs/K11.md), [money-6](bugs/money-6.md)), and each patch
refused something that had worked ([mirrors-5](bugs/mirrors-5.md), [unreached-1](bugs/unreached-1.md)). One voter's word was never enough either, since its state may be wrong ([K12](bugs/K12.md)).

## The choice

A read is a `question`. It checks one node's proofs, and returns the value with a `claim`: whatever those proofs leave open. `believe` takes an answer with no claim,
puts any other to two voters, and otherwise refuses. Nothing else looks at who answered.

| How to cover the newest second | Result |
|---|---|
| Wait for the next state hash | 940 ms to read one's own write. Kept for what a file must keep: statements and receipts. |
| Ask a voter, as before | 7 ms, but three voters serve every read of hundreds of learners, and none while they are down. One voter can be wrong. |
| **Attestations, which the feed carries** | The learner proves the answer alone. Chosen. |

## Two voters at one index

A query has no proof. Under load two voters are never at one index by chance.

| Option | Why not |
|---|---|
| Equal answers at any two indexes | A count that moves never matches. And a voter that is one too high at index 10 matches a right one at 11. It is kept only while a voter of the previous release is up, which can do nothing else, and for an absence, which holds at every earlier index too. |
| Hold the query copy at the agreed checkpoint | A second stale, and a second to read one's own write. |
| Meet at a barrier's nonce | Both voters must be told before it is logged, which takes two phases and state at the voter. |
| Name an index | An idle log never reaches it, and a block would have to be split. |
| **Name a log time** | Log time moves on an idle log too, and the voters mostly share their blocks' ends. Chosen. |

The first attempt names no time, which is enough for a quiet log. The next names the newest time heard plus the first attempt's duration, and later ones wait longer and ask all three.
It is a matter of chance, since a voter may apply two slots as one block. After ten attempts the read is refused. None of these was timed at 40,000 commands/s.

## A node's own answers

A caller with curl checks nothing, so the node must. It reads rows from its newest confirmed state, and holds any other answer until that state is confirmed.
The earlier attempt at K12 held every answer, and so a learner answered nothing once the voters were down. Rows end that for balances, histories, holds and mandates.
A raw query cannot be run on an earlier state, so it is still refused there. Under a machine with no tables an attestation covers only results, so its query waits for a state hash.

- **Wrong guess: the confirmed state could simply be the node's view.** An attestation's size need not be the end of a block that the learner has a certificate for, and earlier clients take the index from the
  certificate. So a node has two indexes. The lab found it at once: "had exposed 243 entries, and answered from 235". A learner that is cut off must either show that or refuse, so the promise
  and both judges now hold each index apart. Each still never goes back.
- **A restart or a new membership leaves only a state hash,** which is older than what the node has shown. It then waits. An exception for a state that no entry had changed gave [a wrong index](testing-answers.md), and is gone.
- **Waiting is not enough.** A node that the voters contradict rebuilds its state, and the new one is confirmed while the old one's answer is still waiting. Hence `SameState`.
- `prove` without `attest` still gives the newest account, since earlier clients would take an older one to be of the certificate's index.

## Hidden entries

An owner sees only its own line of an expiry or of another name's legs, and a learner could pass off any payment as one of those.

- An expiry's result is the one byte zero, which the ledger gives no command. Showing that result's salt proves it, also for entries that are already in the log.
- More than two lines would prove legs, but not that they are another's. A flag in each line would, but earlier clients could not check such a line.
  A hash of the submitter in the result would let anyone guess the name. So legs take two voters.

## What still calls the voters

Queries; an id or a reference that is not found; a reference found under another date; another name's legs. Provable rows for references would end two of those, at a hash for every payment.

## Numbers

These are from three cores of a host whose load was over 200, so they show only that nothing waits for a state hash. `steady` at 300 commands/s: reading one's own write took 50 ms at p50, while
a receipt took 165 ms. Changing every field of eleven kinds of attested answer, in each small way, got no false one past a reader with no voter in reach.

## Numbers in JSON

The command's JSON gave 64-bit numbers bare, and Node and jq read account 370400440532013001 as another. A `,string` tag on each field would miss the maps that most commands print, and every field added later.
Quoting only large values would make a field's type depend on its value. So one encoder quotes by Go type, through `go-json-experiment/json`, which has hooks for that where `encoding/json` has none.
