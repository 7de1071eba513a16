package rollback

import (
	"time"

	"tally/internal/consensus/position"
	"tally/verify"
)

// A voter that has been away knows nothing of what the other two have certified meanwhile. If only one of them is there when it
// returns, that one may have gone back to a snapshot of its memory. So the voter takes no part until the third vouches for that
// peer, or until witnesses have had time to show that peer a signature that it has forgotten (R9).

// witnessWait is that wait. There is at most one for each peer while the log stands, so that a poor link cannot repeat it for ever.
type witnessWait struct {
	owed, begun [seats]bool
	until       [seats]time.Duration // zero unless it waits
	afterNotary bool                 // there has been one for the return of the notary

	witnessed verify.Certificate // the newest that a witness has shown
	shownAt   time.Duration
	answering time.Duration // since when a witness has been answering, or zero
}

func newWitnessWait() witnessWait {
	return witnessWait{owed: [seats]bool{true, true, true}, shownAt: longAgo}
}

// Tick must come before anything that ends a standstill or a silence.
func (g *Guard) Tick() {
	g.expireWait()
	g.countStartDelay()
	w, long := &g.wait, g.timing.WitnessWait()
	if g.voter.Standstill() <= long {
		return
	}
	for seat := range seats {
		w.owed[seat] = w.owed[seat] || !w.begun[seat] && g.voter.Silence(seat) > long
	}
}

// NoteSync follows each sync that has become durable after a time. A notary that returns to a log that stands may have been replaced
// meanwhile, and this machine have gone back to the outage together with a peer. So witnesses get their time then too.
func (g *Guard) NoteSync(took time.Duration) {
	if w := &g.wait; g.HasNotary() && !w.afterNotary && min(took, g.voter.Standstill()) > g.timing.WitnessWait() {
		w.owed, w.afterNotary = [seats]bool{true, true, true}, true
	}
}

// Hear starts the wait for a peer that is heard again. An unproven voter needs none: it takes both peers, or a roll call.
func (g *Guard) Hear(seat int) {
	if w := &g.wait; w.owed[seat] {
		w.owed[seat], w.begun[seat] = false, true
		if g.proven() {
			w.until[seat] = g.voter.Now() + g.timing.WitnessWait()
		}
	}
}

// TakeWord follows each status. It ends the wait for a peer that is trusted with nothing, or whose counts the third voter has checked.
// That one's word is about its own membership, so it is no use to a voter that lacks a term.
func (g *Guard) TakeWord() {
	g.noteOutageOver()
	for _, seat := range g.peers() {
		if g.wait.until[seat] == 0 {
			continue
		}
		other := g.third(seat)
		own, heard := g.voter.Word(seat)
		word, vouches := g.voter.Word(other)
		if heard && own.Key != g.listed(seat) ||
			vouches && word.Key == g.listed(other) && word.RoundTrips[seat] < g.timing.Keep && !g.lacksTerm() {
			g.dismiss(seat)
		}
	}
}

// VouchesFor is false while this voter waits for that peer itself, since all three may have gone back.
// The voters of a cluster that has just been made on one host have nothing to go back from.
func (g *Guard) VouchesFor(seat int, logSize uint64) bool {
	return g.wait.until[seat] == 0 || g.marks.from == unwritten && logSize == 0
}

// lacksTerm reports that a peer has certified the end of this voter's term, and so may have another membership.
func (g *Guard) lacksTerm() bool {
	ahead := func(seat int) bool {
		word, fresh := g.voter.Word(seat)
		return fresh && word.Certified.Term > g.voter.Term()
	}
	return g.seated() && (ahead(g.peers()[0]) || ahead(g.peers()[1]))
}

// lacksEpoch reports that a witness has proved this voter's membership superseded. Whatever that still certified would be a fork.
func (g *Guard) lacksEpoch() bool {
	c := &g.wait.witnessed
	return c.Cluster == g.cluster && c.Epoch > g.voter.Members().Epoch
}

// Superseded returns the certificate that shows that, or nil.
func (g *Guard) Superseded() *verify.Certificate {
	if !g.lacksEpoch() {
		return nil
	}
	return &g.wait.witnessed
}

// Heed takes a witness's certificate as a veto, and as no more than that.
func (g *Guard) Heed(cert verify.Certificate) {
	if w := &g.wait.witnessed; cert.Cluster == g.cluster && (w.Cluster != g.cluster || cert.After(w.Tail)) {
		*w = cert
	}
}

// dismiss ends a wait. What the peer has sent meanwhile is dropped, since it may have been found out since.
func (g *Guard) dismiss(seat int) {
	g.wait.until[seat] = 0
	g.voter.DropWaiting(seat)
}

// WitnessAnswering says since when the longest of the witnesses' unfinished answers has been coming, or zero if none is.
// One that began within a wait is heard out, so the caller must bound each.
func (g *Guard) WitnessAnswering(since time.Duration) { g.wait.answering = since }

// over reports that a wait has had its time, and that every witness that began to answer within it has finished.
func (g *Guard) over(until time.Duration) bool {
	since := g.wait.answering
	return g.voter.Now() >= until && (since == 0 || since >= until)
}

// expireWait keeps what a peer has sent during the wait only if nothing has cast doubt on it.
func (g *Guard) expireWait() {
	for seat, until := range g.wait.until {
		if until == 0 || !g.over(until) || g.lacksTerm() {
			continue
		}
		if _, fresh := g.voter.Word(seat); fresh && !g.lacksWitnessed() {
			g.wait.until[seat] = 0
		} else {
			g.dismiss(seat)
		}
	}
}

func (g *Guard) lacksWitnessed() bool {
	c := &g.wait.witnessed
	return c.Cluster == g.cluster && !position.Of(c.Tail).Before(g.voter.Next())
}

// BehindWitness reports that the log lacks a witness's certificate of this epoch or a later one.
// Peers that readmitted this voter meanwhile might be an old quorum, on a second history.
func (g *Guard) BehindWitness() bool {
	return g.lacksEpoch() || g.lacksWitnessed() && g.wait.witnessed.Epoch == g.voter.Members().Epoch
}

// LogGoesOn follows each certificate that this voter has put together while it hears a peer.
// One from its own journal, or from a peer in doubt, shows nothing.
func (g *Guard) LogGoesOn() {
	if !g.Waits() {
		g.wait.owed, g.wait.begun, g.wait.afterNotary = [seats]bool{}, [seats]bool{}, false
	}
}

// Waits reports that this voter must neither lead nor take its peers' votes for now.
func (g *Guard) Waits() bool {
	if !g.proven() {
		return false
	}
	w, p := &g.wait, g.peers()
	return w.owed[p[0]] && w.owed[p[1]] || w.until[p[0]] != 0 || w.until[p[1]] != 0 || g.lacksEpoch()
}

// ToShow now and then returns a certificate beyond the log, to pass on to those who signed it. Its witness may not reach them.
func (g *Guard) ToShow() *verify.Certificate {
	w := &g.wait
	if !g.lacksWitnessed() || g.voter.Now()-w.shownAt < g.timing.Patience {
		return nil
	}
	w.shownAt = g.voter.Now()
	return &w.witnessed
}
