# How the members' clients learn which node keys count

The manual promises that every client learns within 30 s that a node's key was revoked or replaced, and takes a key from a voter's issuing CA only with a proof that the log lists it.
Only the Go client did. [A tester showed](bugs/members-trusted-revoked-nodes.md) a revoked key reading a Java program's payment.

## Options

Only the last was built. The others fell to reasoning.

| option | verdict |
|---|---|
| Two voters judge each node's certificate, as they do a branch's | The thief of one issuing key can mint all three voters, and so be both judges. |
| A new call that proves the rows in protobuf | It needs a connection to a node whose key is already accepted, and nodes of this release. |
| The client runs `tally credentials refresh` | The command may not be installed, and the folder may be read-only. |
| Speak `tally-join/1`, as the Go client does | Chosen. It needs no accepted key and no new server, and all three clients could already check a fact's proof. They had only to read it from JSON. |

## Details

- Every known node is asked, every 15 s. A proof does not show that it is the newest, so asking only the first would let a thief answer with old rows.
- A new connection waits for two answers, for all to end, or for a second. The clients write no file, so without that wait a program that lives for one payment would never hear in time.
- A listed key is remembered for good, since the log marks a node's replaced key among the revocations.
- Proofs count only under the newest membership that the client knows. An answer brings the handovers that lead to it.

## The CAs

The first version left them to `tally credentials refresh`. That was a wrong guess: a client that hangs up on a replaced key [needs the new key's CA at once](bugs/members-learned-no-ca.md).

- The row `authorities`, `ca.pem` and `trust.json` are merged by the rule of `pki.Trust.Then`, so an old proof or file undoes nothing. Taking the row with the highest index was not enough, since the folder may be ahead of the log.
- A node's certificate must be signed by one of those CAs directly, under that CA's exact name. TLS libraries compare names loosely, and the issuer's name decides whether the key must be listed.
- Open connections are judged again with each such row. Python cannot take a CA out of a TLS context, so there that check alone refuses a retired one.
- A handshake that fails on the node's certificate brings the next asking forward, to a second after the last.

## Costs and limits

- One more handshake and round trip before the first connection, and up to a second where fewer than two nodes answer and another is silent.
- Each node sends all revocations to each such client every 15 s. The Go client sends a digest, and gets nothing if that matches. These clients send none.
- The client's own credential still takes `tally credentials refresh`, before a rotation finishes.
- While a client keeps dialling a node that it cannot verify, it asks every node once a second.
- Whoever can cut a client off from every honest node can keep a revocation from it, as from the Go client. After a restart it knows only its folder's.
