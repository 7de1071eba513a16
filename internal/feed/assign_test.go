package feed

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

const (
	modelRoundTrip = 16 * time.Millisecond
	modelEntries   = 40_000
	quickRate      = 20e6 // bytes a second
)

// certified has count entries in blocks of about 100 KB, each with an attachment of the size given for its index.
func certified(count int, size func(index int) int) *feedtest.Log {
	l := logtest.New("feed")
	for len(l.Entries) < count {
		var entries []verify.Entry
		for index, bytes := len(l.Entries), 0; index < count && bytes < 100_000; index++ {
			e := logtest.Entry(index)
			e.Attachment = make([]byte, size(index))
			entries, bytes = append(entries, e), bytes+size(index)
		}
		l.Append(entries...)
	}
	log := feedtest.NewLog(l.Genesis)
	return logtest.Must(log, log.Copy(l.Blocks))
}

var modelLog = sync.OnceValue(func() *feedtest.Log { return certified(modelEntries, func(int) int { return 1000 }) })

// modelSource serves a log with the real sender, over a link in simulated time.
type modelSource struct {
	rate    float64           // bytes a second
	stopsAt int64             // the bytes after which it is paused for good, unless 0
	holds   uint64            // the size of its log, unless 0
	voter   bool              // as its offer says
	spoil   func(*local.Span) // changes what it sends
	repeats bool              // it sends its first block again and again
	shares  bool              // the rate is that of the receiver's link

	local.Log
	sent     *atomic.Int64
	downlink chan struct{} // held by the one that is sending on that link
}

func (m modelSource) Head() local.Head {
	head := m.Log.Head()
	if m.holds > 0 {
		head.Size = m.holds
	}
	return head
}

func (m modelSource) Read(from uint64, maxBytes int) (local.Span, error) {
	span, err := m.Log.Read(from, maxBytes)
	if err == nil && m.spoil != nil {
		m.spoil(&span)
	}
	return span, err
}

type modelLink struct {
	net.Conn
	ctx    context.Context
	source modelSource
}

func (k modelLink) Write(p []byte) (int, error) {
	m := k.source
	if sent := m.sent.Add(int64(len(p))); m.stopsAt > 0 && sent > m.stopsAt {
		<-k.ctx.Done()
	}
	if m.shares {
		m.downlink <- struct{}{}
	}
	wait.Sleep(k.ctx, time.Duration(float64(len(p))/m.rate*float64(time.Second)))
	if m.shares {
		<-m.downlink
	}
	return k.Conn.Write(p)
}

func (m modelSource) open(ctx context.Context) *source {
	near, far := net.Pipe()
	server := New(Config{Log: m, Logger: slog.New(slog.DiscardHandler)})
	s := &source{offer: offer{Size: m.Head().Size, Voter: m.voter}, took: 3 * modelRoundTrip}
	s.ctx, s.hangUp = context.WithCancel(ctx)
	s.conn = newConn(s.ctx, &transport.Conn{Conn: near})
	s.patience = sourcePatience
	c := newConn(s.ctx, &transport.Conn{Conn: modelLink{far, s.ctx, m}, Peer: pki.Identity{Roles: pki.Voter}})
	answers := make(chan func(), 100)
	go func() {
		defer close(answers)
		for message, err := c.read(); err == nil; message, err = c.read() {
			r, due := message.(request), time.Now().Add(modelRoundTrip)
			answers <- func() {
				wait.Sleep(s.ctx, time.Until(due))
				for m.repeats && s.ctx.Err() == nil {
					_ = (&sender{node: server, conn: c, request: r}).send(logtest.Must(m.Read(r.From, 1)))
				}
				_ = server.serveRange(s.ctx, c, r)
			}
		}
	}()
	go func() {
		for answer := range answers {
			answer()
		}
	}()
	return s
}

// outcome is what a fetch in simulated time has cost.
type outcome struct {
	took    time.Duration
	stood   time.Duration // the longest wait for a block
	sent    []int64       // bytes, by each source
	total   int64
	refused []error
}

// fetchModel fetches a whole log, and fails the test unless that arrives.
func fetchModel(t *testing.T, whole *feedtest.Log, models []modelSource, beforeBlock func(verify.Block)) (o outcome) {
	synctest.Test(t, func(t *testing.T) {
		counts, downlink := make([]atomic.Int64, len(models)), make(chan struct{}, 1)
		var sources []*source
		for i, m := range models {
			m.Log, m.sent, m.downlink = whole, &counts[i], downlink
			sources = append(sources, m.open(t.Context()))
		}
		log, began := feedtest.NewLog(whole.Head().Trust.History().Genesis()), time.Now()
		last := began
		_, err := New(Config{Log: log, Logger: slog.New(slog.DiscardHandler)}).fetchFrom(sources, func(b verify.Block) error {
			if o.stood, last = max(o.stood, time.Since(last)), time.Now(); beforeBlock != nil {
				beforeBlock(b)
			}
			return log.Accept(b)
		})
		if err != nil || log.Head().Certificate != whole.Head().Certificate {
			t.Errorf("the fetch ended at %d of %d entries: %v", log.Head().Size, whole.Head().Size, err)
		}
		o.took, o.refused = time.Since(began).Round(time.Millisecond), log.Refusals()
		for i := range counts {
			o.sent, o.total = append(o.sent, counts[i].Load()), o.total+counts[i].Load()
		}
		t.Logf("in %v, with waits of up to %v, the sources sent %d bytes: %d", o.took, o.stood.Round(time.Millisecond), o.total, o.sent)
	})
	return o
}

func several(count int, m modelSource) []modelSource { return slices.Repeat([]modelSource{m}, count) }

func TestBadSourcesHardlyDelayAFetchFromQuickOnes(t *testing.T) {
	t.Parallel()
	quick := several(2, modelSource{rate: quickRate})
	alone := fetchModel(t, modelLog(), quick, nil).took
	var all []modelSource
	check := func(name string, bad []modelSource) {
		t.Run(name, func(t *testing.T) {
			if o := fetchModel(t, modelLog(), slices.Concat(bad, quick), nil); o.took > alone*3/2 || o.stood >= paceTime || len(o.refused) > len(bad) {
				t.Errorf("it took %v, against %v from the quick ones alone, stood for %v, and refused %v", o.took, alone, o.stood, o.refused)
			}
		})
	}
	for _, bad := range []struct {
		name string
		modelSource
	}{
		{"slower", modelSource{rate: quickRate / 4}},
		{"slow", modelSource{rate: quickRate / 20}},
		{"paused", modelSource{rate: quickRate, stopsAt: 1}},
		{"paused later", modelSource{rate: quickRate, stopsAt: 3e6}},
		{"lagging", modelSource{rate: quickRate, holds: modelEntries * 4 / 5}},
		{"forging", modelSource{rate: 5 * quickRate, spoil: feedtest.FlipBit}},
		{"boasting", modelSource{rate: quickRate, holds: 1 << 40}},
		{"overstating its blocks", modelSource{rate: 5 * quickRate, spoil: func(s *local.Span) { s.Certificate.Size += 1 << 40 }}},
		{"repeating", modelSource{rate: quickRate, repeats: true}},
	} {
		check(bad.name, several(5, bad.modelSource))
		all = append(all, bad.modelSource)
	}
	check("one of each", all)
}

func TestLittleIsFetchedTwiceFromVotersOrOverAFullLink(t *testing.T) {
	t.Parallel()
	once := fetchModel(t, modelLog(), several(1, modelSource{rate: quickRate}), nil)
	for name, models := range map[string][]modelSource{
		"unequal voters": {{rate: quickRate, voter: true}, {rate: quickRate / 3, voter: true}},
		"a full link":    several(7, modelSource{rate: quickRate, shares: true}),
	} {
		if o := fetchModel(t, modelLog(), models, nil); o.total > once.total*11/10 {
			t.Errorf("%s sent %d bytes for %d", name, o.total, once.total)
		}
	}
}

func TestEqualSourcesShareAGapAndAForgerIsHeardOnce(t *testing.T) {
	c := newCluster(t)
	c.longLog()
	whole := feedtest.NewLog(c.log.Genesis)
	c.copyInto(whole, c.log.Blocks)
	o := fetchModel(t, whole, []modelSource{{rate: quickRate}, {rate: quickRate, spoil: feedtest.FlipBit}, {rate: quickRate}}, nil)
	if len(o.refused) != 1 {
		t.Errorf("refused %v, want the forger's first block only", o.refused)
	}
	if min(o.sent[0], o.sent[2]) < o.total/3 {
		t.Errorf("the sources sent %d bytes", o.sent)
	}
}

func TestAFetchOutlastsAPauseOfItsOwnNode(t *testing.T) {
	t.Parallel()
	fetchModel(t, modelLog(), several(2, modelSource{rate: quickRate}), func(b verify.Block) {
		if b.First == 0 {
			time.Sleep(2 * sourcePatience)
		}
	})
}

// The ranges are fitted to the small entries, so the quick source is stuck in one that overflows its inbox when it is needed.
func TestAFetchGetsPastASlowSourceWhereEntriesGrow(t *testing.T) {
	t.Parallel()
	log := certified(2*firstSpan, func(index int) int { return 1000 + index/firstSpan*20_000 })
	if took := fetchModel(t, log, []modelSource{{rate: quickRate / 100}, {rate: 5 * quickRate}}, nil).took; took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
}
