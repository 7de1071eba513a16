# A command is never without a checksum

## Problem
A bit that flipped in a voter's memory could be served, and once was certified. Each voter hashes a batch once, on arrival, and then trusts
the bytes for as long as it holds them. A flip at the lane's owner between hashing and sending gave both peers the same wrong bytes, and two
signatures are a certificate. A flip at a peer made it reject the good copies that came later.

## Options
| option | verdict |
|---|---|
| A CRC for each command, kept in the entry | No: it changes the stored and signed format. |
| Hash each batch again before each use | No: SHA-256 takes ten times as long as CRC-32C, and there are three uses. |
| Send the batch's leaves with it | No: it guards the trip, and not the wait in memory before the journal or the state machine. |
| **The sender's leaf up to the batch, and a CRC-32C of the batch from there** | Chosen. Client and voter both compute the leaf anyway, so the first part costs eight bytes. |

The two overlap: the CRC is taken before the hashing whose leaves are compared, and a receiver sums after it has hashed.
The journal keeps the old record, so a voter can go back to the last release. The summed form goes only to a peer whose acknowledgement says that it reads it.

## What a voter does about it
Mending a batch in place would have touched every rule that says "holds". Instead the voter ends its core and starts another from its disk, which is
the path of a crash and is already simulated. It keeps its key, and loses its lane for one change of term.

## What went wrong
- The check before applying first covered the attachments too. That took 0.46 µs an entry on the one goroutine that limits the rate, a seventh of its time.
  A second sum now covers only what the state machine reads. The store checks attachments against their leaves when it serves them.
- The first test that flipped every copy in a stopped voter also hit the store's write buffers. The store then rebuilt a leaf from the damaged bytes
  and refused its peers' good copies for ever, which was the reported symptom by another road. It now goes by the leaf.
- A voter whose journal's buffers have changed as well exits when it reads them back, and recovers as from a damaged disk. One flip cannot do that.
