package load

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/hugepage"
	"tally/internal/base/wait"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
	"tally/ledger"
	"tally/verify"
)

const (
	// senderRate is the most that one sending goroutine offers in a second. It then idles most
	// of the time, so that a command rarely waits behind another.
	senderRate = 20_000
	// drainPatience is how long the end of a run waits for the next receipt before it gives up the rest,
	// unless the scenario has a patience of its own.
	drainPatience = 30 * time.Second
	// latestResend bounds the delay of a resend. Delays are spread evenly over the orders of
	// magnitude below it, so that some race the first try and some come after a fault.
	latestResend = 10 * time.Second

	// Each account starts with far more than transfers can drain, so that the ledger refuses
	// the scenario's share of overdrafts and no others.
	funds       = 1_000_000_000
	maxTransfer = 100
	overdraft   = 1000 * funds
)

// Offer is one command on its way to the system under test.
type Offer struct {
	ID                  verify.ID
	Command, Attachment []byte // not to be changed
	// Client is the sending client, and Region its region in seat order.
	Client, Region int
	// From is the account that the command debits.
	From uint64
	// Late is how far its sender is behind the schedule.
	Late time.Duration
}

// Submit hands an offer to its client without waiting. It calls done at most once, from any
// goroutine, with the outcome; the generator fills in the time.
type Submit func(offer Offer, done func(record.Answer))

// Generator offers a scenario's commands at their scheduled times, whatever becomes of the
// earlier ones, and records the outcomes. It knows nothing of the system that it loads.
type Generator struct {
	sc       *scenario.Scenario
	regions  []uint8
	accounts zipf
	senders  []*sender
	commands []record.Command
	// before and after count the commands of other machines, numbered below and above these.
	before, after uint64
	clock         clock
	submit        Submit
	ballast       []byte // see MakeRoom

	over sync.RWMutex // resends share it while they submit; the end of Run locks it for good
}

// sender offers one share of the commands.
type sender struct {
	*Generator
	schedule schedule
	first    uint64 // the number of its first command
	random   *rand.Rand
	noise    noise
	// waiting counts the commands and resends that have no outcome yet.
	waiting atomic.Int64

	mu      sync.Mutex // guards its share of commands, and the fields below
	resends []record.Resend
	closed  bool
}

// NewGenerator sets aside the memory for a scenario's whole record.
func NewGenerator(sc *scenario.Scenario) *Generator { return newGenerator(sc, record.Share{}) }

// newGenerator offers one machine's share. Commands are numbered through all machines' shares.
func newGenerator(sc *scenario.Scenario, own record.Share) *Generator {
	g := &Generator{sc: sc, accounts: newZipf(sc.Load.Accounts, sc.Load.Zipf)}
	machines, regions := max(own.Of, 1), clientRegions(sc.Load)
	if machines > 1 {
		slices.Sort(regions) // so that a machine can stand in a real region
	}
	g.regions = regions[len(regions)*own.Index/machines : len(regions)*(own.Index+1)/machines]
	each, total := min(max(int(math.Ceil(peakRate(sc)/float64(machines)/senderRate)), 1), 16), 0
	for share := range each * machines {
		s := &sender{Generator: g, schedule: schedule{sc, share, each * machines}, first: uint64(total), random: stream(sc.Seed, forCommands, share)}
		if machine := share / each; machine < own.Index {
			g.before += uint64(s.schedule.count())
			continue
		} else if machine > own.Index {
			g.after += uint64(s.schedule.count())
			continue
		}
		count := s.schedule.count()
		s.noise = newNoise(count, sc.Load.SizeBytes)
		total += count
		g.senders = append(g.senders, s)
	}
	g.commands = hugepage.Make[record.Command](total)
	return g
}

// Regions gives each client's region, in seat order.
func (g *Generator) Regions() []uint8 { return g.regions }

// Run offers the load, and waits for the outcomes for as long as they keep coming. Call it once.
func (g *Generator) Run(ctx context.Context, start time.Time, submit Submit) ([]record.Command, []record.Resend) {
	g.clock, g.submit = newClock(start), submit
	var sending sync.WaitGroup
	for _, s := range g.senders {
		sending.Go(func() { s.run(ctx) })
	}
	sending.Wait()
	g.clock.waitUntil(ctx, g.sc.Duration.D())
	g.drain(ctx)
	g.over.Lock()
	g.ballast = nil
	return g.commands, g.close()
}

func (g *Generator) drain(ctx context.Context) {
	fewest, progressed := int64(math.MaxInt64), g.clock.now()
	for ctx.Err() == nil && g.clock.now()-progressed < cmp.Or(g.sc.Patience.D()/2, drainPatience) {
		var waiting int64
		for _, s := range g.senders {
			waiting += s.waiting.Load()
		}
		if waiting == 0 {
			return
		}
		if waiting < fewest {
			fewest, progressed = waiting, g.clock.now()
		}
		wait.Sleep(ctx, 5*time.Millisecond)
	}
}

// close ends the record. An id counts as saved if either of its tries got a receipt,
// unless the first was told that it never would be: the judge must see that.
func (g *Generator) close() (resends []record.Resend) {
	for _, s := range g.senders {
		s.mu.Lock()
		s.closed = true
		resends = append(resends, s.resends...)
		s.mu.Unlock()
	}
	for _, resend := range resends {
		if c := &g.commands[resend.Number]; resend.Saved && !c.Saved && c.Failure != record.Expired {
			c.Answer = resend.Answer
		}
	}
	now := g.clock.now()
	for i := range g.commands {
		if c := &g.commands[i]; c.Ended == 0 {
			c.Ended = now
		}
	}
	return resends
}

// shortestNap grows with the number of senders, since a nap costs more than a command does.
// Commands are timed from their schedule, so it counts against their latency.
func (g *Generator) shortestNap() time.Duration {
	return time.Duration(min(len(g.senders)-1, 5)) * 50 * time.Microsecond
}

func (s *sender) run(ctx context.Context) {
	number := s.first
	for at := range s.schedule.times() {
		// Making the command first keeps that work out of its latency.
		offer := s.draw(number, at)
		now := s.clock.now()
		if now < at {
			s.clock.waitUntil(ctx, max(at, now+s.shortestNap()))
			now = s.clock.now()
		}
		if ctx.Err() != nil {
			return
		}
		c := &s.commands[number]
		c.Scheduled, c.Sent, c.Region = at, now, uint8(offer.Region)
		offer.Late = now - at
		s.waiting.Add(1)
		s.submit(offer, func(answer record.Answer) { s.note(answer, func(a record.Answer) { c.Answer = a }) })
		if s.random.Float64() < s.sc.Load.ResendFraction {
			s.resend(offer, number, at)
		}
		number++
	}
}

func (s *sender) note(answer record.Answer, keep func(record.Answer)) {
	answer.Ended = s.clock.now()
	s.mu.Lock()
	if !s.closed {
		keep(answer)
	}
	s.mu.Unlock()
	s.waiting.Add(-1)
}

// resend sends the command again later, from any client and so often through another voter.
func (s *sender) resend(offer Offer, number uint64, at time.Duration) {
	delay := time.Duration(float64(latestResend) * math.Pow(10, -4*s.random.Float64()))
	offer.Client = s.sender(offer.From)
	offer.Region = int(s.regions[offer.Client])
	if left := s.sc.Duration.D() - at; delay > left {
		delay %= left
	}
	s.waiting.Add(1)
	s.mu.Lock()
	place := len(s.resends)
	s.resends = append(s.resends, record.Resend{Number: number})
	s.mu.Unlock()
	time.AfterFunc(delay, func() {
		if !s.over.TryRLock() {
			return
		}
		defer s.over.RUnlock()
		s.submit(offer, func(answer record.Answer) {
			s.note(answer, func(a record.Answer) { s.resends[place].Answer = a })
		})
	})
}

// draw makes the next transfer. A size below that of a bare transfer gives a bare transfer.
func (s *sender) draw(number uint64, at time.Duration) Offer {
	traffic := &s.sc.Load
	transfer := ledger.Transfer{From: s.accounts.draw(s.random), To: s.accounts.draw(s.random), Amount: 1 + s.random.Int64N(maxTransfer)}
	if transfer.To == transfer.From {
		transfer.To = (transfer.From + 1) % max(s.accounts.n, 2)
	}
	if s.random.Float64() < traffic.OverdraftFraction {
		transfer.Amount = overdraft
	}
	client := s.sender(transfer.From)
	offer := Offer{
		ID:      record.NewID(s.clock.start.Add(at).UnixMilli(), rand.Uint64(), s.before+number),
		Command: transfer.Encode(), Client: client, Region: int(s.regions[client]), From: transfer.From,
	}
	if f := traffic.ReferenceFraction; f > 0 && s.random.Float64() < f {
		reference := ledger.Reference{Text: offer.ID.String(), Date: s.clock.start.Truncate(24 * time.Hour)}
		offer.Command = ledger.Referenced{Reference: reference, Command: transfer}.Encode()
	}
	offer.Attachment = s.noise.take(max(0, drawSize(s.random, traffic.SizeBytes)-len(offer.Command)))
	return offer
}
