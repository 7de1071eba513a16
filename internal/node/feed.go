package node

import (
	"tally/internal/feed"
	"tally/internal/replica"
	"tally/verify"
)

// feedLog is the replica as the feed needs it.
type feedLog struct{ replica *replica.Replica }

func (l feedLog) Head() feed.Head {
	view := l.replica.View()
	return feed.Head{Size: view.Size, Certificate: view.Certificate, Order: view.Order, Membership: view.Trust.History().Membership(), Next: view.Next}
}

func (l feedLog) Oldest() uint64 { return l.replica.Store().First() }

func (l feedLog) Read(from uint64, maxBytes int) (feed.Chunk, error) {
	span, err := l.replica.Store().Read(from, maxBytes)
	return feed.Chunk{First: span.First, Entries: [][]byte{span.Entries}, Certificate: span.Certificate, Order: span.Order}, err
}

func (l feedLog) Accept(block verify.Block) error {
	_, err := l.replica.Accept(block, nil)
	return err
}
