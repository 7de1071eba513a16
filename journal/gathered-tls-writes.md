# Gathering TLS records into one write

**Problem.** `crypto/tls` makes one system call for each 16 KiB record, and a node sends 40 MB/s to each of several peers.

| option | one connection on loopback, three runs |
|---|---|
| A write for each record | 1,016, 1,049 and 1,122 MB/s |
| Records gathered into writes of up to 256 KiB | 1,133, 1,138 and 1,159 MB/s |

Measured with `go test ./internal/transport -run - -bench Write -count 3 -cpu 4` on a busy 32-core VM. The benchmark holds
both options.

Gathering won by about 8% at the median, and stayed. The guess had been a much larger gain, since it saves fifteen calls in
sixteen. It costs one more copy, and the reader still takes one record at a time. It was not measured on a real network.
