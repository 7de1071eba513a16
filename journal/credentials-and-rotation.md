# Credentials: two files that reload in place

**Problem.** Certificates and the CA must change under load with no restart and no failed request, revocation must reach
open connections, and a successor cluster must not force a new certificate on every user.

## Options

All were reasoned about; only the chosen ones were built.

| question | chosen | rejected, and why |
|---|---|---|
| Key and certificate | One file | Two files cannot be replaced atomically, so a reload can see a mismatched pair. `curl` and Prometheus take the combined file. |
| Where revocations travel | Standard lists inside `ca.pem` | In the log: a node that is behind, or has no quorum, would not learn of them, and TLS would depend on what it protects. The price is that the operator copies a file, so status compares every node's digest of it. |
| Noticing a new file | Reread on use, at most once a second | A signal does not reach client libraries, and file watches miss the symlink swaps that orchestrators make. |
| Cluster id | Exchanged after the handshake | In the certificate, it would void every credential at a successor. The price is one round trip a connection. |
| Accepting a server | By its role | By host name proves little, since learners find each other by addresses that they report themselves. |

## What was measured

`steady.json` with 3 learners for 35 s, on a 32-core VM that other work kept at a load average of about 60. During the run,
every certificate was renewed, a new CA begun, every certificate renewed again, and the old CA retired. The nodes closed 915
connections that had been made under the old CA. All 1,400,638 commands were saved and all 140,237 reads answered, every check
held, and the longest gap between receipts was 86 ms. Latency from so busy a machine says nothing, and is not quoted.

## What failed

- Connections from a retired CA first closed after a fixed 10 s. A test's log showed a voter dropping all its links in the
  same millisecond, and the lead changing hands. Each connection now gets a random time from 5 to 15 s.
- A revoked user saw only "connection reset by peer". In TLS 1.3 the caller is already sending when the node refuses it, and
  closing on unread bytes discards the alert. The node now reads on for up to a second. That was not enough: Go's
  HTTP/2 client still lost the alert now and then, so the caller now asks the failed connection for it.
- Two tests were wrong, and were replaced. One expected both ends of a connection to log its closing; it now waits until no
  node counts a connection from the old CA. The other expected an expiry to cut links that were made under an earlier, still
  valid certificate; it now restarts a peer, so that new links are needed.
