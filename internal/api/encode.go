package api

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/feed"
	"tally/internal/storage/store"
	"tally/verify"
)

func (r reading) note() string { return string(r.view.Certificate.Note()) }

func hashes(list []verify.Hash) [][]byte { return proofpb.List(list) }

// entryMessage describes an entry, with its attachment if that is wanted and at hand.
func entryMessage(index uint64, record store.Record, attachment bool) *tallyv1.Entry {
	outcome := verify.ParseOutcome(record.Result)
	m := proofpb.FromEntry(index, record.Entry, outcome.Result, attachment)
	m.Stamp = proofpb.FromStamp(outcome.Stamp())
	return m
}

// provedEntryBytes is for an entry's message and proofs.
const provedEntryBytes = 2 << 10

// provedEntry is entryMessage with the inclusion proof under the view's certificate.
func (r reading) provedEntry(ctx context.Context, index uint64, record store.Record, attachment bool) (*tallyv1.Entry, error) {
	size := provedEntryBytes + len(record.Entry.Command) + len(record.Entry.Attachment) + len(record.Result)
	if attachment && record.Entry.Withheld != nil {
		size += int(record.Entry.Withheld.Size)
	}
	if err := gate.Spend(ctx, size); err != nil {
		return nil, err
	}
	records := []store.Record{record}
	if attachment {
		if err := r.fetchAttachments(ctx, index, records); err != nil {
			return nil, err
		}
	}
	proof, err := r.store.ProveInclusion(store.EntryTree, index, r.view.Size)
	m := entryMessage(index, records[0], attachment)
	m.Proof = hashes(proof)
	return m, failure(err)
}

// fetchAttachments fills in what a thin learner left out of consecutive records. It takes only
// bytes that match the verified entry.
func (s *Server) fetchAttachments(ctx context.Context, first uint64, records []store.Record) error {
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	const attempts = 3 // Fetch tries another peer each time
	var fetched []verify.Entry
	lost := s.Replica.Trust().History().Genesis().Lost()
	for i, failures := 0, 0; i < len(records); {
		index, entry := first+uint64(i), &records[i].Entry
		var err error
		if entry.Withheld != nil && !lost.Has(index) {
			try := ctx
			if failures == 0 {
				try = feed.FirstTry(ctx)
			}
			if fetched, err = s.fetchOne(try, entry, fetched, index, first+uint64(len(records))); err != nil {
				failures++
				if failures == attempts {
					return failure(fmt.Errorf("this node lacks the attachment of entry %d, and could not fetch it: %w", index, err))
				}
				continue
			}
		}
		fetched, i = fetched[min(1, len(fetched)):], i+1
	}
	return nil
}

// fetchOne fills one entry from fetched, which starts at its index, and fetches more if that is empty.
func (s *Server) fetchOne(ctx context.Context, entry *verify.Entry, fetched []verify.Entry, index, end uint64) (_ []verify.Entry, err error) {
	if len(fetched) == 0 && s.Fetch != nil {
		if fetched, err = s.Fetch(ctx, index, end); err != nil {
			return nil, err
		}
	}
	if len(fetched) == 0 || fetched[0].Withheld != nil || fetched[0].Digest() != *entry.Withheld {
		return nil, errors.New("no peer sent the right bytes")
	}
	entry.Attachment, entry.Withheld = fetched[0].Attachment, nil
	return fetched, nil
}

// handoversAfter encodes the next membership changes that follow an epoch.
func handoversAfter(history *verify.History, epoch uint64) [][]byte {
	return handoversBetween(history, epoch, history.Membership().Epoch)
}

// handoversWithin leaves out those past a verified prefix, which a snapshot may have brought.
func handoversWithin(prefix verify.Trust, epoch uint64) [][]byte {
	return handoversBetween(prefix.History(), epoch, prefix.Era().Membership.Epoch)
}

func handoversBetween(history *verify.History, epoch uint64, last verify.Epoch) (encoded [][]byte) {
	const most = 1000
	if epoch >= uint64(last) {
		return nil
	}
	for _, h := range history.Handovers() {
		if uint64(h.Membership.Epoch) > epoch && h.Membership.Epoch <= last && len(encoded) < most {
			encoded = append(encoded, h.Append(nil))
		}
	}
	return encoded
}
