# steady-1: a voter that lacked a file of its log said only that it was catching up

**Found by** `TestAVoterThatLacksAFileOfItsLogDoesNotCountAsVoting`, which failed three times on starved cores.

**How it showed.** The voter said "it is catching up" for as long as the file could not be copied back. It was rightly not ready.

**Cause.** Status named the lost files only for a voter that was otherwise voting. One whose state needs those files takes no block, so it stays behind once it has missed any.

**Fix.** The lost files are named for a voter that is behind, too.

**Test.** `TestAVoterThatLacksFilesSaysSoWhetherOrNotItIsBehind` in `internal/node`. The cluster's test now also fails at once if the voter ever counts as voting.

**Cost.** None.
