// Package feedtest has a log in memory, for the tests of the feed and the mesh.
package feedtest

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/feed/local"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// Log is a local.Log that verifies what it is given.
type Log struct {
	Served atomic.Int64                      // entries read for others
	Spoil  atomic.Pointer[func(*local.Span)] // changes or delays what is read
	Pruned atomic.Uint64                     // the first index that can be read
	Lost   atomic.Uint64                     // unless it is 0, the index of a damaged entry
	Stuck  sync.RWMutex                      // while it is locked, Accept waits

	mu      sync.Mutex
	trust   verify.Trust
	blocks  []verify.Block
	next    chan struct{}
	refused []error
}

// NewLog is empty.
func NewLog(g verify.Genesis) *Log {
	return &Log{trust: verify.NewTrust(logtest.Must(verify.NewHistory(g))), next: make(chan struct{})}
}

// Head is the log's end.
func (m *Log) Head() local.Head {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := local.Head{Size: m.trust.Size(), Trust: m.trust, Next: m.next}
	if len(m.blocks) > 0 {
		last := m.blocks[len(m.blocks)-1]
		h.Certificate, h.Order = last.Certificate, last.Order
	}
	return h
}

// Oldest is Pruned.
func (m *Log) Oldest() uint64 { return m.Pruned.Load() }

// Read gives at least one block, as a store does.
func (m *Log) Read(from uint64, maxBytes int) (local.Span, error) {
	m.mu.Lock()
	blocks := m.blocks
	m.mu.Unlock()
	i := slices.IndexFunc(blocks, func(b verify.Block) bool { return b.Certificate.Size > from })
	if i < 0 || from < m.Oldest() {
		return local.Span{}, errors.New("not held")
	}
	s := local.Span{First: from, Certificate: blocks[i].Certificate}
	for ; i < len(blocks) && len(s.Entries) < maxBytes && local.Mergeable(s.Certificate, blocks[i].Certificate); i++ {
		for _, run := range blocks[i].From(from).Runs {
			s.Entries = append(s.Entries, run.Bytes()...)
		}
		s.Certificate, s.Order = blocks[i].Certificate, blocks[i].Order
	}
	if lost := m.Lost.Load(); lost > 0 && from <= lost && lost < s.Certificate.Size {
		sound := 0
		for range lost - from {
			sound += logtest.Must(verify.EntrySize(s.Entries[sound:]))
		}
		s.Entries = s.Entries[:sound]
		return s, errors.New("damaged")
	}
	m.Served.Add(int64(s.Certificate.Size - from))
	if spoil := m.Spoil.Load(); spoil != nil {
		(*spoil)(&s)
	}
	return s, nil
}

// Accept extends the log.
func (m *Log) Accept(b verify.Block) error {
	m.Stuck.RLock()
	defer m.Stuck.RUnlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	trust, verified, err := m.trust.Extend(b.From(m.trust.Size()))
	if err != nil {
		if !errors.Is(err, verify.ErrStale) {
			m.refused = append(m.refused, err)
		}
		return err
	}
	m.trust, m.blocks = trust, append(m.blocks, verified.Block())
	close(m.next)
	m.next = make(chan struct{})
	return nil
}

// Copy accepts true blocks, of which it may have some already.
func (m *Log) Copy(blocks []verify.Block) error {
	for _, b := range blocks {
		if err := m.Accept(b); err != nil && !errors.Is(err, verify.ErrStale) {
			return err
		}
	}
	return nil
}

// Refusals is why each block was refused.
func (m *Log) Refusals() []error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clone(m.refused)
}

// Entry reads one entry.
func (m *Log) Entry(index uint64) verify.Entry {
	return logtest.Must(verify.ParseRun(logtest.Must(m.Read(index, 1)).Entries)).Entry(0)
}

// FlipBit spoils the last attachment of a span.
func FlipBit(s *local.Span) { s.Entries[len(s.Entries)-1] ^= 1 }
