// Package rollback finds out that a voter has forgotten what it said: that its disk, or its whole machine, has gone back.
// It has no I/O and no clock. Assess judges what a start finds, and a Guard watches the running voter for its consensus core.
//
// Each check catches something that the others cannot:
//
//	mark.go, start.go        a disk that went back while its host kept running (R9)
//	outlived_runs.go         an old mark that would call a newer disk lost
//	moved_disk.go            a mark left on another host, which could prove an old copy (R14)
//	peer_counts.go           a machine that went back with its memory, beside a peer that heard it since (R9)
//	witness_wait.go          the same beside a peer that was away, if a learner or the archive knows more (R9)
//	forgotten_signature.go   any disk that meets a signature of its own that it never made (R13)
//	notary_record.go         any number of disks and memories that went back, while their notaries remember (R16)
//	ring.go                  the same, while a voter changes its notary (R16)
//	left_records.go          the same, if a notary first answered from the wrong folder (R16)
//	unattended_start.go      notaries that went back with them, if another notary, a learner or the archive knows more (R17)
//	attendance.go            the same, however late that learner is (R17)
//	assured_disk.go          the same, if two voters' marks or notaries have outlasted the fault (R17)
//	lost_disk.go             the same beside a disk that is lost, if its notary knows more (R17)
//
// Its invariants:
//
//  1. A mark names only a write that is durable, and never an earlier one than before.
//  2. A count leaves the voter only once the mark holds it.
//  3. A loss that has been found stands until a key that was made after it is listed.
//  4. A notary is asked only for a sync that has finished, and a mark names only what it has recorded.
package rollback

import (
	"slices"
	"time"

	"tally/internal/consensus/policy"
	"tally/internal/consensus/position"
	"tally/internal/notary"
	"tally/verify"
)

const (
	seats   = verify.Seats
	longAgo = -time.Hour
)

// Voter is the consensus core, as its guard sees it.
type Voter interface {
	Now() time.Duration
	Seat() int // negative if it holds none
	Members() *verify.Membership
	Key() verify.PublicKey    // the one that it votes under, or asks for
	Keys() []verify.PublicKey // all that its disk holds, oldest first
	Term() verify.Term
	Next() position.Position // the first slot beyond its log
	LogTime() int64          // of its last certificate
	Holdings() *Origin       // its disk as it is now

	Standstill() time.Duration      // since its last certificate
	Silence(seat int) time.Duration // since it heard anything from a seat
	Word(seat int) (_ Word, fresh bool)
	// DropWaiting has it forget the messages of a seat that it has set aside.
	DropWaiting(seat int)
}

// Word is what a peer's last status said.
type Word struct {
	Key        verify.PublicKey
	Certified  position.Position // the first slot that it holds no certificate for
	RoundTrips [seats]time.Duration
	SyncTime   time.Duration
	Echoed     uint64 // the run of this voter that it has heard

	HasNotary, Vouched, Lost bool
	Assured                  bool // and not proven
	Held                     position.Position
}

// Guard watches one running core.
type Guard struct {
	voter   Voter
	cluster verify.ClusterID
	timing  policy.Timing

	afterLoss verify.PublicKey // as in Stamp
	reverted  bool

	origin     *Origin
	marks      marks
	counts     counts
	wait       witnessWait
	startDelay startDelay
	attendance Attendance
	record     record
	reached    notary.Reach
	foreseen   verify.Membership
}

// NewGuard starts from what Assess found. The run is random, and never 0.
func NewGuard(v Voter, cluster verify.ClusterID, timing policy.Timing, s Standing, run uint64) *Guard {
	g := &Guard{
		voter: v, cluster: cluster, timing: timing, record: newRecord(s.Notarised), afterLoss: s.AfterLoss,
		marks: marks{run: run, from: s.From, givenUp: s.GivenUp, floor: s.Floor, anchored: s.Anchored}, counts: resumeCounts(s.Counts), wait: newWitnessWait(),
		startDelay: startDelay{at: v.Now(), until: v.Now() + timing.WitnessWait()},
	}
	if s.Lost {
		g.afterLoss = s.Key
	}
	return g
}

func (g *Guard) seated() bool { return g.voter.Seat() >= 0 }

// listed is the key that the membership lists for a seat.
func (g *Guard) listed(seat int) verify.PublicKey { return g.voter.Members().Seats[seat].Key }

func (g *Guard) proven() bool { return g.seated() && g.listed(g.voter.Seat()) == g.voter.Key() }

// peers are the other two seats. The voter must hold one.
func (g *Guard) peers() [2]int {
	return [2]int{(g.voter.Seat() + 1) % seats, (g.voter.Seat() + 2) % seats}
}

// third returns the seat that is neither this voter's nor the given one.
func (g *Guard) third(seat int) int { return 0 + 1 + 2 - g.voter.Seat() - seat }

// Lost reports that this disk is known not to hold all that the seat has promised.
func (g *Guard) Lost() bool {
	return g.afterLoss != verify.PublicKey{} || g.seated() && !g.proven() && !slices.Contains(g.voter.Keys(), g.listed(g.voter.Seat()))
}

// Reverted reports that this voter's key has said or signed more than its mark and its disk hold. It must say nothing more.
func (g *Guard) Reverted() bool { return g.reverted }

// TakeMembership follows each change of membership. A key made after a loss is listed only at a point of the log that this disk has now reached.
func (g *Guard) TakeMembership() {
	if keys := g.voter.Keys(); g.seated() && slices.Index(keys, g.listed(g.voter.Seat())) >= max(slices.Index(keys, g.afterLoss), 0) {
		g.afterLoss = verify.PublicKey{}
	}
}

// assert ends the process if the guard's own state breaks a rule. To crash is always safe, so these stay on in production.
func assert(holds bool, rule string) {
	if !holds {
		panic("rollback: broken rule: " + rule)
	}
}
