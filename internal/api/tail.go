package api

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/deeds"
	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/net/transport"
	"tally/internal/replica"
	"tally/internal/storage/store"
	"tally/verify"
)

const (
	// A tail holds one batch at a time, so one that reads slowly only slows itself.
	tailBatchBytes = 1 << 20
	tailHeartbeat  = time.Second
)

var errBatchFull = errors.New("the batch is full")

// Tail implements LogService.
func (s *Server) Tail(ctx context.Context, request *tallyv1.TailRequest, stream tallyv1connect.LogServiceTailServerStream) error {
	s.tails.Add(1)
	defer s.tails.Add(-1)
	if _, err := admit(ctx, readsAll); err != nil {
		return err
	}
	if request.GetPostings() && (request.GetPacked() || !s.runsLedger) {
		return connect.NewError(connect.CodeInvalidArgument, `"postings" needs a cluster that runs the ledger, and does not go with "packed"`)
	}
	transport.LetPause(ctx)
	until := uint64(math.MaxUint64)
	if request.Until != nil {
		until = request.GetUntil()
	}
	for next, sent := request.GetFrom(), time.Now(); ; {
		if err := ctx.Err(); err != nil { // A caller that has closed its half of the connection can still be written to.
			return err
		}
		r, err := s.beginProof(ctx, readsAll, demand{toEnd: request.GetUnproved()})
		if err != nil || next >= until {
			return err
		}
		response := &tallyv1.TailResponse{Verified: r.verified(), Certificate: r.note(), First: next}
		first := next
		if next < r.size() {
			if next, err = r.fillBatch(ctx, request, response, min(until, r.size())); err != nil {
				return err
			}
		}
		// Under load the log and the state hashes never pause, but what this tail waits for may still not come.
		if left := tailHeartbeat - time.Since(sent); next == first && left > 0 {
			if !r.awaitMore(ctx, next, left) { // A node that has halted waits for nothing.
				wait.Sleep(ctx, tailHeartbeat-time.Since(sent))
			}
			continue // Other answers may have shown more meanwhile.
		}
		if err := stream.Send(response); err != nil {
			return err
		}
		sent = time.Now()
	}
}

// awaitMore reports whether the entry at an index may have come within a time, or a state hash that passes it.
func (r reading) awaitMore(ctx context.Context, index uint64, within time.Duration) bool {
	gate.Rest(ctx)
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	if index >= r.newest.Size {
		_, err := r.Replica.Wait(ctx, max(index, index+1)) // index may be the largest number
		return err == nil
	}
	if index >= r.size() { // Its block is held back.
		return r.awaitShown(ctx, r.viewBetween(index+1, index+1)) == nil
	}
	if proved, err := r.Replica.Proved(); err == nil {
		proved.Release()
		if proved.Size > index { // Its proof is about to be had.
			return wait.Sleep(ctx, 10*time.Millisecond)
		}
	}
	proved, err := r.Replica.AwaitProved(ctx, index+1)
	if err == nil {
		proved.Release()
	}
	return err == nil
}

// state returns the newest agreed state hash, or nil if there is none yet.
func (r reading) state() (*tallyv1.StateProof, error) {
	p, err := r.Replica.StateProof()
	if errors.Is(err, replica.ErrNoStateHash) {
		return nil, nil //nolint:nilnil // having no state is not a failure
	}
	if err != nil {
		return nil, failure(err)
	}
	return proofpb.FromState(p), nil
}

// fillBatch adds entries from response.First toward end with their range proofs, and returns the next index.
// It adds none if the first waits for a state hash.
func (r reading) fillBatch(ctx context.Context, request *tallyv1.TailRequest, response *tallyv1.TailResponse, end uint64) (uint64, error) {
	first := response.GetFirst()
	var state *tallyv1.StateProof
	if !request.GetUnproved() {
		var err error
		if state, err = r.state(); err != nil {
			return 0, err
		}
	}
	proved := first < state.GetSize()
	if proved {
		end = min(end, state.GetSize())
	}
	records, err := r.readBatch(first, end, request, func(k verify.Kind) bool { return proved || request.GetUnproved() || !k.AwaitsStateHash() })
	if err == nil && len(records) == 0 {
		return first, nil
	}
	if err == nil && request.GetAttachments() {
		err = r.fetchAttachments(ctx, first, records)
	}
	if err != nil {
		return 0, failure(err)
	}
	response.Outcomes = request.GetPacked() && request.GetOutcomes()
	for i, record := range records {
		if !request.GetPacked() {
			response.Entries = append(response.Entries, entryMessage(first+uint64(i), record, request.GetAttachments()))
			continue
		}
		if !request.GetAttachments() {
			record.Entry = record.Entry.Thin()
		}
		if !request.GetOutcomes() {
			record.Result = verify.ResultOf(record.Result)
		}
		response.PackedEntries = record.Entry.Append(response.PackedEntries)
		(*wire.Writer)(&response.PackedResults).Bytes(record.Result)
	}
	if request.GetPostings() {
		if err := r.addPostings(ctx, response.GetEntries(), records); err != nil {
			return 0, failure(err)
		}
		response.Deeds = deedsOf(first, records)
	}
	end = first + uint64(len(records))
	anchor, anchorErr := r.store.Anchor(first)
	proof, proofErr := r.store.ProveConsistency(store.EntryTree, end, r.view.Size)
	response.Frontier, response.Proof = hashes(anchor.Entries.Peaks()), hashes(proof)
	if proved && anchorErr == nil && proofErr == nil {
		proof, proofErr = r.store.ProveConsistency(store.ResultTree, end, state.GetSize())
		response.State, response.ResultsFrontier, response.ResultsProof = state, hashes(anchor.Results.Peaks()), hashes(proof)
	}
	return end, failure(errors.Join(anchorErr, proofErr))
}

// readBatch reads about tailBatchBytes at most, and stops at the first entry that is not wanted.
func (r reading) readBatch(from, to uint64, request *tallyv1.TailRequest, wanted func(verify.Kind) bool) (records []store.Record, err error) {
	const overhead = 128
	size := 0
	err = r.store.Records(from, to, func(_ uint64, record store.Record) error {
		e := record.Entry
		if !wanted(e.Kind) {
			return errBatchFull
		}
		size += overhead + len(e.Command) + len(e.Attachment) + len(record.Result)
		if e.Withheld != nil && request.GetAttachments() {
			size += int(e.Withheld.Size)
		}
		if request.GetPostings() { // Those of a leg take up to six times its bytes.
			size += 6 * len(e.Command)
		}
		records = append(records, record)
		if size >= tailBatchBytes {
			return errBatchFull
		}
		return nil
	})
	if errors.Is(err, errBatchFull) || len(records) > 0 { // The next batch starts with the entry that failed.
		err = nil
	}
	return records, err
}

func deedsOf(first uint64, records []store.Record) (all []*tallyv1.Deed) {
	for i, record := range records {
		if deed := deeds.Of(record.Entry, verify.ResultOf(record.Result)); deed.Summary != "" {
			all = append(all, &tallyv1.Deed{Index: first + uint64(i), Asker: deed.Asker, Summary: strings.ToValidUTF8(deed.Summary, "\ufffd")})
		}
	}
	return all
}
