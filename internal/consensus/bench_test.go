package consensus

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/recovery/rollback"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// trio is three cores with instant disks, a few ticks of a millisecond apart.
type trio struct {
	cores     [seats]*Core
	now       Clock
	flying    [6][seats][]Envelope // by the ticks that they still take, and by receiver
	certified int
	spent     time.Duration // in the cores
}

func newTrio() *trio {
	log, t := logtest.New("trio"), &trio{now: Clock{Wall: logtest.Start}}
	for i, seat := range log.Genesis.Membership.Seats {
		keys := []verify.PublicKey{seat.Key}
		t.cores[i] = must(New(Config{
			Identity: seat.Identity, Keys: keys, Trust: verify.NewTrust(log.History()),
			Standing: rollback.Assess(new(rollback.FirstMark(seat.Key)), rollback.Stamp{}, keys, false, log.History()),
			Sign: func(t verify.Tail, seat int, _ verify.PublicKey) (verify.Signature, bool) {
				return verify.Sign(t, seat, log.Keys[seat]), true
			},
			IDs: func(int64, func(verify.ID, uint64)) error { return nil }, Rand: rand.New(rand.NewPCG(uint64(i), 1)), Timing: DefaultTiming(), MaxIDs: 1 << 30,
		}, nil, t.now))
		t.cores[i].UseCounts()
	}
	for range 1000 {
		t.tick(0)
	}
	return t
}

// tick gives each core what has arrived, and a batch of some commands.
func (t *trio) tick(commands int) {
	t.now.Mono, t.now.Wall = t.now.Mono+time.Millisecond, t.now.Wall+1
	arrived := t.flying[0]
	copy(t.flying[:], t.flying[1:])
	t.flying[len(t.flying)-1] = [seats][]Envelope{}
	for i, c := range t.cores {
		for _, e := range arrived[i] {
			t.step(c, func() { c.Receive(t.now, e.Peer, e.Message) })
		}
		if commands == 0 {
			t.step(c, func() {})
			continue
		}
		entries := make([]verify.Entry, commands)
		for k := range entries {
			var random [10]byte
			binary.LittleEndian.PutUint64(random[2:], rand.Uint64())
			entries[k] = verify.Entry{ID: verify.NewID(t.now.Wall, random), Kind: verify.KindOpaque}
		}
		run := must(verify.NewRun(entries...))
		b := NewBatch(run, ChecksumOf(run.Bytes()))
		t.step(c, func() { c.Submit(t.now, b) })
	}
}

func (t *trio) step(c *Core, event func()) {
	began := time.Now()
	event()
	sync := t.dispatch(c, c.Hasten(t.now))
	sync = t.dispatch(c, c.Flush(t.now)) || sync
	if t.spent += time.Since(began); sync {
		t.step(c, func() { c.Synced(t.now) })
	}
}

func (t *trio) dispatch(c *Core, out Output) (sync bool) {
	for _, e := range out.Messages {
		to, _ := c.members.SeatOf(e.Peer)
		queue := &t.flying[len(t.flying)-1][to]
		*queue = append(*queue, Envelope{c.cfg.Identity, e.Message})
	}
	for _, commit := range out.Commits {
		if commit.Block != nil {
			t.certified += int(commit.Block.Certificate.Size - commit.Block.First)
		}
	}
	return out.Sync
}

// BenchmarkCore measures the time for which a voter holds the core's lock.
func BenchmarkCore(b *testing.B) {
	for _, perSecond := range []int{39_000, 600_000} {
		b.Run(fmt.Sprint(perSecond), func(b *testing.B) {
			t := newTrio()
			t.spent = 0
			for b.Loop() {
				t.tick(perSecond / 1000 / seats)
			}
			b.ReportMetric(float64(t.spent)/float64(t.certified), "ns/command")
		})
	}
}
