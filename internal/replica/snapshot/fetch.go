package snapshot

import (
	"context"
	"errors"
	"fmt"
	"net"

	"tally/internal/net/frame/jsonframe"
	"tally/machine"
	"tally/verify"
)

// maxOffer bounds what a source can make a fetcher hold before anything is checked.
const maxOffer = 64 << 20

// Request says what a node needs of a snapshot.
type Request struct {
	// History is what the node knows already: at least the genesis.
	History *verify.History
	// MinSize refuses a snapshot that is too old to help.
	MinSize uint64
	// Refuse, if set, may turn a true offer down before any part is sent.
	Refuse func(Offer) error
	// Progress, if set, is told the bytes held and their total.
	Progress func(held, total int64)
}

// Fetched is a whole, checked snapshot. The caller commits or discards its Draft.
type Fetched struct {
	Offer
	Trust verify.Trust
	Draft *Draft
}

// Fetch takes the snapshot that the peer on conn offers, and closes conn. It asks only for the parts
// that an earlier fetch has not left in the folder, whichever peer or snapshot they came from.
func (f *Folder) Fetch(ctx context.Context, conn net.Conn, request Request) (*Fetched, error) {
	l, done, err := ask(ctx, conn, msgAskSnapshot, nil)
	defer done()
	if err != nil {
		return nil, err
	}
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
	if err = jsonframe.Unmarshal(text, &got.Offer); err != nil {
		return nil, fmt.Errorf("the offer is unreadable: %w", err)
	}
	if got.Trust, err = got.Check(request.History); err != nil {
		return nil, fmt.Errorf("the offer is false: %w", err)
	}
	if got.Manifest.Size < request.MinSize {
		return nil, fmt.Errorf("its snapshot at index %d is too old: this node needs one from index %d on", got.Manifest.Size, request.MinSize)
	}
	if request.Refuse != nil {
		if err := request.Refuse(got.Offer); err != nil {
			return nil, err
		}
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
	var lacking []int
	buf, held := make([]byte, machine.PartSize), int64(0)
	for part := range m.Parts {
		if data, err := readPart(got.Draft.file, m, part, buf); err == nil {
			held += int64(len(data))
		} else {
			lacking = append(lacking, part)
		}
	}
	if err := l.send(msgWant, encodeWant(lacking)); err != nil {
		return err
	}
	for _, part := range lacking {
		data, err := l.receive(msgPart, machine.PartSize, frameTimeout)
		if err != nil {
			return err
		}
		if err := m.checkPart(part, data, machine.PartDigest); err != nil {
			return err
		}
		if err := got.Draft.writePart(m, part, data); err != nil {
			return err
		}
		held += int64(len(data))
		if request.Progress != nil {
			request.Progress(held, m.Bytes)
		}
	}
	return nil
}
