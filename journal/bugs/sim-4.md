# sim-4: a voter loses the key of its next notary, and the log waits for a resume

Open. It is one more case of [sheriffs-2](sheriffs-2.md).

- **Found by** the simulator, at seeds 740008424 and 740090377 of `notarised-sitting`.
- **Showed** as a log that waits, with one seat lost, and both others vouched for but only one of them assured.
- **Cause.** Voter a went back to a snapshot while its notary was down. It was given another notary, and asked for a key of that one. The old notary then refused it, so it erased its keys.
  A resume let the pending proposal win, which listed the erased key and so voided a's permit. The record of that key has never been written, and cannot say how far the seat had come.
  With fewer than two assured voters, the start therefore waits for an operator's word.
- **What an operator sees.** By its code, one `tally resume` ends it, since that command issues a further permit when a pending membership voids the first. This was not played on real processes.
  The simulator's operator gives one permit at a time, and no second here: it takes a record that was opened after a snapshot's return for unharmed. It was left so.
- **Weighed, and not built.** A lost voter could keep its permit when its own seat changes. That would pass these seeds, but only since a resume was already under way, and spares a real operator nothing.
  To start with no word, the lost disk's reach would have to be handed from the old notary to the next. That is a change to what a record promises, for a wait that loses no data.
- **Test.** The expected failure `TestTheLogGoesOnAfterAVoterLosesTheKeyOfItsNextNotary` first played both seeds. Changes to the core gave them other stories, and it passed unseen for a round.
  It now plays the first seed's story step by step, and ends as that did: the log lists a key of the next notary that a has erased, and only b is assured. Without the change of notary the one resume is enough.
