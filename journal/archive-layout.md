# The archive's layout

Any node must be able to write the archive, and a node that began at a snapshot, with only a frontier, must
be able to verify what it reads. The alternatives below were weighed by reasoning, and not built.

| Question | Chosen | Turned down |
|---|---|---|
| The unit | Packs of 4,096 entries by index, the same bytes from every node, so racing writers need no lock or leader. | Copies of segment files: they hold a voter's journal and its own choice of certificates, so they differ between nodes. |
| Upper tree hashes | Each head repeats the frontier before its pack, from which every subtree that ends there follows. | Tiles of upper levels: a partial tile changes as the log grows. Keeping them on each node: that is not flat, and a snapshot does not bring them. |
| Certificates | Separate seals, since two nodes hold different ones for the same entries. | Inside the packs, which would then differ. |
| Look-up by id | Ranges of timestamps on the subtrees, then fingerprints in the pack. "Not found" is never final. | A verified "not found" must read every entry that the id's horizon spans: 2.4 million for each minute of it at full load. |
| Is it safe to drop? | Each node rebuilds the objects and compares them, on S3 by the server's SHA-256. | Trusting that a name exists would drop the last good copy of a damaged object. |
| Two clusters in one place | The first cluster's id is the top folder. | A check on the first write can be raced. |
| S3 library | The AWS SDK's S3 client, built from explicit options. | Its `config` package, whose default chain ends at the instance metadata address. The price is no instance roles. |

A proof for up to half the log passes through one head, so one lost head would have cut off far more than its
own pack. Each head therefore repeats the summary before it, and a test spoils a head in several ways and still
reads its neighbours.

Confirming costs about as much as saving (277 and 273 MB/s into a folder), so the time goes into rebuilding and
hashing the pack, and not into writing it.

A wrong guess: saving to SeaweedFS first measured 18 MB/s, twice, which looked like a fault in the uploads. Its
log showed a new server holding writes for 15 seconds while it waited for volume servers. After that it took 211 MB/s.
