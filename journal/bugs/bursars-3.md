# bursars-3: after a suspension, `tally bulk` said that running it again would not help

- **Found by** a model tester of the fixes to bulk files.
- **How it showed.** A run by ids that was suspended for 75 s exited 5, and left a thousand lines to the user. The same command finished the file.
- **Cause.** Any unknown outcome under an old id passed for the voters' word, even where the run had only stopped waiting.
- **Fix.** Such a line ends the run with exit code 3.
- **Test.** `TestALineWithAnOldIDThatWasOnlyUnansweredIsNotStuck`.
- **Cost.** None.
