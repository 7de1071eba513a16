# clerks-4: `follow` and `tail` ignored `--timeout`

- **Found by** a model tester of the clients and connectors.
- **How it showed.** Under `--timeout 5m`, both exited 3 after 10 s of an outage.
- **Cause.** The client's streams had a fixed patience.
- **Fix.** `Config.Patience` sets it, and the command passes `--timeout`. Above a minute it also lengthens the wait for a log that stands still.
- **Test.** `TestStreamsOutlastAnOutageThatIsShorterThanTheirTimeout`.
- **Cost.** A timeout below 10 s now ends a stream sooner. Each node still has its turn in a tail, and a silent one takes 10 s.
