# janitors-7: founding again counted a lone voter's votes as certified

- **Found by** a model tester of the operator's tools.
- **How it showed.** A voter had voted alone at indexes where the other two certified a payment. It joined a successor that never ran, and was fenced again.
  The second `found` counted those votes as certified, so by the runbook the payment's receipt held. The payment was not in the log.
- **Cause.** The count was all that lay under any certificate, the first founding's own too. By reading, a successor of a successor that had run gave one count for the receipts of both.
- **Fix.** The count ends where a founding's era of votes begins. `found` also prints the count for each earlier cluster, if that is lower. What is inherited has not changed.
- **Test.** `TestFoundingAgainCountsNoVoteAsCertified` in `internal/ops/successor` fails without the fix. The tester's script passes.
- **Cost.** A new field, `earlier`, in the JSON. Before `tally upgrade finish`, a second count can leave out entries that the first had from the archive, whose receipts then need `tally lookup`.
