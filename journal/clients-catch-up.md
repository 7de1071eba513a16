# Bringing the other clients level with Go's

The clients for Java, Python and Node were written against e0dc65d7, and [set aside](member-clients.md) while the Go client got a round of fixes.
A model read `git diff e0dc65d7 8b2565ed -- client verify` and its bug files beside the three ports. Each gap became a case of the conformance suite, which was first run against the old ports.

## What they lacked

| Go's fix | What the old ports did | The rule now | Case |
|---|---|---|---|
| [liars-8](bugs/liars-8.md) | All took one voter's denial. Java's follower took any node's at a voter's address. | A denial takes two voters. Java's streams use the dialer of its other calls, which checks the seat. | `TestOneVoterSettlesNoDenial`, `TestLearnersSettleNoDenial` |
| [drovers-2](bugs/drovers-2.md) | One voter's refusal ended a payment and dropped its id. | The payment goes on to the other voters, and its id is dropped once all three have refused it. | `TestOneVoterEndsNoID`, `TestAnIDExpiresOnlyByAllThreeVoters` |
| [answers-1](bugs/answers-1.md) | A resend with an id through a closed client said that nothing was sent. | A call with an id that gets no result is unknown, whatever stopped it. | `TestAnUnknownOutcomeNeverBecomesNotSent` |
| [answers-2](bugs/answers-2.md) | They knew no code past `over_limit`, so `displaced` was an unknown outcome with an id, to be resent for ever. | They know every code, and a payment takes `after`. | `TestOnlyATryThatNamesTheLastRefusalIsJudged` |
| [listed-1](bugs/listed-1.md) | They took a node's replaced key. | They look its fingerprint up among the folder's revocations. | `TestAKeyThatARenewalHasReplacedIsNotAsked` |
| Tenures | They refused a later holder of a revoked name, if its certificate was a renewal of an earlier release's. | Such a certificate goes by its start. | `TestALaterHolderOfARevokedNameIsAsked` |
| [liars-7](bugs/liars-7.md), [ushers-6](bugs/ushers-6.md) | They read 600 movements in 1,202 pages of one. | After a short page the next read starts at another node. | `TestAFollowerLeavesALearnerThatCutsItsPagesShort` |
| [liars-6](bugs/liars-6.md), [ushers-5](bugs/ushers-5.md) | They stayed for as long as a learner had old certificates. | A certificate proves the log idle only until its own time. | `TestAFollowerLeavesALearnerThatReplaysAQuietTime` |
| [lectors-4](bugs/lectors-4.md) | They waited 6 s for a hung learner behind a balancer. | A dial gets twice as long as the last one there took, from 1 s to 6 s. | `TestAReadLeavesAHungLearnerBehindABalancer` |
| [drovers-1](bugs/drovers-1.md), [drovers-5](bugs/drovers-5.md) | Only a payment looked for the present voters. | So does a follower that leaves a voter, and a read that voters hold up for a second. | `TestANewClientFindsThePresentVotersThroughRetiredOnes` |

Three fixes did not apply. The ports end no hold, so they need no `read_in` for one, and their cursors already named the cluster. They send no JSON, and already refused `5.0` as an amount or in a cursor.
They never read the mark of a cluster's birth: they demand a proof of every answer, and hash the nonce whatever it holds.

The same cases found two bugs in the Go client, [retired-1](bugs/retired-1.md) and [stranger-1](bugs/stranger-1.md), and one in the nodes, [asset-1](bugs/asset-1.md).

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Short pages | Go's count of short and whole pages over 10 s; turn to the next node at once | At once. It needs no state, and a node that is honestly short loses only its turn. A first version also hung up, to get past a balancer. Pages from the archive are honestly short, so that would have cut other reads off each second. A learner behind a balancer can thus still slow a backlog, as with Go. |
| A hung handshake | Go's staggered dials; a growing limit | The limit, which is three lines. A line whose handshake takes over a second pays for one failed dial. |
| When to look for the voters | Once all of a read's nodes have failed; once it has lasted a second | The second. A retired voter takes 5 s to fail a barrier, so with the first rule the case took 68 to 81 s in the three ports, and then 31 to 42 s. Each is one run, on three busy cores. |
| An asset's decimal places | A learner's word; two voters' | Two voters, since no proof covers them and a wrong one pays a hundredfold. |
| Where the suite runs in CI | In the lane of tests; in its own | Its own, beside the checker, where it lengthens no stage by much. The lane of tests leaves the package out. |

## What went wrong

- **A case proved nothing at first.** Learners at the voters' addresses were never reached, since adding a learner lists it in every user's folder. All four clients passed, though Java's fault was plain from its code. Once mended, the case failed Java, and Go too.
- **An id is forgotten only behind a later one in the log.** The case on expiry waited for ever in one run of four, until it logged a command after making the id.

## Left out

The ports still do not ask for the proof that a node's key is listed, or fetch revocations by themselves. The [members' guide](../docs/members.md#what-only-the-go-client-and-the-command-do) states both.
