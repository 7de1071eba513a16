# specs-5: one snapshot offer could take all of a node's memory

**Found by** a model tester of what Tally assumes of the kernel, S3 and its libraries.

**How it showed.** An offer of 1 MiB, a list of zeros, grew the heap by 1,080 MiB. A page of empty entries did the like to the Go client.

**Cause.** The decoders make a whole element of every two bytes.

**Fix.** An offer is walked first, and refused if an element of a list is too short to be one. The client's reads and tails, and the operator's calls to learners, count an answer's elements first.

**Test.** `TestAnOfferDecodesToLittleMoreThanItsLength` in `internal/replica/snapshot`; `TestAnAnswerOfEmptyElementsIsNotDecoded` in `internal/net/framedrpc`, and its like in `internal/net/frame/protoframe`.

**Cost.** One more pass over an offer, and over an answer of more than 512 KiB. Not measured.
