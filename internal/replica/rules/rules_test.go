package rules_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tally/internal/replica/rules"
	"tally/verify"
)

// A node is crashed, rebooted, rolled back and moved between two hosts, each with a mark of its own.
func TestExposedPrefixNeverShrinks(t *testing.T) {
	type folder struct {
		boot rules.BootID
		size uint64
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var marks [2]*rules.Mark
		var disk, standby folder
		var certified, exposed uint64
		host := 0
		for run := range 20 {
			boot := rules.BootID{byte(run + 1)}
			gate := rules.NewGate(marks[host], disk.boot, boot)
			disk.boot = boot
			backup, nonceAt := disk, certified+1
			for range random.IntN(6) {
				certified += random.Uint64N(3)
				if disk.size += random.Uint64N(certified - disk.size + 1); disk.size >= nonceAt {
					gate.PassBarrier()
				}
				if m, due := gate.Advance(verify.ClusterID{}, disk.size, verify.Hash{}); due {
					marks[host] = &m
				}
				if gate.Open() && disk.size < exposed {
					t.Fatalf("seed %d: size %d was exposed after size %d", seed, disk.size, exposed)
				} else if gate.Open() {
					exposed = disk.size
				}
			}
			switch random.IntN(6) {
			case 0:
				marks[host], disk = nil, backup
			case 1:
				disk = backup
			case 2:
				disk = folder{}
			case 3:
				host = 1 - host
			case 4: // each host has a disk of its own
				host, disk, standby = 1-host, standby, disk
			}
		}
	}
}

func TestVerdictNeedsTwoSeatsAndComesOnceInAnyOrder(t *testing.T) {
	own := verify.State{Size: 5}
	for _, agreed := range []verify.Hash{own.Hash(), {1}} {
		for seed := range uint64(100) {
			var a rules.Agreement
			a.Checkpoint(5)
			vote := func(seat string, hash verify.Hash) func() (rules.Verdict, bool) {
				return func() (rules.Verdict, bool) { return a.Vote(5, rules.Vote{Seat: seat, Hash: hash}) }
			}
			events := []func() (rules.Verdict, bool){
				vote("a", agreed), vote("b", agreed), vote("b", agreed), vote("c", verify.Hash{2}), vote("c", verify.Hash{2}),
				func() (rules.Verdict, bool) { return a.Own(own) },
			}
			var verdicts []rules.Verdict
			for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(events)) {
				if v, reached := events[i](); reached {
					verdicts = append(verdicts, v)
				}
			}
			if len(verdicts) != 1 || verdicts[0].Votes[0].Hash != agreed || verdicts[0].Match() != (agreed == own.Hash()) {
				t.Fatalf("seed %d: %+v", seed, verdicts)
			}
		}
	}
}

func TestSeatOwesItsClaimUntilItIsLogged(t *testing.T) {
	var a rules.Agreement
	own := verify.State{Size: 5}
	a.Checkpoint(5)
	a.Own(own)
	a.Vote(5, rules.Vote{Seat: "a", Hash: own.Hash()})
	if owed := a.Owed("b", true); len(a.Owed("a", true)) != 0 || len(owed) != 1 || owed[0] != (verify.Claim{Size: 5, Hash: own.Hash()}) {
		t.Fatalf("a owes %v, and b owes %v", a.Owed("a", true), owed)
	}
}

func TestAStateThatHasShownNothingOnlySecondsAClaim(t *testing.T) {
	var a rules.Agreement
	own := verify.State{Size: 5}
	a.Checkpoint(5)
	a.Own(own)
	a.Vote(5, rules.Vote{Seat: "c", Hash: verify.Hash{1}})
	if owed := a.Owed("b", false); len(owed) != 0 {
		t.Fatalf("it is the first to claim %v", owed)
	}
	a.Vote(5, rules.Vote{Seat: "a", Hash: own.Hash()})
	if owed := a.Owed("b", false); len(owed) != 1 {
		t.Fatalf("it owes %v", owed)
	}
}

func TestACheckpointThatIsBeingHashedOutlastsAnyNumberOfLaterOnes(t *testing.T) {
	var a rules.Agreement
	own := verify.State{Size: 5}
	a.Hashing(5)
	a.Checkpoint(5)
	a.Vote(5, rules.Vote{Seat: "a", Hash: own.Hash()})
	a.Vote(5, rules.Vote{Seat: "b", Hash: own.Hash()})
	for size := range uint64(1000) {
		a.Checkpoint(10 + size)
	}
	if _, reached := a.Own(own); !reached || !a.Matches(5) || a.Matches(6) {
		t.Fatal("its hash found no verdict")
	}
}

func FuzzMarkAndClaim(f *testing.F) {
	f.Add(rules.Mark{Size: 1}.Append(nil))
	f.Add(verify.Claim{Size: 1}.Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if m := rules.ParseMark(raw); m != nil && !bytes.Equal(m.Append(nil), raw) {
			t.Fatalf("%x is a second encoding of %+v", raw, m)
		}
		if c, err := verify.ParseClaim(raw); err == nil && !bytes.Equal(c.Append(nil), raw) {
			t.Fatalf("%x is a second encoding of %+v", raw, c)
		}
	})
}
