// Package archivetest lets a test archive a log without a store.
package archivetest

import (
	"tally/internal/storage/archive"
	"tally/internal/testing/kit/logtest"
)

// Source is an archive.Source in memory.
type Source struct {
	*logtest.Log
	Results    [][]byte
	ResultTree logtest.Tree
}

// NewSource pairs a finished log with one result for each entry.
func NewSource(log *logtest.Log, results [][]byte) *Source {
	s := &Source{Log: log, Results: results}
	for _, result := range results {
		s.ResultTree.Push(result)
	}
	return s
}

// Anchor returns both trees at a size.
func (s *Source) Anchor(size uint64) (archive.Anchor, error) {
	return archive.Anchor{Entries: s.Tree.Frontier(size), Results: s.ResultTree.Frontier(size)}, nil
}

// Records yields the records from one index up to another.
func (s *Source) Records(from, to uint64, yield func(archive.Record) error) error {
	for i := from; i < to; i++ {
		if err := yield(archive.Record{Entry: s.Entries[i], Result: s.Results[i]}); err != nil {
			return err
		}
	}
	return nil
}

// Seal proves a prefix under the log's last certificate.
func (s *Source) Seal(size uint64) (archive.Seal, error) {
	return archive.Seal{Certificate: s.Certificate(), Consistency: s.Tree.Consistency(size, s.Tree.Size()), Handovers: s.Handovers}, nil
}
