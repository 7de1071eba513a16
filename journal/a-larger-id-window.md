# A larger id window, and a quicker start

## The problem

25 million ids over a minute capped a cluster at 419,430 commands/s. At 600,000/s the window was half of the time under the core's lock. A voter that borrowed it needed gigabytes ([dials-5](bugs/dials-5.md)).
And a restored voter took 12 s to return, of which 3 went on reading its log again, and up to 0.9 on loading ids.

## Decisions

- **The bound is 84 million.** It only pushes back on clients, and is no rule of the log, so old clusters get it too. A shorter horizon would need a new genesis.
- **An id and its index take 16 bytes, not 24.** A bucket's ids share 40 bits of time, and the index's low 40 take their place. A mere fingerprint would need the disk under the core's lock to rule out a collision.
- **Misses overlap.** The places of 32 ids are read before any is used. A forgotten bucket's memory is used again.
- **A loan waits in a file with no name,** so a kill leaves nothing. The lender had queued a whole window so as not to hold up retention. The listing now holds that lock one step at a time, so eight frames do.
- **A start decodes only ids and leaves,** on a few goroutines. Loading them beside the state would hide more time, and was not built.
- **A full backup says so in its log,** in a spare bit of the notice that it is one. The next block voids both, in 9981875a too, which restored and ran such a backup.
- **A restore hashes each file once,** and checks its copy by a CRC from the same pass. A backup still hashes its files after writing them, since the manifest needs those hashes.
- **A voter keeps its newest tiles for 250 ms,** between 64 and 2,048 of them.

Old and new ran in turn on four cores of a host with a load of about 100, so only the ratios mean much.

| | before | after |
|---|---|---|
| `BenchmarkWindow`, ns an id | 514, 487, 468 | 250, 219, 255 |
| then two multiplications in place of `maphash` | 212, 199, 185 | 172, 161, 195 |
| `BenchmarkIDsAfter`, ms a million | 262, 366, 306 | 138, 231, 163 |
| a restore of 294 MiB, s | 2.4, 1.6, 1.6 | 1.6, 1.5, 1.5 |
| from that voter's start to its first line of log, s | 1.2, 1.1, 1.1 | 0.10, 0.15, 0.07 |

The guess that the second hash made restores slow was wrong: half of their CPU is the kernel's.
In the one run of `kestrel` on busy VMs since, the voter was down for 10.4 s, of which the scenario demands 5, and its return was not seen. Where the rest goes is not known, and the aim of 5 s is not met.
