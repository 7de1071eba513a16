# known-6: on a slow link a large command could never be sent, nor a large entry read

- **Found by** a model tester of the known faults and the runbooks.
- **How it showed.** After 3 s the connection was closed as silent, and it all began again.
- **Cause.** A ping waited behind the command, and only a whole frame counted as life.
- **Fix.** Any bytes of an answer count. A voter says `receiving` while a request is arriving slowly.
- **Test.** `TestACommandThatTakesSecondsToSendIsSaved`, `TestAVoterSaysThatASlowRequestIsArriving`, `TestALongAnswerOnASlowLineIsNoSilence`.
- **Cost.** A new field in the stream's responses, which old clients ignore. Old voters do not send it.
