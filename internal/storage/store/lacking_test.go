package store

import (
	"context"
	"errors"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAStoreIsNotWholeUntilItsLostFilesAreBack(t *testing.T) {
	t.Parallel()
	h := newHistory(2000, 30)
	fsys, s := h.stopped(t)
	testkit.Must(t, errors.Join(fsys.Remove(s.log.name(0)), fsys.Remove(s.log.name(s.log.length))))
	o, withheld := h.options(fsys), true
	o.Fetch = func(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
		if withheld && from == 0 {
			return nil, errors.New("no peer")
		}
		return h.fetch(ctx, from, to)
	}
	for range 2 { // The second start finds files of the right length, with a hole.
		if s = open(t, o); s.Whole() || !hasAlarm(o, alarmDamaged) {
			t.Fatalf("it counts as whole; %v", o.Alarms.List())
		}
		if s.repairs.mendFiles() == nil || s.Whole() {
			t.Fatal("it counts as whole without its first entries")
		}
		testkit.Must(t, errors.Join(s.log.lengthen(0, s.log.length), s.Close()))
	}
	withheld, s = false, open(t, o)
	if testkit.Must(t, s.repairs.reportRepair(s.repairs.mendFiles())); !s.Whole() || hasAlarm(o, alarmDamaged) {
		t.Fatalf("it does not count as whole; %v", o.Alarms.List())
	}
	if s = open(t, h.options(fsys.Crash(nil))); !s.Whole() {
		t.Fatal("the next start misses the files again")
	}
	h.check(t, s, 0)
}

func TestAPrunedStoreMissesOnlyTheFilesThatItKeeps(t *testing.T) {
	t.Parallel()
	h, fsys, first := prunedPastAHighTile(t, 16<<10)
	s := open(t, h.options(fsys))
	if !s.Whole() {
		t.Fatal("it misses what it has pruned")
	}
	at := slotOf(t, s, first).bytes.at
	testkit.Must(t, errors.Join(s.Close(), fsys.Remove(s.log.name(at-at%s.log.length))))
	if open(t, h.options(fsys)).Whole() {
		t.Fatal("it counts as whole without its first file")
	}
}

func TestAStoreThatHasLostItsLogClaimsNoEntries(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(900, 30), disk.NewMem()
	s := open(t, h.options(fsys))
	h.fill(t, s)
	s.Stage([]byte("vote"))
	testkit.Must(t, errors.Join(s.Close(), disk.RemoveAll(fsys, logPath)))
	if s = open(t, h.options(fsys)); !s.Damaged() || s.Size() != 0 {
		t.Fatalf("it claims %d entries; damaged: %v", s.Size(), s.Damaged())
	}
	h.fill(t, s)
	h.checkFeed(t, s, 1)
}

func TestMendedFilesGetCertificatesBack(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("recertify")}
	for range 300 {
		h.Fill(9)
	}
	h.catchUp()
	fsys, s := h.stopped(t)
	peer := open(t, h.options(fsys.Clone()))
	for n := range Position(6) {
		testkit.Must(t, fsys.Remove(s.log.name(n*s.log.length)))
	}
	o := h.options(fsys)
	o.Fetch, o.FetchEnding = h.fetch, func(_ context.Context, size uint64) (verify.Certificate, []byte, error) {
		span, err := peer.Read(size-1, 1)
		if size%5 == 0 {
			span.Certificate.Time++ // So its signatures are false.
		}
		return span.Certificate, span.Order, err
	}
	s = open(t, o)
	testkit.Must(t, s.repairs.mendFiles())
	h.check(t, s, 0)
	h.checkFeed(t, s, 1)
	for from := uint64(0); from < s.Size(); from += 50 {
		if span, err := s.Read(from, 1); err != nil || len(span.Entries) > int(s.log.length) {
			t.Fatalf("from index %d, %d bytes come before a certificate: %v", from, len(span.Entries), err)
		}
	}
}
