# sim-keys-1: the simulator judged a next key before its record was asked

This was a mistake in the simulator's check. The product has not changed.

- **Found by** about 99,400 fresh seeds of `notarised-any`: 740032717, 740039380, 740089146, 740093922 and 740099406. A model traced them.
- **Showed** as "P2: X keeps a key, and has forgotten what it said under that", the check of [inventory-73](inventory-73.md).
- **Cause,** the same in all five. A voter changed its notary, and voted under the next key. It went back to a snapshot from the last moment before that key's listing, and started again without the listing on its disk.
  It had said nothing more under the old key, so the old record rightly vouched for it. The mark still named the next key, and the check took that for the product's word that nothing was lost under it.
  That is so for the next key of a move, which the running core takes up. It is not so for a key of another record: the core stops at its listing, and the next start asks that record ([drills-4](drills-4.md)).
- **Evidence.** In each seed the forgotten answers were all under the next key, and none under the key that the start went on with. Played on, none forks.
  In four, the start that would have taken up the next key is refused by its notary. In 740039380 both peers had been restored too, and the voter never reaches the listing.
- **Fix** (`internal/testing/sim/said.go`). A start may hold a next key of which it has forgotten something only if that is bound to another record, and no notary holds that record untouched. The key then does not count as whole, so the start that takes it up is judged in full.
  A new check fails any run in which a voter sends a message while it is proven under a key of a record that is not in use. No fault is drawn otherwise than before.
- **Test.** `TestADiskFromJustBeforeTheNextKeysListingIsRefusedAtThatListing` scripts the case, with the next notary sound and emptied. It was seen to fail under the old check.
  It also catches a new planted bug, in which such a start takes up the next key without asking its record. With that bug, the new check fails seed 740089146.
- **Cost.** None.
