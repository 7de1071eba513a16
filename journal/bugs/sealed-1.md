# sealed-1: a true seal vouched for chunks that nobody had checked

- **Found by** a model that read the change which leaves most chunks unchecked. No release had it.
- **How it would show.** A learner that knows of a handover takes a retired epoch's block if a seated voter sealed it (R11). A relay with two retired keys could send a false block under a true seal, and the learner stored it.
- **Cause.** The certificate was taken to cover whatever the chunks' hashes did. A retired epoch's certificate proves nothing by itself, so there the seal was the only proof, and it binds the payload only through those hashes.
- **Fix.** Such a block counts on its seal only once all its chunks have been checked.
- **Test.** The case "under a seated voter's true seal" in `TestALearnerThatKnowsTheHandoversTakesNothingFromRetiredKeys` fails without the fix.
- **Cost.** None in the newest epoch.
