package sim

import (
	"slices"
	"testing"
	"time"

	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/verify"
)

// Both lives draw the same numbers, and journal the same. Only the commands differ.
func TestOnlyOneLifeOfALeaderGetsATicket(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, time.Hour, 2*ms, 2*ms, 2*ms, withNotaries(ms))
	m, idle := s.machines[s.report(a).Leader], s.report(a).Certified
	s.runUntil(s.now+time.Second, func() bool { return s.report(a).Certified != idle })
	s.pass(20 * ms)
	proposes := func(ids ...byte) bool {
		core, now, out := m.clone().core, m.clock(), consensus.Output{}
		for _, id := range ids {
			now.Mono += 2 * ms
			run := must(verify.NewRun(verify.Entry{ID: verify.NewID(s.trueTime(), [10]byte{id}), Kind: verify.KindOpaque}))
			core.Submit(now, consensus.NewBatch(run, consensus.ChecksumOf(run.Bytes())))
			if out = core.Flush(now); out.Sync {
				t.Error("a draft waits for a sync")
			}
		}
		core.Granted(now, m.notary.tickets.Grant(*out.Ticket, s.rand.Uint64))
		return slices.ContainsFunc(core.Flush(now).Messages, func(e consensus.Envelope) bool {
			_, leads := consensus.Bare(e.Message).(consensus.Lead)
			return leads
		})
	}
	if got := []bool{proposes(1), proposes(1), proposes(2), proposes(2, 3)}; !slices.Equal(got, []bool{true, true, false, false}) {
		t.Errorf("a proposal, the same again, another, and two others leave: %v", got)
	}
	if m.notary.restart(); proposes(2) {
		t.Error("it proposes once its notary has forgotten the lane")
	}
}

// The snapshot is from before the lane's first ticket, so a notary that had only forgotten the lane would grant that again.
func TestALaneEndsWithItsNotarysProcess(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, time.Hour, 2*ms, 2*ms, 2*ms, withNotaries(ms))
	m := s.machines[(s.report(a).Leader+1)%3]
	asks := func(life uint64) (lane uint64) {
		core, tickets := m.clone().core, notary.Tickets{}
		for now := m.clock(); now.Mono < m.clock().Mono+time.Second; now.Mono += 5 * ms {
			if ticket := core.Flush(now).Ticket; ticket != nil {
				lane = ticket.Lane
				core.Granted(now, tickets.Grant(*ticket, func() uint64 { return life }))
			}
		}
		return lane
	}
	if lanes := []uint64{asks(1), asks(1), asks(101)}; lanes[0] != lanes[1] || lanes[0] == lanes[2] {
		t.Errorf("the same life of a notary twice, and another, give the lanes %v", lanes)
	}
}

// The log has the first life's batch. The second life's leaves too, under the same number, and must get neither a place nor a receipt.
func TestASecondLifeOfAFollowerPassesNoBatchForItsFirsts(t *testing.T) {
	t.Parallel()
	t.Run("it hears the proposal", func(t *testing.T) { liveTwiceAsAFollower(t, false) })
	t.Run("it gets only the block", func(t *testing.T) { liveTwiceAsAFollower(t, true) })
}

func liveTwiceAsAFollower(t *testing.T, byFeed bool) {
	s := newPacedBench(t, time.Hour, 2*ms, 2*ms, 2*ms, withNotaries(ms), func(w *world) { w.net.encodes = true })
	s.net.streams = nil
	m := s.machines[(s.report(a).Leader+1)%3]
	m.notary.downUntil = s.now + time.Second // So it forgets no vote, and nothing refuses it.
	before := m.takeImage()
	live := func(life byte) (b *consensus.Batch) {
		run := must(verify.NewRun(verify.Entry{ID: verify.NewID(s.trueTime(), [10]byte{life}), Kind: verify.KindOpaque}))
		m.step(func(now consensus.Clock) {
			b = m.core.Submit(now, consensus.NewBatch(run, consensus.ChecksumOf(run.Bytes())))
		})
		s.clients.at[b] = s.now
		return b
	}
	first := live(1)
	m.revertTo(before)
	s.pass(ms / 10)
	second, receipts := live(2), s.result.Stats["receipts"]
	if second.Boot != first.Boot || second.Number != first.Number || second.Name == first.Name {
		t.Fatalf("the two lives make %s and %s, with the names %x and %x", brief(first), brief(second), first.Name, second.Name)
	}
	if leader, healthy := m.leader(), s.net.delay; byFeed {
		s.net.delay[(m.place+1)%3][m.place], s.net.delay[(m.place+2)%3][m.place] = cut, cut
		s.pass(10 * ms)
		m.adopt(last(leader.blocks))
		s.net.delay = healthy
	}
	s.pass(100 * ms)
	logged := func(b *consensus.Batch) bool {
		return slices.ContainsFunc(s.truth.log, func(r verify.Run) bool { return r.ID(0) == b.Run.ID(0) })
	}
	if _, waits := s.clients.at[second]; waits || !logged(first) || logged(second) || s.result.Stats["receipts"] != receipts {
		t.Errorf("the second life's client waits: %v. The log has the first batch: %v, and the second: %v", waits, logged(first), logged(second))
	}
	s.pace = 200 * ms
	for _, m := range s.machines {
		s.feed(m)
	}
	s.wantReceipts(recoverFor, s.machines...)
}

// An earlier build reads no ticket, and no stamp or request with more than three digests.
func TestBeforeTheSixthRulesAVoterSendsNoTicketAndOneCallAtATime(t *testing.T) {
	t.Parallel()
	s := newPacedBench(t, ms, 12*ms, 22*ms, 28*ms, withNotaries(8*ms), beforeSixthRules)
	mostDigests := func() (most int) {
		for _, m := range s.machines {
			for _, w := range m.disk.writes {
				if stamp, ok := w.record.(consensus.Stamp); ok {
					most = max(most, len(stamp.Claim.From))
				}
			}
		}
		return most
	}
	granting := func() (n int) {
		for _, host := range s.notaries {
			n += count(host.tickets.Life != 0)
		}
		return n
	}
	if s.wantReceipts(time.Second, s.machines...); mostDigests() != 3 || granting() != 0 {
		t.Errorf("a stamp lists %d digests, and %d notaries have had tickets", mostDigests(), granting())
	}
	for _, m := range s.machines {
		m.core.UseSixthRules()
		s.pass(200 * ms)
		s.wantReceipts(time.Second, s.machines...)
	}
	if mostDigests() <= 3 || granting() != verify.Seats {
		t.Errorf("after the switch a stamp lists %d digests, and %d notaries have had tickets", mostDigests(), granting())
	}
}
