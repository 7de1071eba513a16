# The peers' settings

A comparison is worth little if the peers are badly set up, so each setting was tried at 40,000 commands/s for 8 s
(`go run -C bench . -measures peak -rate 40000 -hold 8s -runs 1 -batch D`). These are single runs on a 32-core VM with
a load average of 4 to 14; repeats of one setting differed by up to 2 ms. The lowest p99 won.

| peer | setting | p50, ms | p99, ms | CPU s per 100,000 |
|---|---|---|---|---|
| etcd 3.7.5, 1 ms batches | backend commit every 2 ms | 33.8 | 47.1 | 14.6 |
| | 5 ms | 33.4 | 47.5 | 14.9 |
| | **10 ms** | 32.9 | 46.2 | 14.0 |
| | 25 ms | 34.9 | 53.1 | 13.0 |
| | 100 ms (its default) | 34.0 | 58.0 | 13.6 |
| etcd 3.7.5, commit every 25 ms | 2 ms batches | 33.8 | 52.3 | 12.1 |
| | 4 ms batches | 35.5 | 66.3 | 11.4 |
| etcd 3.4.16 from conda-forge | 1 ms batches, commit every 10 ms | 33.6 | 65.4 | 14.5 |
| NATS JetStream 2.15.3 | 2 ms batches | 40.9 | 84.5 | 7.2 |
| | 4 ms | 34.9 | 71.0 | 6.7 |
| | **5 ms** | 34.3 | 55.0 | 6.3 |
| | 7 ms | 35.8 | 55.6 | 5.9 |
| | 10 ms | 37.7 | 59.8 | 5.2 |
| hashicorp/raft 1.8.0 | 1 ms batches | 32.6 | 50.4 | 5.9 |
| | 3 ms | 32.3 | 46.6 | 5.8 |
| | 5 ms | 32.2 | 45.3 | 5.9 |

hashicorp/raft uses 4 ms, between its two best. conda-forge's etcd is old and slower, so the benchmark builds etcd
from its Go module, and needs nothing but Go.

## A wrong first client

The first client cancelled an attempt after 3 s and sent the batch again. With the leader slowed by 500 ms,
hashicorp/raft then showed a gap of 7.3 s in which nothing counted as saved. An overtaken attempt now still counts
if it succeeds.
