# brokers-5: fetching a receipt again in a successor erased its attachment

- **Found by** a model tester.
- **How it showed.** A successor was founded without attachments. `tally entry N --receipt r.json` replaced the last copy of one by its hash, and dropped the ancestor's certificate.
- **Cause.** A file of the same id and index was merged only if it verified under the present genesis, and was otherwise overwritten in silence.
- **Fix.** Another cluster's receipt is never replaced. Nor is a damaged one that holds an attachment which the new one lacks. The message asks for a new file.
- **Test.** `TestAReceiptThatCannotBeMergedIsNotOverwritten`, for another cluster's receipt.
- **Cost.** In a successor `--receipt` needs a new file, even if no attachment is lost.
