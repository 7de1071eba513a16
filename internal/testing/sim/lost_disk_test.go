package sim

import (
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/recovery/rollback"
)

func TestAPowerCutThatCostsOneDiskNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]struct {
		harm   func(s *bench, old disk)
		starts bool
	}{
		"wiped":           {func(s *bench, _ disk) { s.machines[c].disk = disk{} }, true},
		"damaged":         {func(s *bench, _ disk) { s.machines[c].disk.damaged = true }, true},
		"restored":        {func(s *bench, old disk) { s.machines[c].disk = old }, true},
		"with its notary": {func(s *bench, _ disk) { s.machines[c].disk = disk{}; s.emptyNotary(s.machines[c]) }, false},
		"with another":    {func(s *bench, _ disk) { s.machines[b].disk, s.machines[c].disk = disk{}, disk{} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			old := s.machines[c].disk.copy()
			s.pass(time.Second)
			s.haltAll()
			s.cutAllPower(nil)
			s.machines[c].harm()
			want.harm(s, old)
			if switchOn(s.machines...); want.starts {
				s.wantReceipts(5*time.Second, s.machines...)
			} else {
				s.wantStandstill(10 * time.Second)
			}
		})
	}
}

// The third voter is cut off. One region then goes back by as little as one slot, and the other's disk is lost,
// whose notary has seen no certificate of that slot.
func TestALostDisksNotaryKnowsOfItsLastVote(t *testing.T) {
	t.Parallel()
	play := func(s *bench, back, lost, third int, copyAfter time.Duration, decided func() bool) {
		s.link(third, back, cut)
		s.link(third, lost, cut)
		s.pass(copyAfter)
		restore := s.copyRegion(s.machines[back])
		s.runUntil(s.now+5*time.Second, decided)
		s.haltAll()
		s.cutAllPower(nil)
		s.link(third, back, 20*ms)
		s.link(third, lost, 20*ms)
		restore()
		s.machines[lost].disk = disk{}
		switchOn(s.machines...)
		s.wantStandstill(6 * time.Second)
		if r := s.report(lost); r.Loss != rollback.LossUncovered || r.Veto.Size > 0 {
			s.t.Errorf("the voters wait for another reason:\n%s", s.describe())
		}
	}
	t.Run("which the third never heard of", func(t *testing.T) {
		t.Parallel()
		s := newNotarised(t)
		copied := s.machines[b].clone().core
		play(s, b, a, c, 0, func() bool { return !copied.Accounts(s.report(b).Certified) })
	})
	t.Run("in which the third has voted for a value that lost", func(t *testing.T) {
		t.Parallel()
		s := newNotarised(t)
		was := s.machines[c].introduction().Reach.Contested
		play(s, b, c, a, 35*ms, func() bool { return s.machines[c].introduction().Reach.Contested != was })
	})
}

func TestAnUnattendedStartDoesNotWaitForAVoterToCatchUp(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.machines[c].halt()
	s.pass(3 * time.Second)
	s.haltAll()
	s.cutAllPower(nil)
	s.noFeed = true
	switchOn(s.machines...)
	s.noFeed, s.machines[c].fetching = false, true // Its feed brings nothing for now.
	s.wantReceipts(5*time.Second, s.machines[a], s.machines[b])
	s.machines[c].fetching = false
	s.wantReceipts(3*time.Second, s.machines...)
}

func TestAnUnattendedStartDoesNotWaitForAnEmptyDiskToReachItsLastKey(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.cutAllPower(nil)
	s.wantReceipts(3*time.Second, s.machines...)
	s.haltAll()
	s.cutAllPower(nil)
	wiped := s.machines[c]
	wiped.disk, s.noFeed = disk{}, true
	switchOn(s.machines...)
	s.noFeed, wiped.fetching = false, true
	wiped.core.Foresee(s.report(a).Membership)
	s.wantReceipts(5*time.Second, s.machines[a], s.machines[b])
}

func TestAnUnattendedStartDoesNotWaitForAnEmptyDiskToReachASwap(t *testing.T) {
	t.Parallel()
	for name, wipes := range map[string]int{"of a peer": a, "of its own": c} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newNotarised(t)
			next := s.addMachine("c2")
			next.notary = s.newNotary()
			next.start()
			s.pass(time.Second)
			s.machines[a].step(func(consensus.Clock) {
				must(0, s.machines[a].core.AskSwap(&consensus.Swap{Seat: "c", Outgoing: "c", Identity: "c2", Address: "c2", Key: next.core.Disk().Key}))
			})
			sitting := []*machine{s.machines[a], s.machines[b], next}
			wantAllFit := func() {
				if s.wantReceipts(5*time.Second, sitting[:c]...); !s.runUntil(s.now+5*time.Second, func() bool { return s.fit(next) }) {
					t.Fatal(s.describe())
				}
			}
			wantAllFit()
			s.pace = time.Second // So no vote for a command is lost.
			s.pass(1500 * ms)
			s.haltAll()
			s.cutAllPower(nil)
			wiped := sitting[wipes]
			wiped.disk, s.noFeed, s.pace = disk{}, true, 20*ms
			switchOn(sitting...)
			s.noFeed, wiped.fetching = false, true
			wiped.core.Foresee(s.report(b).Membership)
			s.wantReceipts(5*time.Second, s.machines[b])
			wiped.fetching = false
			wantAllFit()
		})
	}
}

func TestTheLoneVotesOfAnIdleLeaderAreNoLoss(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	s.pace = 3 * time.Second
	s.pass(time.Second)
	s.machines[b].halt()
	s.machines[c].halt()
	s.pass(time.Second)
	s.haltAll()
	s.cutAllPower(nil)
	s.machines[a].disk, s.pace = disk{}, 20*ms
	switchOn(s.machines...)
	s.wantReceipts(5*time.Second, s.machines...)
}

// The voter is off from the moment that its key is listed. Another host takes the seat, and moves it. The first then foresees that move.
func TestAVoterThatForeseesAMembershipDoesNotAskAgainForAKeyThatWasReplaced(t *testing.T) {
	t.Parallel()
	s := newNotarised(t)
	first, listed := s.machines[c], s.report(a).Membership.Seats[c].Key
	first.crash()
	first.disk, first.whole = disk{}, nil
	first.harm()
	if !s.runUntil(s.now+5*time.Second, func() bool { return s.truth.members().Seats[c].Key != listed }) || first.core.Disk().Proven {
		t.Fatalf("the voter was to be readmitted, and not to know it yet:\n%s", s.describe())
	}
	first.halt()

	second := s.addMachine(first.identity)
	second.notary = first.notary
	s.link(second.place, a, 22*ms)
	s.link(second.place, b, 28*ms)
	second.start()
	s.pass(3 * time.Second)
	s.move(second)
	s.pass(time.Second)
	if s.report(a).Membership.Seats[c].Address == first.identity {
		t.Fatalf("the seat has not moved:\n%s", s.describe())
	}
	second.halt()

	switchOn(first)
	s.every(time.Second, func() bool { // as package voter does once the holder has gone
		if first.process != nil && first.core.Report().State == consensus.StateDisplaced {
			first.crash()
		}
		return true
	})
	s.wantReceipts(10*time.Second, s.machines[:c+1]...)
	s.machines[b].halt()
	s.pass(time.Second) // for what b has signed
	s.wantReceipts(5*time.Second, s.machines[a], first)
}
