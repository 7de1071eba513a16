package api

import (
	"context"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/storage/store"
)

// severed answers with an entry that only an earlier certificate proves. The answer is still of the node's one verified index.
func (r *reading) severed(ctx context.Context, request *tallyv1.GetEntryRequest) (*tallyv1.GetEntryResponse, error) {
	index := request.GetIndex()
	if err := r.exposeEntry(ctx, index); err != nil {
		return nil, err
	}
	found, err := r.store.Severed(r.newest.Trust.History(), index)
	if err == nil {
		err = r.mayRead(found.Entry)
	}
	if err == nil {
		err = r.exposeEntry(ctx, found.Certificate.Size-1)
	}
	record := store.Record{Entry: found.Entry}
	if err == nil && request.GetReplay() {
		waiting, cancel := context.WithTimeout(ctx, maxWait)
		defer cancel()
		record.Result, err = r.Replica.SeveredOutcome(waiting, found)
	}
	if err != nil {
		return nil, failure(err)
	}
	entry, err := r.wholeEntry(ctx, index, record, request.GetAttachment())
	if err != nil {
		return nil, err
	}
	entry.Proof = hashes(found.Proof)
	return &tallyv1.GetEntryResponse{Verified: r.verified(), Certificate: r.note(), Entry: entry, EarlierCertificate: string(found.Certificate.Note())}, nil
}
