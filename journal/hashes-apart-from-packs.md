# Hashes are kept apart from packs

## The problem

An entry is served only with a proof into today's tree, and that proof leads through the hashes of its neighbours. Those lay in the neighbours' heads and on the nodes.
So intact entries went out of reach with the packs beside them, as three expected failures showed: [inventory-36](bugs/inventory-36.md), [inventory-37](bugs/inventory-37.md) and [castellans-4](bugs/castellans-4.md).
Once a hash is nowhere, a proof would be a preimage. So the only fix is to keep the hashes where the loss of packs does not reach.

## The options

| option | outcome |
|---|---|
| Serve an entry under its seal's older certificate | Built earlier, and taken out: it served another history's entry ([curators-1](bugs/curators-1.md)). |
| Roots in the replicated state | Not built. It changes the state and its snapshots, and grows without bound on every node. |
| One object of 84 bytes for each pack, with that pack's root | The first plan. A subtree of 2^k lost packs would take 2^k requests. |
| One object for each step of a writer | Fewer requests, but writers would name them differently, and a reader would need a listing. |
| A second copy of each head's summaries | Writers that know less of the ids write other summaries, so they would overwrite each other. |
| **One object for each pack, with every subtree that ends there** | Chosen. It is 168 bytes on average, any subtree is one request, and all writers make the same bytes, since the spans of ids are left out. |

The roots follow the head, whose rule against another history then covers them too. Whoever writes a head must write them. A node that only finds a pack tries, and goes on if it may not write:
during an upgrade an earlier release saves packs with no roots, and learners may have no right to add them. Voters add what is missing from their own roots, 256 objects at a check. An earlier release never lists that folder.
A first draft ignored every failure to write them. `TestAFailureAtEveryWriteReleasesNothing` refused that.

For a log that ends inside a pack, the plan was to copy that pack's head, of about 300 KB. The proof needs only the 24 hashes on the way from the log's last entry to the pack's root, and their siblings.
That is an answer of package `scraps`, so the node stores that answer, and the code that proves other nodes' answers proves it too. A jump waits at most 2 s for it, and retention tries again each minute.

## What is left

If the archive loses packs and their roots, and no node that can be called has those, the hash is nowhere. So it is for a pack that was lost before the node jumped.
A node then saves no later pack until the range is given up, since nothing shows that the packs which are left are of its history.

## Cost

One more small write for each pack, and one more request from each voter that finds the pack. It was not timed.
