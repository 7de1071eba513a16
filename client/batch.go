package client

import (
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wire"
	"tally/verify"
)

// Batch is consecutive entries, proved to be in the log.
type Batch struct {
	// First is the index of Entries.Entry(0).
	First   uint64
	Entries verify.Run
	// Results has one for each entry. A state hash proves them, unless the query was Unproved.
	Results     [][]byte
	Certificate *verify.Certificate
	// Outcomes has each entry's result with its time and lines, for verify.ParseOutcome. They are proved as Results are.
	// That of a barrier, membership, checkpoint or state hash may be empty.
	Outcomes [][]byte

	before, after verify.Hash // the log's roots at the two ends
	// These prove it in a file.
	response *tallyv1.TailResponse
	state    *agreedState
}

func toFrontier(size uint64, peaks [][]byte) (verify.Frontier, error) {
	hashes, err := toHashes(peaks)
	if err != nil {
		return verify.Frontier{}, err
	}
	return verify.NewFrontier(size, hashes)
}

// checkBatch proves that a response holds the entries from query.From on.
func checkBatch(response *tallyv1.TailResponse, query TailQuery, c *verify.Certificate, lost verify.Lost) (Batch, error) {
	run, runErr := verify.ParseRun(response.GetPackedEntries())
	proof, proofErr := toHashes(response.GetProof())
	frontier, frontierErr := toFrontier(query.From, response.GetFrontier())
	if err := errors.Join(runErr, proofErr, frontierErr); err != nil {
		return Batch{}, err
	}
	batch := Batch{First: query.From, Entries: run, Certificate: c, before: frontier.Root(), response: response}
	batch.Results, batch.Outcomes = make([][]byte, run.Len()), make([][]byte, run.Len())
	outcomes := wire.NewReader(response.GetPackedResults())
	for i := range run.Len() {
		frontier.Push(run.Leaf(i))
		batch.Outcomes[i] = outcomes.Bytes()
		batch.Results[i] = verify.ResultOf(batch.Outcomes[i])
	}
	if query.Attachments && lost.Stripped(query.From, run) || query.Until != nil && frontier.Size() > *query.Until {
		return Batch{}, errors.New("a batch lacks attachments or runs past its end")
	}
	batch.after = frontier.Root()
	return batch, errors.Join(outcomes.Done(), verify.CheckConsistency(frontier.Size(), batch.after, proof, c.Size, c.Root))
}

// proveResults checks a batch's outcomes against a state, which is nil if the response has none.
// Entries past the state must be of the kinds that never have a result.
func (b Batch) proveResults(response *tallyv1.TailResponse, state *agreedState) error {
	covered := 0
	if state != nil && state.Size() > b.First {
		covered = int(min(state.Size()-b.First, uint64(len(b.Outcomes))))
	}
	for i := covered; i < len(b.Outcomes); i++ {
		if b.Entries.Kind(i).AwaitsStateHash() {
			return fmt.Errorf("nothing proves the result of entry %d", b.First+uint64(i))
		}
		b.Outcomes[i], b.Results[i] = nil, nil
	}
	if covered == 0 {
		return nil
	}
	proof, proofErr := toHashes(response.GetResultsProof())
	results, frontierErr := toFrontier(b.First, response.GetResultsFrontier())
	if err := errors.Join(proofErr, frontierErr); err != nil {
		return err
	}
	for _, outcome := range b.Outcomes[:covered] {
		results.Push(verify.OutcomeLeaf(outcome))
	}
	return state.CheckResults(results, proof)
}
