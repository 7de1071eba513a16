# forks-5: a successor lacked a payment that its survivor had signed

**Found by** a model that read the code (inventory-8). A model tester then showed it on real processes of e0dc65d7.

**How it showed.** A voter that counted as lost ran for some seconds before it was fenced. The successor gave the payee of a verified receipt 0 for 700.

**Cause.** The voter passed over its journal, and answered in the slot from a blank recorder. A replay let that record replace the one with the vote.

**Fix.** A replay keeps a slot's first vote.

**Test.** `TestALostVoterThatAnswersAgainHidesNoVoteFromASuccessor` fails without the fix.

**Cost.** None.
