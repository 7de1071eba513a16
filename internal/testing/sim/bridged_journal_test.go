package sim

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

// rewriteWithBridges crashes a machine, and leaves it the disk that the seventh release would have had after crossing a bridge in place of
// each of the last blocks that the feed has brought: its log ends before the first, and all that follows is in the journal alone.
func (m *machine) rewriteWithBridges(most int) (bridges int) {
	m.crash()
	t, writes := m.w.truth, slices.Clone(m.disk.writes)
	blocks, _, _ := m.disk.read()
	from := len(writes)
	for i, n := len(writes)-1, len(blocks)-1; i >= 0 && n > 0 && bridges < most; i-- {
		e := writes[i].block
		if e == nil {
			continue
		}
		n--
		fed := !slices.ContainsFunc(writes[:i], func(x write) bool {
			c, ok := x.record.(consensus.Certified)
			return ok && c.Chain == e.Chain
		})
		fills := slices.ContainsFunc(writes[:i], func(x write) bool {
			b, ok := x.record.(*consensus.Bridge)
			return ok && b.Certificate.After(blocks[n].Tail)
		})
		if fills || t.history(blocks[n].Size).Membership().Epoch != t.members().Epoch {
			break
		} else if !fed || slices.Contains(m.signed, e.Chain) {
			continue
		}
		frontier := t.frontier(e.Size)
		b := &consensus.Bridge{From: blocks[n].Size, Certificate: e.Certificate, Order: e.order, Peaks: frontier.Peaks(), Parts: 1}
		_ = t.idsBefore(e.Size)(e.Forgotten, func(id verify.ID, index uint64) {
			if index >= b.From {
				b.IDs = append(b.IDs, consensus.LoggedID{ID: id, Index: index})
			}
		})
		writes[i], from, bridges = write{record: b}, i, bridges+1
	}
	for i := from; i < len(writes); i++ {
		writes[i] = write{record: writes[i].record}
	}
	m.disk.writes = writes
	return bridges
}

// withGap returns a cluster in which a is off, and c has started on a journal that goes on for seconds past a gap. Its feed brings nothing.
func withGap(t *testing.T) (s *bench, saved uint64) {
	t.Helper()
	s = withVoterFarBehind(t)
	s.machines[c].unfed = false
	s.measure(2 * time.Second)
	s.wantLogGoingOn("with b and c left")
	s.machines[c].unfed = true
	s.machines[c].rewriteWithBridges(1000)
	s.pass(time.Second)
	if s.machines[c].process == nil || !s.machines[c].core.HasGap() {
		t.Fatal("c has no gap")
	}
	return s, uint64(len(s.truth.log))
}

func TestAVoterWhoseJournalHasABridgeFillsTheGapBeforeItSigns(t *testing.T) {
	t.Parallel()
	s, _ := withGap(t)
	signed := len(s.machines[c].signed)
	s.wantStandstill(3 * time.Second)
	if report := s.report(c); len(s.machines[c].signed) != signed || report.State != consensus.StateCatchingUp || !s.machines[c].core.Disk().Proven {
		t.Errorf("c has signed %d more tails, and is %s", len(s.machines[c].signed)-signed, report.State)
	}
	s.machines[c].unfed = false
	s.measure(2 * time.Second)
	s.wantLogGoingOn("once c has its feed back")
}

// What lies after the gap is then in c's journal alone, and the end of the gap in a's, perhaps with no certificate.
func TestVotesPastAGapOutliveThePeerThatSignedThemToo(t *testing.T) {
	t.Parallel()
	s, saved := withGap(t)
	s.switchOff(b)
	s.pass(5 * time.Second) // Batches that no slot names would be gone by then.
	s.machines[c].crash()
	s.pass(5 * time.Second)
	s.machines[c].unfed = false
	s.switchOn(a)
	s.measure(5 * time.Second)
	s.wantLogGoingOn("with a and c left")
	if has := min(last(s.machines[a].blocks).Size, last(s.machines[c].blocks).Size); has <= saved {
		t.Errorf("they hold %d entries, and %d were saved before", has, saved)
	}
}

func TestAJournalSaysHowFarItHasVotedPastAGap(t *testing.T) {
	t.Parallel()
	s, saved := withGap(t)
	if end, u := s.fence(s.machines[c]); u.PastGap < saved || u.End() > end.Size+100 {
		t.Errorf("its log has %d of %d entries, and it has voted up to %d, and up to %d before the gap", end.Size, saved, u.PastGap, u.End())
	}
}

func TestPromisesHoldOnJournalsThatHaveBridges(t *testing.T) {
	t.Parallel()
	var gaps atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d journals were given gaps", gaps.Load()); gaps.Load() == 0 {
			t.Error("the runs had no bridges")
		}
	})
	for _, faults := range []Faults{Sitting, Any, NotarisedSitting, NotarisedAny} {
		t.Run(string(faults), func(t *testing.T) {
			t.Parallel()
			for seed := range *behindSeeds {
				playLeftBehind(t, 4*seed, faults, func(w *world) { gaps.Add(int64(count(w.giveGap()))) })
			}
		})
	}
}

// giveGap follows the seventh release in giving only a proven voter a gap, and only one voter at a time.
func (w *world) giveGap() bool {
	m := pick(w, w.machines...)
	if w.calm || m.process == nil || !m.core.Disk().Proven || !w.oneIn(3) || slices.ContainsFunc(w.machines, (*machine).hasGap) {
		return false
	}
	if m.rewriteWithBridges(1+w.rand.IntN(3)) == 0 {
		return false
	}
	_, u := w.fence(m)
	for _, tail := range w.truth.certified {
		if blocks, _, _ := m.disk.read(); w.signedWhole(m, tail) && tail.Size > max(u.Reach(), last(blocks).Size) {
			w.fail("successor", "%s signed %d entries, and its journal says %d", m.identity, tail.Size, u.Reach())
		}
	}
	return true
}

func (m *machine) hasGap() bool {
	blocks, records, _ := m.disk.read()
	return slices.ContainsFunc(consensus.Bridges(records), func(b consensus.Bridge) bool { return b.Certificate.After(last(blocks).Tail) })
}
