# K16: a fault run once showed a history that differed from the reference ledger's

- **Found by** a run of the lab on a busy machine, whose record was not kept. A model reproduced it later.
- **How it showed.** "gives account N another history than the reference ledger". The lab asks for ten movements, and compares what it gets with the reference's newest ten.
- **Cause.** The build before 744d56a ended every page after a second of work, so a node that stalled in the middle gave a short one. It was true as far as it went, and had its `next`.
  That build gives the same message in a minute of the lab with 2,000 history reads a second, and four learners paused for 1.1 s in every 1.3 s. With only that time limit lifted it passes, and so does this release.
- **Fix.** Since 744d56a only a request with `hurry` ends early.
- **Test.** `TestAPageOfHistoryIsWholeThoughItsNodeStalls`, which fails if every page is hurried.
- **Cost.** None.
