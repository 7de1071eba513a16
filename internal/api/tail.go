package api

import (
	"context"
	"errors"
	"math"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wire"
	"tally/internal/replica"
	"tally/internal/storage/store"
	"tally/verify"
)

const (
	maxTails = 256
	// A tail holds one batch at a time, so one that reads slowly only slows itself.
	tailBatchBytes = 1 << 20
	tailHeartbeat  = time.Second
)

var errBatchFull = errors.New("the batch is full")

// Tail implements LogService.
func (s *Server) Tail(ctx context.Context, request *tallyv1.TailRequest, stream tallyv1connect.LogServiceTailServerStream) error {
	defer s.tails.Add(-1)
	if s.tails.Add(1) > maxTails {
		return connect.Errorf(connect.CodeResourceExhausted, "this node serves %d tails already; ask another", maxTails)
	}
	until := uint64(math.MaxUint64)
	if request.Until != nil {
		until = request.GetUntil()
	}
	for next := request.GetFrom(); ; {
		r, err := s.beginProof(ctx, readsAll, replica.Freshness{})
		if err != nil || next >= until {
			return err
		}
		response := &tallyv1.TailResponse{Verified: r.verified(), Certificate: r.note(), First: next}
		if next < r.view.Size {
			next, err = r.fillBatch(ctx, request, response, min(until, r.view.Size))
		} else if s.grows(ctx, next) {
			continue
		}
		if err == nil {
			err = stream.Send(response)
		}
		if err != nil {
			return err
		}
	}
}

// grows reports whether the log passes size before a heartbeat is due.
func (s *Server) grows(ctx context.Context, size uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, tailHeartbeat)
	defer cancel()
	_, err := s.Replica.Wait(ctx, max(size, size+1)) // size may be the largest number
	return err == nil
}

// fillBatch adds entries from response.First toward end with their range proof, and returns the next index.
func (r reading) fillBatch(ctx context.Context, request *tallyv1.TailRequest, response *tallyv1.TailResponse, end uint64) (uint64, error) {
	first := response.GetFirst()
	records, err := r.readBatch(first, end, request.GetAttachments())
	if err == nil && request.GetAttachments() {
		err = r.fetchAttachments(ctx, first, records)
	}
	if err != nil {
		return 0, failure(err)
	}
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
	end = first + uint64(len(records))
	anchor, anchorErr := r.store.Anchor(first)
	proof, proofErr := r.store.ProveConsistency(store.EntryTree, end, r.view.Size)
	response.Frontier, response.Proof = hashes(anchor.Entries.Peaks()), hashes(proof)
	return end, failure(errors.Join(anchorErr, proofErr))
}

// readBatch reads at least one record, and about tailBatchBytes at most.
func (r reading) readBatch(from, to uint64, attachments bool) (records []store.Record, err error) {
	const overhead = 128
	size := 0
	err = r.store.Records(from, to, func(_ uint64, record store.Record) error {
		e := record.Entry
		size += overhead + len(e.Command) + len(e.Attachment) + len(record.Result)
		if e.Withheld != nil && attachments {
			size += int(e.Withheld.Size)
		}
		if records = append(records, record); size >= tailBatchBytes {
			return errBatchFull
		}
		return nil
	})
	if errors.Is(err, errBatchFull) {
		err = nil
	}
	return records, err
}
