package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// interrupted is a disk that does something else before it opens a file, once a count has run down.
type interrupted struct {
	disk.FS
	opens int
	by    func()
}

func (d *interrupted) OpenFile(name string, flag int) (disk.File, error) {
	if d.opens--; d.opens == 0 {
		d.by()
	}
	return d.FS.OpenFile(name, flag)
}

func wantNoTraceOfDamage(t *testing.T, s *Store) {
	t.Helper()
	for len(s.repairs.requests) > 0 {
		testkit.Must(t, s.repairs.mendEntries(<-s.repairs.requests))
	}
	if alarms := s.options.Alarms.List(); len(alarms) > 0 || !s.Sound() {
		t.Errorf("the store takes itself for damaged: %v", alarms)
	}
	for _, in := range []*stream{s.log, s.tiles} {
		if first := logtest.Must(listSegments(in.fs, in.dir))[0].at; first < in.progress().start {
			t.Errorf("%s has come back", in.name(first))
		}
	}
}

func TestNoReaderTakesAPruneForDamage(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	place := h.archived(t)
	whole, _ := h.stopped(t)
	failure := func(_ any, err error) error { return err }
	orPruned := func(_ Span, err error) error {
		if errors.Is(err, ErrPruned) && !errors.Is(err, ErrDamaged) {
			return nil
		}
		return err
	}
	for name, read := range map[string]func(*Store) error{
		"record":  func(s *Store) error { return failure(s.Record(5)) },
		"records": func(s *Store) error { return s.Records(0, 300, func(uint64, Record) error { return nil }) },
		"result":  func(s *Store) error { return failure(s.Result(5)) },
		"leaf":    func(s *Store) error { return failure(s.Leaf(5)) },
		"anchor":  func(s *Store) error { return failure(s.Anchor(5)) },
		"proof":   func(s *Store) error { return failure(s.ProveConsistency(EntryTree, 5, 700)) },
		"span":    func(s *Store) error { return orPruned(s.Read(5, 1)) },
		"lookup": func(s *Store) error {
			_, _, err := s.Lookup(h.Entries[5].ID)
			return err
		},
		"reread": func(s *Store) error {
			_, _, err := s.Reread(context.Background(), 0, 300)
			return err
		},
		"repair": func(s *Store) error { return s.repairs.reportRepair(s.repairs.mendEntries(0)) },
		"scrub": func(s *Store) error {
			s.repairs.scrub(&pass{end: 300})
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for opens, pruned := 1, true; pruned && !t.Failed(); opens++ {
					fsys := &interrupted{FS: whole.Clone()}
					o := h.retaining(fsys, place)
					o.Fetch = h.fetch
					s := open(t, o)
					fsys.opens, fsys.by = opens, func() { testkit.Must(t, pruneTo(s, 2*pack)) }
					if err := read(s); err != nil {
						t.Errorf("with a prune before file %d: %v", opens, err)
					}
					if pruned, fsys.opens = s.First() > 0, 0; !pruned && opens == 1 {
						t.Error("nothing was pruned")
					}
					wantNoTraceOfDamage(t, s)
				}
			})
		})
	}
}

func TestARepairBringsBackNoFileThatWasPrunedMeanwhile(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	fsys, s := h.stopped(t)
	flip(t, s.log, slotOf(t, s, 10).bytes.at+30)
	o := h.retaining(fsys, h.archived(t))
	o.Fetch = func(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
		testkit.Must(t, pruneTo(s, 2*pack))
		return h.fetch(ctx, from, to)
	}
	s = open(t, o)
	if r, err := s.Record(10); err != nil || r.Entry.ID != h.Entries[10].ID || s.First() == 0 {
		t.Errorf("the log starts at %d, and gives %v: %v", s.First(), r.Entry.ID, err)
	}
	wantNoTraceOfDamage(t, s)
}
