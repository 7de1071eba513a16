# K23: any client can learn whether an account exists, and disks are not encrypted

Open: the first follows from the ledger's rules, and the second is a feature that Tally lacks.

- **Found by** a model, in an earlier review of the project's known issues.
- **How it shows.** `no_account`, `exists` and a read's "not found" differ from what an open account of another name gives.
- **Why it stays.** Any client may open a free number, and may pay any open account. Either succeeds or fails by whether the account exists, and `ok` must mean carried out. To answer `denied` for a debit from an unused number would hide nothing, and would make a mistyped number harder to find.
- **Test.** None. One that demanded the leak is deleted ([inventory-59](inventory-59.md)).
