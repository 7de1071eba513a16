package consensus

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"tally/verify"
)

// PermitID is random, and never 0.
type PermitID uint64

// Permit is an operator's word that two of the processes that it names run on current disks (R10).
// It lives only in their memory, so no disk, copy or restart can bring one back.
type Permit struct {
	ID    PermitID
	Epoch verify.Epoch
	Keys  [seats]verify.PublicKey // each process's own key, listed or asked for; zero for a seat that is left out

	unattended bool // the voters made it themselves, on their notaries' word (R17)
}

func (p Permit) names(seat int) bool { return p.Keys[seat] != verify.PublicKey{} }

// ErrPermit refuses a permit that was made for a process or a membership that has since gone.
var ErrPermit = errors.New("the permit is for another process or membership")

// ErrVetoed refuses a permit whose word a witness has shown to be false.
var ErrVetoed = errors.New("a notary, a learner or the archive holds a certificate that the named disks never held, so they are not current")

// Resume takes a permit in place of any earlier one.
func (c *Core) Resume(p Permit) error {
	if !c.voting() || p.ID == 0 || p.Epoch != c.members.Epoch || p.Keys[c.me] != c.key {
		return ErrPermit
	}
	if c.guard.Vetoes(p.Keys) {
		return ErrVetoed
	}
	c.takePermit(p)
	return nil
}

func (c *Core) takePermit(p Permit) {
	c.permit, c.permitAt = p, c.now.Mono
	c.guard.TakePermit()
	c.beRelied()
	c.progress.repeatedAt = longAgo // the answers in hand were given without the permit
}

// startUnattended is R17. Each voter derives the same id from the keys, and a quorum needs all that it names to hold it, so any one can veto.
func (c *Core) startUnattended() {
	// An operator's permit has its time first. One that names a process that has gone must not stand in the way for ever.
	if !c.voting() || c.permit.ID != 0 && !c.permit.unattended && c.since(c.permitAt) < c.cfg.Timing.Stranded() {
		return
	}
	if c.permit.unattended && (c.guard.Veto() != nil || c.guard.Lost() && !c.guard.AccountedFor()) {
		c.permit = Permit{}
	}
	if keys, may := c.guard.MayStartUnattended(); may && (!c.permit.unattended || keys != c.permit.Keys) {
		sum := sha256.Sum256(slices.Concat(keys[0][:], keys[1][:], keys[2][:]))
		c.takePermit(Permit{ID: PermitID(binary.BigEndian.Uint64(sum[:]) | 1), Epoch: c.members.Epoch, Keys: keys, unattended: true})
	}
}

// unsound reports that this disk cannot be one of the two that its permit relies on.
func (c *Core) unsound() bool { return c.guard.Lost() || c.permit.unattended && !c.guard.Vouched() }

// permitsSigning keeps the listed key out of use where neither an operator nor that key's own notary would know of it.
func (c *Core) permitsSigning() bool {
	return c.permit.ID != 0 && (!c.permit.unattended || c.guard.Vouched())
}

// reviewPermit drops the permit when a change of membership has made it false or needless.
func (c *Core) reviewPermit(old verify.Membership) {
	listed := 0
	for i, seat := range c.members.Seats {
		listed += count(seat.Key == c.permit.Keys[i])
	}
	// The operator's word was about the key that was listed then. Another key has another disk behind it.
	passed := !c.seated() || !c.proven() && c.members.Seats[c.me] != old.Seats[c.me]
	if passed || listed >= 2 {
		c.permit = Permit{}
	}
}

// noRequest is a generation that no seat has, so a Status that names it asks for nothing (R8).
const noRequest verify.Generation = math.MaxUint64

// request is the generation that this process asks to replace. A proposal outlives the process that asked for it, and once a key
// from the wrong folder is listed, the true folder is a lost one. So a process asks only on an operator's word, or while both peers
// are proven and have answered this very process: an older status may be that of a voter that has since made the same mistake.
func (c *Core) request() verify.Generation {
	if c.proven() || c.permit.ID == 0 && c.guard.BehindWitness() {
		return noRequest
	}
	answered := 0
	for i, seat := range c.members.Seats {
		s := c.peers[i].status
		answered += count(i != c.me && c.fresh(i) && s.Key == seat.Key && s.EchoRun == c.journal.run)
	}
	if answered < 2 && c.permit.ID == 0 {
		return noRequest
	}
	return c.members.Seats[c.me].Generation
}

// answerFor leaves the permit's id out of an answer to a seat that it does not name, whose build may not know permits.
func (c *Core) answerFor(seat int, a Answer) Answer {
	if !c.permit.names(seat) {
		a.Permit = 0
	}
	return a
}

// standAside answers a request that a voter is too far behind to record, so that its permit does not wait for it to catch up.
// It has no part in that slot yet, and answers as a lost disk would, so both other disks must be sound.
func (c *Core) standAside(seat int, m slotMessage) {
	request, asks := m.(Request)
	if !asks || !c.voting() || seat == c.me || !c.permit.names(seat) || !c.progress.lagging || c.clogged() || c.slots[request.At] != nil {
		return
	}
	answer := Answer{Step: request.Step, First: request.Proposal, Lost: true, Permit: c.permit.ID}
	c.promise(c.members.Seats[seat].Identity, Reply{request.At, request.Proposer, request.Step, answer})
}

// quorum is R10: two proven voters, or every process that the permit names, if two of those know of no loss.
func quorum(answers [seats]Answer, permit Permit) bool {
	proven, missing, sound := 0, 0, 0
	for i, a := range answers {
		proven += count(a.Proven)
		if permit.names(i) {
			missing += count(a.Permit != permit.ID)
			sound += count(!a.Lost)
		}
	}
	return proven >= 2 || missing == 0 && sound >= 2
}

// Disk is what an operator needs to know of a process before it issues a permit.
type Disk struct {
	Key          verify.PublicKey // zero until the mark names it
	Voting       bool             // it holds a seat, and has not been displaced
	Proven, Lost bool
	Permit       PermitID
	Unattended   bool // the permit is the voters' own
}

// Disk describes this process.
func (c *Core) Disk() Disk {
	d := Disk{Voting: c.voting(), Proven: c.proven(), Lost: c.guard.Lost(), Permit: c.permit.ID, Unattended: c.permit.unattended}
	if c.journal.started() {
		d.Key = c.key
	}
	return d
}
