# porters-8: empty requests delayed other streams

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Beside one name's empty requests on 60 streams, another's receipts took a median of over 230 ms, in place of 2.
- **Cause.** The fix of [K25](K25.md) counted only invalid commands.
- **Fix.** A request with no command and no expected leaf counts as one, and so does a ping. The median is 2 ms again. Well-formed commands with expired ids, which the tester saw cost 36 ms, are not counted.
- **Test.** `TestEmptyRequestsShareTheSmallRateOfInvalidCommands` in `internal/api`.
- **Cost.** None for a stream that pings under 100 times a second.
