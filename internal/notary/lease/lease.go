// Package lease says whether a notary can be sure that nobody has replaced it (R18).
//
// Whoever replaces a silent notary by a permit first waits until its voter has had no answer from it for longer than Length.
// So a notary is sure for as long as its voter has had an answer within every such span. After any gap it is away,
// until a roll call of the other seats or an operator's word confirms it.
package lease

import (
	"sync"
	"time"

	"tally/internal/base/wire"
	"tally/internal/notary"
)

const (
	// Length is how long a notary stays sure after an answer that its voter has had.
	Length = time.Minute
	// Outlasted is the silence after which a voter can be sure that its notary is away. It allows for two clocks
	// that are slewed in opposite ways by a twelfth, as chrony does by default when it corrects a large error.
	Outlasted = Length + 12*time.Second
)

// Moment is read from two clocks, since a pause of the host may stop either. The zero Moment is before all others.
type Moment struct{ Boot, Wall time.Duration }

// Now reads the clocks.
func Now() Moment { return Moment{sinceBoot(), time.Duration(time.Now().UnixNano())} }

func (m Moment) covers(now Moment) bool {
	return m != Moment{} && max(now.Boot-m.Boot, now.Wall-m.Wall) <= Length
}

// Mark outlives a process, and no boot.
type Mark interface {
	Read() []byte
	Write([]byte) error
}

// Lease is safe for concurrent use. The zero Lease is away, and ends with its process.
type Lease struct {
	mu     sync.Mutex
	sure   Moment // until then, nobody had begun the wait that ends in a replacement
	heard  Moment // of the last answer that the voter is known to have had
	mark   Mark
	notary notary.ID
}

// KeepIn takes over what the last process of the same notary has left in a mark, and keeps the lease there.
func (l *Lease) KeepIn(mark Mark, id notary.ID, now Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var holder notary.ID
	in := wire.NewReader(mark.Read())
	in.Fill(holder[:])
	left := Moment{time.Duration(in.U64()), time.Duration(in.U64())}
	if in.Done() != nil || holder != id || left.Boot > now.Boot { // A container may have a boot clock of its own.
		left = Moment{}
	}
	l.mark, l.notary = mark, id
	l.set(left)
}

func (l *Lease) set(sure Moment) {
	if l.sure = sure; l.mark != nil {
		var w wire.Writer
		w.Raw(l.notary[:])
		w.U64(uint64(sure.Boot))
		w.U64(uint64(sure.Wall))
		_ = l.mark.Write(w) // An older mark only makes the next process call the roll.
	}
}

// Away reports that the notary may have been replaced.
func (l *Lease) Away(now Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return !l.sure.covers(now)
}

// Renew takes the moment of an answer that the voter is now known to have had. It does not bridge a gap.
func (l *Lease) Renew(answered, now Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if answered.Boot > l.heard.Boot {
		l.heard = answered
	}
	if l.sure.covers(now) && answered.Boot > l.sure.Boot {
		l.set(answered)
	}
}

// Heard returns the moment of the voter's last answer, and whether a lease from then would still run.
func (l *Lease) Heard(now Moment) (Moment, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.heard, l.heard.covers(now)
}

// Confirm begins the lease anew. The caller must have taken the moment from Heard, and then have found that the notary was not replaced.
func (l *Lease) Confirm(heard Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.set(heard)
}
