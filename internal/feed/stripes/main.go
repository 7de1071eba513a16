// Command stripes compares one relay tree with several striped ones, on real machines.
//
// It runs the real feed once for each stripe. The log's blocks are dealt out to the stripes in turn,
// and each stripe is certified by itself, so a relay can check and pass on its stripe without the
// others. That is the best case for striping: the voters' one tree does not allow it today.
// A learner relays in one stripe and is a leaf in the rest. Entries are kept in memory.
package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"tally/internal/alarm"
	"tally/internal/feed"
	"tally/internal/logtest"
	"tally/internal/pki"
	"tally/internal/transport"
	"tally/verify"
)

const (
	blockEntries  = 256
	blockInterval = 6400 * time.Microsecond // 40,000 entries a second
	warmUp        = 8 * time.Second
)

var (
	voters     = flag.String("voters", "", "the three voters' hosts, with commas")
	host       = flag.String("host", "", "this machine")
	place      = flag.Int("place", 0, "this machine's number")
	stripes    = flag.Int("stripes", 1, "the number of trees")
	fanOut     = flag.Int("fan-out", 2, "children in the stripe that a learner relays")
	startAt    = flag.Int64("start", 0, "when the log begins, in Unix seconds")
	duration   = flag.Duration("duration", 24*time.Second, "how long it grows")
	freezeAt   = flag.Duration("freeze", 18*time.Second, "when every seventh learner stops relaying")
	credential = flag.String("credential", "", "credential file")
	ca         = flag.String("ca", "", "CA file")
)

var start time.Time

// stripe is one tree's log: the newest few seconds of it.
type stripe struct {
	mu      sync.Mutex
	trust   verify.Trust
	chunks  []feed.Chunk
	next    chan struct{}
	arrived []time.Time // for each block
	frozen  bool
}

func (s *stripe) Head() feed.Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := feed.Head{Size: s.trust.Size(), Membership: s.trust.History().Membership(), Next: s.next}
	if n := len(s.chunks); n > 0 {
		h.Certificate, h.Order = s.chunks[n-1].Certificate, s.chunks[n-1].Order
	}
	return h
}

func (s *stripe) Oldest() uint64 { return 0 }

func (s *stripe) Read(from uint64, maxBytes int) (feed.Chunk, error) {
	if s.frozen && time.Since(start) > *freezeAt {
		time.Sleep(time.Hour)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.chunks, func(c feed.Chunk) bool { return c.Certificate.Size > from })
	if i < 0 {
		return feed.Chunk{}, errors.New("not held")
	}
	out := feed.Chunk{First: s.chunks[i].First}
	for ; i < len(s.chunks) && (out.Order == nil || (out.Certificate.Size-out.First+blockEntries)*1000 < uint64(maxBytes)); i++ {
		c := s.chunks[i]
		out.Entries, out.Certificate, out.Order = append(out.Entries, c.Entries...), c.Certificate, c.Order
	}
	return out, nil
}

func (s *stripe) Accept(b verify.Block) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	b = b.From(s.trust.Size())
	trust, _, err := s.trust.Extend(b)
	if err != nil {
		return err
	}
	c := feed.Chunk{First: b.First, Certificate: b.Certificate, Order: b.Order}
	for _, run := range b.Runs {
		c.Entries = append(c.Entries, run.Bytes())
	}
	s.trust, s.chunks = trust, append(s.chunks, c)
	for uint64(len(s.arrived)) < trust.Size()/blockEntries {
		s.arrived = append(s.arrived, time.Now())
	}
	close(s.next)
	s.next = make(chan struct{})
	return nil
}

func due(stripe, block int) time.Time {
	return start.Add(time.Duration(block**stripes+stripe) * blockInterval)
}

// certify plays a voter. All three make the same log.
func certify(s *stripe, number int, l *logtest.Log) {
	var frontier verify.Frontier
	attachment := make([]byte, 950)
	for block := 0; due(number, block).Before(start.Add(*duration)); block++ {
		time.Sleep(time.Until(due(number, block)))
		raw := make([]byte, 0, blockEntries*1024)
		for i := range blockEntries {
			e := logtest.Entry(block*blockEntries + i)
			e.Attachment = attachment
			raw = e.Append(raw)
		}
		b := verify.Block{First: frontier.Size(), Runs: []verify.Run{logtest.Must(verify.ParseRun(raw))}, Order: []byte("order")}
		for i := range blockEntries {
			frontier.Push(b.Runs[0].Leaf(i))
		}
		b.Certificate = l.Certify(verify.Tail{
			Cluster: l.Genesis.ID(), Slot: verify.Slot(block + 1), Chain: sha256.Sum256(b.Order),
			Time: due(number, block).UnixMilli(), Size: frontier.Size(), Root: frontier.Root(),
		}, 0, 1)
		logtest.Must(0, s.Accept(b))
	}
}

func join(number int) (*stripe, *transport.Transport) {
	port, hosts := fmt.Sprint(7500+number), strings.Split(*voters, ",")
	l := logtest.New(port)
	for seat := range l.Genesis.Membership.Seats {
		l.Genesis.Membership.Seats[seat].Address = net.JoinHostPort(hosts[seat], port)
	}
	s := &stripe{trust: verify.NewTrust(logtest.Must(verify.NewHistory(l.Genesis))), next: make(chan struct{})}
	t := transport.New(transport.Config{Credentials: logtest.Must(pki.Load(*credential, *ca)), Cluster: "stripes"})
	logger := slog.New(slog.DiscardHandler)
	cfg := feed.Config{
		Log: s, Dial: t.Dial, Name: *host, Address: net.JoinHostPort(*host, port), Voter: slices.Contains(hosts, *host),
		FanOut: *fanOut, Alarms: alarm.NewBoard(logger), Logger: logger,
	}
	if *place%*stripes != number {
		cfg.FanOut = -1
	}
	s.frozen = !cfg.Voter && *place%7 == 0
	node := feed.New(cfg)
	t.Handle(transport.Feed, node.Serve)
	go func() { _ = t.Serve(context.Background(), logtest.Must(net.Listen("tcp", ":"+port)), nil) }()
	go func() { _ = node.Run(context.Background()) }()
	if cfg.Voter {
		go certify(s, number, l)
	}
	return s, t
}

func cpu() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	flag.Parse()
	start = time.Unix(*startAt, 0)
	time.Sleep(time.Until(start))
	var logs []*stripe
	var transports []*transport.Transport
	for number := range *stripes {
		s, t := join(number)
		logs, transports = append(logs, s), append(transports, t)
	}
	sent := func() (n uint64) {
		for _, t := range transports {
			n += t.Status().BytesSent
		}
		return n
	}
	time.Sleep(time.Until(start.Add(warmUp)))
	cpuBefore, sentBefore, window := cpu(), sent(), (*freezeAt - warmUp).Seconds()
	time.Sleep(time.Until(start.Add(*freezeAt)))
	result := map[string]float64{"cores": (cpu() - cpuBefore).Seconds() / window, "sent_mb_s": float64(sent()-sentBefore) / 1e6 / window}
	time.Sleep(time.Until(start.Add(*duration + 2*time.Second)))

	// A block can be read once it, and every block before it in any stripe, has arrived.
	var steady []float64
	var readable time.Time
	for i := range int(*duration / blockInterval) {
		s, made, at := logs[i%*stripes], due(i%*stripes, i / *stripes), time.Now()
		s.mu.Lock()
		if block := i / *stripes; block < len(s.arrived) {
			at = s.arrived[block]
		}
		s.mu.Unlock()
		if at.After(readable) {
			readable = at
		}
		stale := float64(readable.Sub(made)) / 1e6
		if made.After(start.Add(*freezeAt - time.Second)) {
			result["worst_after_freeze_ms"] = max(result["worst_after_freeze_ms"], stale)
		} else if made.After(start.Add(warmUp)) {
			steady = append(steady, stale)
		}
	}
	slices.Sort(steady)
	result["p50_ms"], result["p99_ms"] = steady[len(steady)/2], steady[len(steady)*99/100]
	_ = json.NewEncoder(os.Stdout).Encode(result)
}
