package sim

import (
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

// clients send new commands, and old ones again, to any voter.
type clients struct {
	sent    []verify.Entry
	at      map[*consensus.Batch]time.Duration
	receipt func(from *machine, submitted time.Duration)
}

func (w *world) startClients() {
	w.every(pick(w, 3*ms, 6*ms, 20*ms), func() bool {
		entries := []verify.Entry{w.command()}
		for w.oneIn(3) {
			entries = append(entries, w.command())
		}
		w.submit(pick(w, w.machines...), entries...)
		return true
	})
}

func (w *world) command() verify.Entry {
	c := &w.clients
	if n := len(c.sent); n > 0 && w.oneIn(4) {
		return c.sent[pick(w, n-1, w.rand.IntN(n))]
	}
	var random [10]byte
	w.fill(random[:])
	stamp := w.trueTime()
	if w.oneIn(20) {
		stamp += pick[int64](w, -5000, -400, 400, 1e9)
	}
	c.sent = append(c.sent, verify.Entry{ID: verify.NewID(stamp, random), Kind: verify.KindOpaque})
	return c.sent[len(c.sent)-1]
}

func (w *world) submit(m *machine, entries ...verify.Entry) {
	if !m.running() || m.core.Accepting() != nil {
		return
	}
	run := must(verify.NewRun(w.searched(entries)...))
	m.step(func(now consensus.Clock) {
		batch := m.core.Submit(now, consensus.NewBatch(run, consensus.ChecksumOf(run.Bytes())))
		w.clients.at[batch] = w.now
		w.searches.submitted(batch)
	})
}

// placed checks the receipts that a voter would give.
func (w *world) placed(m *machine, p consensus.Placed) {
	for i, index := range p.Indexes {
		id, stored := p.Batch.Run.ID(i), last(m.blocks)
		switch {
		case !p.Batch.Run.Kind(i).FromClient():
		case index == consensus.Unknown:
			w.result.Stats["unknown outcomes"]++
		case index >= stored.Size || w.truth.log[index].ID(0) != id:
			w.fail("P1", "%s gave a receipt for id %v at index %d, where it is not", m.identity, id, index)
		default:
			w.result.Stats["receipts"]++
			m.placedAt = w.clients.at[p.Batch]
			w.clients.receipt(m, m.placedAt)
		}
	}
	if p.Indexes == nil {
		delete(w.clients.at, p.Batch)
	}
}
