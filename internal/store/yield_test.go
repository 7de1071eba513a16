package store

import (
	"testing"
	"time"
)

// pacing feeds a yielder pieces back to back, on a clock of its own.
type pacing struct {
	yielder
	now time.Time
}

func newPacing(usual time.Duration) *pacing {
	p := &pacing{yielder{limit: 256 << 20}, time.Unix(1, 0)}
	p.run(time.Second, usual, 0)
	return p
}

// run returns the last rest.
func (p *pacing) run(length, took time.Duration, backlog Position) (rest time.Duration) {
	for end := p.now.Add(length); p.now.Before(end); p.now = p.now.Add(rest) {
		p.now = p.now.Add(took)
		rest = p.after(p.now, took, backlog, 40<<20)
	}
	return rest
}

func TestAnEvenDiskIsNotYieldedToHoweverSlow(t *testing.T) {
	for _, took := range []time.Duration{time.Microsecond, time.Millisecond, 20 * time.Millisecond} {
		p := newPacing(took)
		if rest := p.run(time.Minute, took, 2*behindBytes); rest != 0 || p.behind() {
			t.Errorf("at %v a piece: rests %v, behind %v", took, rest, p.behind())
		}
	}
}

func TestACongestedDiskIsYieldedToUntilItClears(t *testing.T) {
	p := newPacing(time.Millisecond)
	if rest := p.run(time.Second, 21*time.Millisecond, 2*behindBytes); rest < 90*time.Millisecond || !p.behind() {
		t.Fatalf("while congested: rests %v, behind %v", rest, p.behind())
	}
	if rest := p.run(10*time.Second, time.Millisecond, 2*behindBytes); rest < 3*time.Millisecond || rest > 5*time.Millisecond || !p.behind() {
		t.Fatalf("afterwards, catching up a third faster than the log grows: rests %v, behind %v", rest, p.behind())
	}
	if p.run(time.Second, time.Millisecond, 0); p.behind() {
		t.Fatal("still behind with no backlog")
	}
}

func TestYieldingIsBoundedInTimeAndBytes(t *testing.T) {
	const congested = 21 * time.Millisecond
	p := newPacing(time.Millisecond)
	if rest := p.run(maxYield+time.Second, congested, 2*behindBytes); rest != 0 {
		t.Errorf("rests %v after the longest yield", rest)
	}
	if p.run(maxYield, congested, 2*behindBytes); p.behind() {
		t.Error("puts off its syncs although it cannot catch up")
	}
	p = newPacing(time.Millisecond)
	p.run(time.Second, congested, 2*behindBytes)
	if rest := p.run(time.Second, congested, p.limit*3/4); rest != 0 {
		t.Errorf("rests %v with most of its room used", rest)
	}
	p.run(time.Second, congested, p.limit+1)
	if p.run(time.Second, congested, p.limit-1); p.behind() {
		t.Error("puts off its syncs after reaching its limit")
	}
}
