# guards-4: a proof of absence showed who has a mandate on whose account

- **Found by** a model tester of roles and limits.
- **How it showed.** Carol asked for 40 mandates on her own account, hashed guessed names, and found other owners' mandates among the keys in her proofs.
- **Cause.** The proof that a hold or mandate is absent is the gap between two others' keys, which are unsalted hashes.
- **Fix.** Only a caller that may read everything gets a gap. Any other gets the answer with no proof, and the Go client then asks two voters, as released ones do too.
- **What lost.** Salted keys. A reader must compute the key that it asks for, so each account would need a proved salt, and a released client would take any gap for the absence of a mandate that exists.
- **Test.** `TestAnAbsenceShowsAClientNoKeyOfAnothersMandateOrHold` in `internal/node`, seen to fail without the fix and pass with it. The tester's script passes.
- **Cost.** A client learns that a hold or mandate does not exist only while two voters answer.
