# streams-7: on a narrow downlink, a backlog of attachments was fetched four times over

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** At 2 Mbit/s, 8 MB of attachments took 130 s and 32 MB, and nothing was applied meanwhile.
- **Cause.** A range is asked for in entries, whose size the asker guesses. It ran to 8 MiB with one certificate, was overdue, and was asked of every other source.
- **Fix.** A source ends a range once it is 512 KiB longer than what that link carried in about the last second. Every release takes a short answer.
- **Test.** `TestAFirstRangeOfLargeEntriesIsShort`. The tester's script took 59 s and 15 MB (one run), as its control with small commands did.
- **What stays.** An overdue range is still asked of another source while it arrives, which is how a learner gets past a slow peer or a liar. On this line that nearly doubles the bytes.
  A source of 9bca2f6 still sends up to 8 MiB.
- **Cost.** A wide link needs a few ranges to reach their full length. Not measured.
