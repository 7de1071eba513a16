# access-10: cheap hellos from one host kept every learner from connecting

**Found by** a model tester of the API, credentials and limits on callers.

**How it showed.** 800 TLS hellos a second that named the feed's protocol kept a restarted learner out for 45 s.

**Cause.** A hello's claim chose its limiter. All hosts queued at the learners' one, and a hello that claimed to be a voter's met none.

**Fix.** One hello of each host at a time waits at a shared limiter, so hosts take turns, and a host full of learners still gets the whole rate. Voters' hellos have a limit for each host. A flood still delays learners behind the same address.

**Test.** `TestOneHostsHellosDoNotHoldUpAnothers` and `TestHellosThatClaimToBeAVotersAreLimitedToo` in `internal/net/transport`.

**Cost.** Not measured.
