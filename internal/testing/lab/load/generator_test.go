package load

import (
	"bytes"
	"compress/flate"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
	"tally/ledger"
	"tally/verify"
)

func seconds(s float64) scenario.Duration { return scenario.Duration(s * float64(time.Second)) }

func traffic(arrivals scenario.Arrivals, duration float64, steps ...scenario.RateStep) *scenario.Scenario {
	return &scenario.Scenario{Seed: 1, Duration: seconds(duration), Load: scenario.Traffic{
		Rate: steps, Arrivals: arrivals, Burst: scenario.Burst{Every: seconds(1), Size: 100},
		Clients: 10, Regions: map[scenario.Region]float64{"a": 0.8, "c": 0.2}, Accounts: 1000, Zipf: 1.1,
		SizeBytes:      []scenario.SizeClass{{Weight: 3, Min: 900, Max: 1100}, {Weight: 1, Min: 100, Max: 100}},
		ResendFraction: 0.1, OverdraftFraction: 0.05,
	}}
}

func allTimes(t *testing.T, sc *scenario.Scenario) (all []time.Duration) {
	t.Helper()
	for share := range 3 {
		times := slices.Collect(schedule{sc, share, 3}.times())
		if !slices.IsSorted(times) {
			t.Errorf("share %d is out of order", share)
		}
		all = append(all, times...)
	}
	slices.Sort(all)
	return all
}

func near(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance*want {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestUniformArrivalsFollowTheSteps(t *testing.T) {
	sc := traffic(scenario.Uniform, 4, scenario.RateStep{At: seconds(1), PerSecond: 4}, scenario.RateStep{At: seconds(2)}, scenario.RateStep{At: seconds(3), PerSecond: 2})
	const ms = time.Millisecond
	if got, want := allTimes(t, sc), []time.Duration{1000 * ms, 1250 * ms, 1500 * ms, 1750 * ms, 3000 * ms, 3500 * ms}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPoissonArrivalsHaveExponentialGaps(t *testing.T) {
	times := allTimes(t, traffic(scenario.Poisson, 100, scenario.RateStep{PerSecond: 1000}))
	near(t, "the count", float64(len(times)), 100_000, 0.01)
	var long float64
	for i := range times[1:] {
		if times[i+1]-times[i] > 2*time.Millisecond {
			long++
		}
	}
	near(t, "the share of gaps over twice the mean", long/float64(len(times)), math.Exp(-2), 0.03)
}

func TestBurstsComeOnTop(t *testing.T) {
	rate := scenario.RateStep{PerSecond: 50}
	plain, bursty := allTimes(t, traffic(scenario.Poisson, 2.5, rate)), allTimes(t, traffic(scenario.Bursts, 2.5, rate))
	want := slices.Concat(plain, slices.Repeat([]time.Duration{time.Second, 2 * time.Second}, 100))
	if slices.Sort(want); !slices.Equal(bursty, want) {
		t.Errorf("got %d times, want %d", len(bursty), len(want))
	}
}

func TestZipfMatchesItsWeights(t *testing.T) {
	const accounts, draws = 20, 400_000
	for _, skew := range []float64{0, 0.5, 1, 1.1, 2} {
		z, random := newZipf(accounts, skew), stream(1, forCommands, 0)
		counts, total := make([]float64, accounts), 0.0
		for range draws {
			counts[z.draw(random)]++
		}
		slices.Sort(counts)
		for rank := 1.0; rank <= accounts; rank++ {
			total += math.Pow(rank, -skew)
		}
		for _, rank := range []int{1, 2, 5, accounts} {
			near(t, "a rank's count", counts[accounts-rank], draws*math.Pow(float64(rank), -skew)/total, 0.08)
		}
	}
}

func TestEveryRegionWithAShareGetsClients(t *testing.T) {
	regions := clientRegions(scenario.Traffic{Clients: 10, Regions: map[scenario.Region]float64{"a": 0.99, "c": 0.01}})
	if slices.Sort(regions); !slices.Equal(regions, []uint8{0, 0, 0, 0, 0, 0, 0, 0, 0, 2}) {
		t.Errorf("got %v", regions)
	}
}

// The system answers nothing until the last command has been offered, so a generator that
// waited for any answer would never finish.
func TestTheLoadIsOpenLoopAndAsDescribed(t *testing.T) {
	const total = 10_000
	var (
		mu      sync.Mutex
		offers  = map[verify.ID]Offer{}
		waiting []func(record.Answer)
	)
	sc := traffic(scenario.Uniform, 0.125, scenario.RateStep{PerSecond: 8 * total})
	commands, resends := NewGenerator(sc).Run(t.Context(), time.Now(), func(offer Offer, done func(record.Answer)) {
		mu.Lock()
		defer mu.Unlock()
		if first, again := offers[offer.ID]; again && !bytes.Equal(first.Attachment, offer.Attachment) {
			t.Error("a resend has other bytes")
		}
		offers[offer.ID], waiting = offer, append(waiting, done)
		for ; len(offers) == total && len(waiting) > 0; waiting = waiting[1:] {
			waiting[0](record.Answer{Saved: true})
		}
	})
	if early := slices.IndexFunc(commands, func(c record.Command) bool { return !c.Saved || c.Sent < c.Scheduled }); early >= 0 || len(commands) != total {
		t.Fatalf("%d commands; command %d is early or unsaved", len(commands), early)
	}
	near(t, "the resends", float64(len(resends)), 0.1*total, 0.15)

	var overdrafts, inA, size float64
	var packed bytes.Buffer
	packer, _ := flate.NewWriter(&packed, flate.BestSpeed)
	for _, offer := range offers {
		if transfer, _ := ledger.ParseCommand(offer.Command); transfer.(ledger.Transfer).Amount == overdraft {
			overdrafts++
		}
		inA += float64(1 - offer.Region/2)
		size += float64(len(offer.Command) + len(offer.Attachment))
		_, _ = packer.Write(offer.Attachment)
	}
	_ = packer.Close()
	near(t, "the overdrafts", overdrafts, 0.05*total, 0.15)
	near(t, "the commands from region a", inA, 0.8*total, 0.03)
	near(t, "the mean size", size/total, 775, 0.03)
	near(t, "the attachments' compressed size", float64(packed.Len()), size, 0.05)
}

// BenchmarkGenerator shows what the generator adds to latencies: it offers five seconds of load
// to a system that answers at once.
func BenchmarkGenerator(b *testing.B) {
	for name, rate := range map[string]float64{"40k": 40_000, "400k": 400_000} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				g := NewGenerator(traffic(scenario.Poisson, 5, scenario.RateStep{PerSecond: rate}))
				commands, _ := g.Run(b.Context(), time.Now(), func(_ Offer, done func(record.Answer)) { done(record.Answer{Saved: true}) })
				timing := record.Time(commands, 0)
				latency := timing.Between(0, timing.End()).Latency
				for unit, q := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p999-ms": 0.999} {
					d, _ := latency.Quantile(q)
					b.ReportMetric(d.Seconds()*1000, unit)
				}
			}
		})
	}
}

func TestNothingIsResentAfterARunThatEndedEarly(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	sc := traffic(scenario.Uniform, 1, scenario.RateStep{PerSecond: 10_000})
	sc.Load.ResendFraction = 1
	var offers atomic.Int64
	NewGenerator(sc).Run(ctx, time.Now(), func(Offer, func(record.Answer)) {
		if offers.Add(1) == 500 {
			stop()
		}
	})
	during := offers.Load()
	time.Sleep(100 * time.Millisecond) // Many resends fall due meanwhile.
	if late := offers.Load() - during; late > 0 {
		t.Errorf("%d commands were offered to clients that may be closed", late)
	}
}
