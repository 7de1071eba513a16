# clients-8: an answer over 16 MiB closed the reader's connection

- **Found by** a model tester of the clients.
- **How it showed.** The query was unavailable at every node, and other reads on the connection failed.
- **Cause.** The server sent any size.
- **Fix.** It refuses that one call as invalid, and the limit is documented.
- **Test.** `TestAnAnswerOverTheLimitFailsOnlyItsOwnCall`.
- **Cost.** None.
