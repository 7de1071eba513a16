# cashiers-1: after a passing fault, `tally bulk` said that running it again would not help

- **Found by** a model tester of bulk files. It is what was left of [bursars-3](bursars-3.md).
- **How it showed.** A file that goes by its progress file was resumed after the horizon, and the voters restarted while its old ids were looked up. It exited 5, and left hundreds of lines to the user. The same command then finished it.
- **Cause.** The client tried such a look-up once, and any failure became `ErrUnknown`, which the run took for the voters' word.
- **Fix.** The client asks again until a voter answers or the context ends, as it does for the command itself. A run that loses patience meanwhile exits 3.
- **Test.** `TestTheLookUpOfAForgottenIDOutlastsAPassingFault` in `client`.
- **Cost.** While no voter answers reads, such a submit waits for its context, where it had failed at once.
