# sim-1: two voters sign one decision for ever

It is also inventory-13, inventory-34, inventory-63 and, by its description, refused-3. [moments-1](moments-1.md) has the same cause.

- **Found by** the simulator, at seed 915025570 of `notarised-sitting` on e0dc65d7.
- **Showed** as two voting voters that repeated their signatures of one chain of values, with no certificate.
- **Cause.** A batch or a leader's proposal left before the notary had recorded it. A voter went back to a snapshot, and filled the same numbers again.
  Its peers then made different tails of one chain. Neither can give way, since the third may have signed either.
- **Fix.** Each is first a draft, which only the notary's digest covers (`internal/consensus/draft.go`). It is sent and journaled once the notary has it, so a second life leaves nothing behind, even if that notary is then emptied. The wait after each new connection has gone.
  A first attempt only held the messages back, and left 15 of 1,500 seeds stuck. Its code was not kept, so those were not traced.
- **Tests,** each seen to fail without the fix: `TestTheLogGoesOnAfterAVoterLivesOneMomentTwice`, `TestALeaderThatGoesBackSendsAndJournalsNothingNew`, `TestAVoterThatGoesBackByOneBatchIsRefused` and `TestAVoterWhoseNotaryHangsSendsItsClientsElsewhere`.
  `notarised-sitting` now reverts to any image, with its connections intact, and also repeats single moments. Two tails of one chain fail every model. The first seed tells another story now, and so shows nothing.
- **Cost in availability.** A voter whose disk or notary hangs used to pass its clients' commands on. Now it tells them that it is unfit, and refuses them after 2 s. A slow one makes them wait. That also caused [tipstaffs-2](tipstaffs-2.md).
- **Cost in time.** A receipt waits for three syncs and calls in turn, where it waited for one. In the simulator, with 1 ms for each sync and call, the worst receipt takes 7.2 ms longer than with no notary, where it took 1.

These are receipts' p50 / p99 in ms, in `steady.json` cut to 2,000 commands/s and 10 s, in turn, on five cores of a busy host. Other fixes lie between the two builds. The full rate was not measured.

| data | before | after |
|---|---|---|
| in memory | 20.3 / 35.3, 26.7 / 47.6, 19.1 / 34.2 | 24.9 / 41.6, 23.5 / 42.8, 24.6 / 43.1 |
| on one shared disk | 35.1 / 64.4 | 43.0 / 76.8 |

[inventory-73](inventory-73.md) has the fresh seeds.
