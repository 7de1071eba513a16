# streams-6: on a narrow line, a learner set its log aside while its first range was arriving

- **Found by** a model tester of the feed's last fixes.
- **How it showed.** At 0.7 MB/s, with attachments of 100 kB next in the log, it took a snapshot after 9 s.
- **Cause.** The range ran to 8 MiB, and the holder's 8 s went by entries applied, not by bytes that came.
- **Fix, tests and cost.** Arriving bytes extend the wait ([streams-1](streams-1.md)), and the range is shorter ([streams-7](streams-7.md)). The tester's script passes.
