# quorum-2, operators-5: `status --wait` passed while a voter lacked thousands of entries

- **Found by** two model testers, on real processes.
- **How it showed.** A voter held 623 of 80,298 entries, and voted. The runbook's gate passed, the next voter was stopped, and a payment ended as unknown. `tally replace` swapped a seat beside such a voter too.
- **Cause.** The gate asked only whether voters vote, and where their logs start. No voter signs past a gap any more, but one may still vote far ahead of applying.
- **Fix.** [Each voter says what it lacks](../what-a-voter-holds.md), and each log must reach what any voter had certified.
- **Tests.** `TestNoVoterIsLetGoWhileAnotherHasYetToApplyWhatItSigned`, and `TestAnEarlierReleasesReadinessIsNoYes` for a voter that does not say.
