# Three faults of the operator's folder

Model testers gave them as leads: the first from a full disk, the others from their work on the fixes to credentials. Each test failed before its fix. None has a cost.

| how it showed | cause | fix | test |
|---|---|---|---|
| `issue` that met a full disk late failed, and then said that the name had a credential. | The record was saved before the credential and the users' settings. | All else is written first, the credential under a temporary name. Only its renaming follows the record. | `TestAnIssueThatCannotWriteAFileCanBeRunAgain` in `internal/ops/site` |
| After an online rotation, `issue` with a stopped log wrote settings with few voters or none. | It took addresses from the records, which the rotation had dropped. | It also takes the admin's. | `TestSettingsThatAreIssuedAfterARotationNameTheVotersWhileNoneAnswers` in `internal/credentials/enrolment` |
| After `begin`, `renew` and `delegate`, `finish` needed `--force`. | It waited for the row of a node whose certificate, from the new root, was not due. | Such a node counts as renewed. What it shows is still checked. | `TestARotationDoesNotWaitForANodeThatHasACertificateOfTheNewRoot`, there too |
