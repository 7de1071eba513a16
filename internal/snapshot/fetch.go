package snapshot

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"

	"tally/machine"
	"tally/verify"
)

// Limits on what a source can make a fetcher hold.
const (
	maxOffer     = 64 << 20
	maxRecentIDs = 1 << 26
)

// Request says what a node needs of a snapshot.
type Request struct {
	// History is what the node knows already: at least the genesis.
	History *verify.History
	// MinSize refuses a snapshot that is too old to help.
	MinSize uint64
	// IDsAbove, if the snapshot's index is past it, asks for the recent ids too. They carry
	// no proof of being complete, so only a voter's word will do. Nil never asks.
	IDsAbove *uint64
	// Progress, if set, is told the bytes held and their total.
	Progress func(held, total int64)
}

// Fetched is a whole, checked snapshot. The caller commits or discards its Draft.
type Fetched struct {
	Offer
	Trust verify.Trust
	IDs   []RecentID
	Draft *Draft
}

// Fetch takes the snapshot that the peer on conn offers, and closes conn. It asks only for the parts
// that an earlier fetch has not left in the folder, whichever peer or snapshot they came from.
func (f *Folder) Fetch(ctx context.Context, conn net.Conn, request Request) (*Fetched, error) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	l := newLink(conn)
	got, err := l.receiveOffer(request)
	if err != nil {
		return nil, err
	}
	if got.Draft, err = f.draft(fetchingName); err != nil {
		return nil, err
	}
	if err := got.fill(l, request); err != nil {
		return nil, errors.Join(err, got.Draft.Suspend())
	}
	return got, nil
}

func (l *link) receiveOffer(request Request) (*Fetched, error) {
	text, err := l.receive(msgOffer, maxOffer, frameTimeout)
	if err != nil {
		return nil, err
	}
	return parseOffer(text, request)
}

func parseOffer(text []byte, request Request) (got *Fetched, err error) {
	got = &Fetched{}
	if err := json.Unmarshal(text, &got.Offer); err != nil {
		return nil, fmt.Errorf("the offer is unreadable: %w", err)
	}
	if got.Trust, err = got.Check(request.History); err != nil {
		return nil, fmt.Errorf("the offer is false: %w", err)
	}
	if got.Manifest.Size < request.MinSize {
		return nil, fmt.Errorf("its snapshot at index %d is too old: this node needs one from index %d on", got.Manifest.Size, request.MinSize)
	}
	// The source's copy of the witnesses is under no hash, so take the ones that were proved.
	for i, w := range got.Proof.Witnesses {
		w.Proof = nil
		got.Manifest.Witnesses[i] = w
	}
	return got, nil
}

func (got *Fetched) fill(l *link, request Request) error {
	m := got.Manifest
	q := want{ids: request.IDsAbove != nil && m.Size > *request.IDsAbove}
	buf, held := make([]byte, machine.PartSize), int64(0)
	for part := range m.Parts {
		if data, err := readPart(got.Draft.file, m, part, buf); err == nil {
			held += int64(len(data))
		} else {
			q.parts = append(q.parts, part)
		}
	}
	if err := l.send(msgWant, q.encode()); err != nil {
		return err
	}
	for _, part := range q.parts {
		data, err := l.receive(msgPart, machine.PartSize, frameTimeout)
		if err != nil {
			return err
		}
		if err := m.checkPart(part, data); err != nil {
			return err
		}
		if err := got.Draft.writePart(m, part, data); err != nil {
			return err
		}
		if held += int64(len(data)); request.Progress != nil {
			request.Progress(held, m.Bytes)
		}
	}
	if q.ids {
		return got.receiveIDs(l)
	}
	return nil
}

func (got *Fetched) receiveIDs(l *link) error {
	for len(got.IDs) <= maxRecentIDs {
		body, err := l.receive(msgIDs, machine.PartSize, frameTimeout)
		if err != nil || len(body) == 0 {
			return err
		}
		if got.IDs, err = parseIDs(got.IDs, body); err != nil {
			return err
		}
	}
	return fmt.Errorf("the source lists over %d recent ids", maxRecentIDs)
}
