package voter

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"

	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// Whole voters are tested on real clusters, in package node. These tests cover what is hard to reach there.

func TestAKeyIsDurableOnceItIsAdded(t *testing.T) {
	fsys, first := disk.NewMem(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testkit.Must(t, SeedKey(fsys, "/data", first))
	keys, err := openKeyring(fsys, "/data")
	testkit.Must(t, err)
	second, err := keys.add(notary.Binding{})
	testkit.Must(t, err)
	keys, err = openKeyring(fsys.Crash(nil), "/data")
	testkit.Must(t, err)
	if want := []verify.PublicKey{verify.PublicKeyOf(first), second}; keys.damaged || !slices.Equal(keys.public(), want) {
		t.Errorf("after a power cut the keys are %v, not %v", keys.public(), want)
	}
}

func FuzzKeyring(f *testing.F) {
	fsys := disk.NewMem()
	path := newKeyring(fsys, "/data").path
	if err := SeedKey(fsys, "/data", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))); err != nil {
		f.Fatal(err)
	}
	good, err := disk.ReadFile(fsys, path)
	if err != nil {
		f.Fatal(err)
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		f.Add(flipped)
		f.Add(good[:i])
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		testkit.Must(t, disk.WriteFile(fsys, path, raw))
		if keys, err := openKeyring(fsys, "/data"); !slices.Equal(raw, good) && err == nil && (!keys.damaged || len(keys.public()) > 0) {
			t.Errorf("a changed file gave the keys %v", keys.public())
		}
	})
}

func TestAFullIntakeRefusesClientsUntilItHasAnswered(t *testing.T) {
	v := &Voter{}
	v.intake.set(nil, 0)
	big := []verify.Entry{{Kind: verify.KindOpaque, Attachment: make([]byte, verify.MaxPayload)}}
	taken, answered := 0, 0
	done := func(o []Outcome) {
		if len(o) == 1 && errors.Is(o[0].Err, ErrUnavailable) {
			answered++
		}
	}
	for v.Submit(big, done) == nil {
		taken++
	}
	if err := v.Submit(big, done); !errors.Is(err, ErrFull) || taken != 15 {
		t.Fatalf("it took %d MiB and then said %v", taken, err)
	}
	_, _, waiting := v.intake.take()
	v.intake.fail(waiting, ErrUnavailable)
	if answered != taken {
		t.Errorf("%d of %d were told to send again", answered, taken)
	}
	testkit.Must(t, v.Submit(big, done))
	for _, kind := range []verify.Kind{verify.KindMembership, verify.KindBarrier, verify.KindCheckpoint, verify.KindStateHash} {
		if v.Submit([]verify.Entry{{Kind: kind}}, done) == nil {
			t.Errorf("a client could submit a %v entry", kind)
		}
	}
}

func TestQueuedBlocksMergeButNeverAcrossAMembership(t *testing.T) {
	log, q := logtest.New("merge"), newCommitQueue(0)
	trust := verify.NewTrust(log.History())
	for _, b := range []verify.Block{log.Fill(3), log.Fill(2), log.Readmit(1), log.Fill(4), log.Fill(1)} {
		q.push(commit{block: &b, at: make([]store.Position, len(b.Runs))})
	}
	for _, want := range []uint64{6, 11} {
		c := q.unchecked.take()
		var err error
		trust, _, err = trust.Extend(*c.block)
		testkit.Must(t, err)
		if trust.Size() != want || len(c.at) != len(c.block.Runs) {
			t.Errorf("a merged block ends at %d, not %d, with %d places for %d runs", trust.Size(), want, len(c.at), len(c.block.Runs))
		}
	}
}

func TestABatchThatWasWrittenAgainKeepsItsNewPlace(t *testing.T) {
	j, batch := journal{first: 1, at: map[*consensus.Batch]store.Position{}}, &consensus.Batch{}
	source := []consensus.Source{{Batch: batch, Offset: 5}}
	j.add(batch, 100, 17)
	j.add(batch, 200, 17)
	j.add(consensus.Stamp{}, 300, 0)
	if kept, at := j.release(2), j.locate(source); kept != 200 || at[0] != 222 {
		t.Errorf("the journal is kept from %d, and the run is at %d", kept, at[0])
	}
	if kept, at := j.release(3), j.locate(source); kept != 300 || at[0] != 0 {
		t.Errorf("the journal is kept from %d, and a block would point into a released record, at %d", kept, at[0])
	}
}
