package voter

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/consensus"
	testkit "tally/internal/testing/kit"
	"tally/verify"
)

func opaques(count int) (entries []verify.Entry) {
	for i := range count {
		entries = append(entries, verify.Entry{ID: verify.NewID(int64(i), [10]byte{}), Kind: verify.KindOpaque, Attachment: []byte{byte(i), 1, 2}})
	}
	return entries
}

// sealAndReport takes entries through an intake, with harm done to their encoding before it is hashed.
func sealAndReport(t *testing.T, entries []verify.Entry, sums []uint64, harm func(raw []byte), refused []error) (outcomes []Outcome) {
	t.Helper()
	v := &Voter{}
	v.intake.set(nil, 0)
	testkit.Must(t, v.SubmitSummed(entries, sums, nil, nil, func(o []Outcome) { outcomes = o }))
	raw, sums, p := v.intake.take()
	harm(raw)
	b := sealed{parcel: p}
	b.seal(raw, sums)
	b.leaveOut(refused)
	batch := &consensus.Batch{Run: b.run, Sum: b.sum}
	if b.run.Len() == 0 {
		v.intake.fail(b.parcel, ErrUnavailable)
		return outcomes
	}
	if batch.Spoiled() {
		t.Error("the batch's checksum is not of its bytes")
	}
	v.intake.report(placed{Placed: consensus.Placed{Batch: batch, Indexes: make([]uint64, b.run.Len())}, parcel: b.parcel})
	return outcomes
}

func TestNoFlipInTheIntakeReachesABatch(t *testing.T) {
	entries := opaques(3)
	for bit := range 8 * 3 * len(entries[0].Append(nil)) {
		outcomes := sealAndReport(t, entries, nil, func(raw []byte) { raw[bit/8] ^= 1 << (bit % 8) }, nil)
		if !slices.ContainsFunc(outcomes, func(o Outcome) bool { return o.Err != nil }) {
			t.Errorf("bit %d went unseen", bit)
		}
		for i, o := range outcomes {
			if o.Err == nil && o.Leaf != entries[i].Leaf() {
				t.Errorf("bit %d: entry %d was batched with other bytes", bit, i)
			}
		}
	}
}

func TestOnlyTheRefusedEntriesAreLeftOut(t *testing.T) {
	entries := opaques(4)
	sums := []uint64{Checksum(entries[0].Leaf()), 1, 0, 0}
	outcomes := sealAndReport(t, entries, sums, func([]byte) {}, []error{nil, ErrWindowFull, nil})
	for i, want := range []error{nil, ErrChecksum, ErrWindowFull, nil} {
		if o := outcomes[i]; !errors.Is(o.Err, want) || want == nil && o.Leaf != entries[i].Leaf() {
			t.Errorf("entry %d: %+v, want %v", i, o, want)
		}
	}
}

func TestTheAlarmOfDamagedMemoryStandsAndThenClears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := &Voter{}
		raised := func() bool {
			return slices.ContainsFunc(v.intakeConditions(consensus.Report{}), func(c condition) bool { return c.code == "memory_damaged" })
		}
		before := raised()
		v.spoiled.note()
		time.Sleep(spoilageMemory / 2)
		during := raised()
		time.Sleep(spoilageMemory / 2)
		if before || !during || raised() {
			t.Errorf("raised before %v, during %v, after %v", before, during, raised())
		}
	})
}

func TestARefusalForAFullWindowEndsItsSeriesInLaterBatchesToo(t *testing.T) {
	v, one, other := &Voter{}, new(Series), new(Series)
	v.intake.set(nil, 0)
	batch := func(series []*Series, refused ...error) []error {
		testkit.Must(t, v.SubmitSummed(opaques(len(series)), nil, series, nil, func([]Outcome) {}))
		raw, sums, p := v.intake.take()
		b := sealed{parcel: p}
		b.seal(raw, sums)
		b.leaveOut(refused)
		b.refuseFollowers()
		return b.refused
	}
	got := batch([]*Series{one, one, nil, other, one}, nil, ErrWindowFull, nil, nil, nil)
	if !slices.Equal(got, []error{nil, ErrWindowFull, nil, nil, ErrBehindRefusal}) {
		t.Errorf("its own batch: %v", got)
	}
	if got := batch([]*Series{other, one}); !slices.Equal(got, []error{nil, ErrBehindRefusal}) {
		t.Errorf("the next: %v", got)
	}
}

// The report of a lost batch waits behind the commits, and by then the core may have a new lane.
func TestALostBatchEndsItsSeriesBeforeItIsReported(t *testing.T) {
	batch, series := &consensus.Batch{}, new(Series)
	s := &session{batches: map[*consensus.Batch]parcel{batch: {submissions: []submission{{entries: 1, series: []*Series{series}}}}}}
	s.locate(consensus.Commit{Placed: []consensus.Placed{{Batch: batch}}})
	if !series.broken.Load() || s.lostBatches.Load() != 1 {
		t.Errorf("the series has ended: %v, and %d batches count as lost", series.broken.Load(), s.lostBatches.Load())
	}
}
