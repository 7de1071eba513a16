# herds-2: a wiped voter whose two peers were both replaced copied under 1,000 entries a second

- **Found by** a model tester of the core. It was what was left of core-5.
- **How it showed.** After `tally replace` of two seats, the third voter lost its disk. It had 29,575 of 82,486 entries after 40 s.
- **Cause.** In an old epoch that seats it, the voter hears no peer, so it followed the feed only while it was stuck. Each block ended that, and the next cost 680 ms and new connections.
- **Fix.** A seated voter that takes a block from the feed while it hears no peer keeps following, as it does when a peer is ahead, until it puts a certificate together itself. The tester's voter is now ready after 3.5 s.
- **Test.** `TestAVoterThatHearsNoPeerKeepsTheFeedThatBringsBlocks` in `internal/consensus` fails without the fix.
- **Cost.** A voter whose links to both peers fail while its feed works holds one stream open, where it opened one after another.
