package archivist

import (
	"testing"

	"tally/internal/retention"
	"tally/internal/state"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestADamagedNoteNamesNoPlace(t *testing.T) {
	fsys, note := disk.NewMem(), encodeNote("/mnt/archive")
	testkit.Must(t, disk.WriteFile(fsys, noteName, note))
	if place := logtest.Must(Noted(fsys, ".")); place != "/mnt/archive" {
		t.Fatalf("the note names %q", place)
	}
	for i := range note {
		note[i] ^= 1
		testkit.Must(t, disk.WriteFile(fsys, noteName, note))
		if place := logtest.Must(Noted(fsys, ".")); place != "" {
			t.Fatalf("with byte %d flipped, the note names %q", i, place)
		}
		note[i] ^= 1
	}
}

// cluster plays the voters' reports on switched facts.
type cluster struct {
	t     *testing.T
	facts *state.Facts
	index uint64
}

func newCluster(t *testing.T) *cluster {
	rules := verify.Fact{Type: verify.FactRules, Key: verify.RulesKey, Index: 1, Value: verify.Number(verify.Rules)}
	secret := verify.Fact{Type: verify.FactSecret, Index: 1, Value: make([]byte, 32)}
	return &cluster{t, state.NewFacts([]verify.Fact{rules, secret}), 1}
}

func (c *cluster) record() record {
	var m verify.Membership
	for i, name := range []string{"a", "b", "c"} {
		m.Seats[i].Name = name
	}
	return readRecord(c.facts, m)
}

// report says whether the voter had anything to log.
func (c *cluster) report(seat, place string, found retention.Report) bool {
	changes := c.record().changes(seat, place, true, found)
	if len(changes) == 0 {
		return false
	}
	c.index++
	facts, _, err := c.facts.Amend(c.index, changes)
	testkit.Must(c.t, err)
	c.facts = facts
	return true
}

func (c *cluster) want(place string, size uint64, doubted bool) {
	c.t.Helper()
	r := c.record()
	if gotSize, gotDoubted := r.checked(); r.place != place || gotSize != size || gotDoubted != doubted {
		c.t.Fatalf("the facts name %q, checked to %d, in doubt: %v", r.place, gotSize, gotDoubted)
	}
}

func whole(size uint64) retention.Report {
	return retention.Report{Identified: true, Size: size, Settled: true}
}

func TestOneVotersDoubtOutweighsTheOthersUntilItEnds(t *testing.T) {
	c := newCluster(t)
	c.report("a", "/old", retention.Report{})
	c.want("", 0, false)
	c.report("a", "/old", whole(4096))
	c.report("b", "/old", retention.Report{Identified: true, Size: 4096, Incomplete: true})
	c.report("a", "/old", whole(8192))
	c.want("/old", 8192, true)
	c.report("b", "/old", whole(4096))
	c.want("/old", 8192, false)
	if c.report("b", "/old", whole(8192)) || c.report("a", "/old", whole(8192)) {
		t.Fatal("a voter logs what the others know")
	}
}

func TestThePlaceMovesOnceNoVoterNamesTheOldOne(t *testing.T) {
	c := newCluster(t)
	c.report("a", "/old", whole(4096))
	c.report("b", "/old", whole(4096))
	c.report("a", "/new", whole(8192))
	c.want("/old", 4096, false)
	c.report("b", "/new", whole(8192))
	c.want("/new", 8192, false)
}

func TestAVoterThatCannotReachItsPlaceStillLetsGoOfTheOldOne(t *testing.T) {
	c := newCluster(t)
	c.report("a", "/old", whole(4096))
	c.report("b", "/old", whole(4096))
	c.report("b", "/not-mounted", retention.Report{})
	c.want("/old", 4096, false)
	c.report("a", "/new", whole(4096))
	c.want("/new", 4096, false)
}
