package store

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

func replayed(t *testing.T, s *Store) (records [][]byte) {
	testkit.Must(t, s.Replay(func(_ Position, data []byte) error {
		records = append(records, data)
		return nil
	}))
	return records
}

func TestBorrowedRecordsAreReadAndWrittenAsAnyOthers(t *testing.T) {
	t.Parallel()
	o := newHistory(0, 0).options(disk.NewMem())
	s := open(t, o)
	var want [][]byte
	var others sync.WaitGroup
	for i := range 300 {
		record := make([]byte, i*i%9001)
		_, _ = rand.Read(record)
		if head := min(len(record), i%20); i%3 == 0 {
			s.Stage(record)
		} else {
			s.StageBorrowing(record[:head], record[head:], checksum(record[head:]))
		}
		want = append(want, record)
		if staged := want; i%7 == 0 {
			others.Go(func() { testkit.Must(t, s.Sync()) })
		} else if i%31 == 0 {
			others.Go(func() {
				if !slices.EqualFunc(replayed(t, s)[:len(staged)], staged, bytes.Equal) {
					t.Errorf("the first %d records differ", len(staged))
				}
			})
		}
	}
	others.Wait()
	testkit.Must(t, s.Close())
	if !slices.EqualFunc(replayed(t, open(t, o)), want, bytes.Equal) {
		t.Error("the stored records differ")
	}
}

func TestAPayloadThatHasChangedNeverReachesTheDisk(t *testing.T) {
	t.Parallel()
	o := newHistory(0, 0).options(disk.NewMem())
	s, payload := open(t, o), make([]byte, 100_000)
	s.Stage([]byte("a vote"))
	testkit.Must(t, s.Sync())
	s.StageBorrowing([]byte("a batch"), payload, checksum(payload))
	s.Stage([]byte("the vote for it"))
	payload[90_000] ^= 1
	testkit.WantError(t, s.Sync(), ErrSpoiled)
	<-s.Failed()
	_ = s.Close()
	if s = open(t, o); s.Damaged() || len(replayed(t, s)) != 1 {
		t.Errorf("it has %d records, and is damaged: %v", len(replayed(t, s)), s.Damaged())
	}
}
