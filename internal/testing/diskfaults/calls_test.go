package diskfaults_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/ops/operator"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// By default each call fails once on all three voters, which is how a log was lost, and lastingly on one.
var full = flag.Bool("full", false, "also fail each call once on one voter, and lastingly on all three")

// quiet is how long a loaded voter must make no new kind of call before all are taken to have been seen.
// It covers the store's work of each second, and a snapshot.
const quiet = 3 * time.Second

// drill is a cluster in which one more storage call fails in each round.
type drill struct {
	*testcluster.Cluster
	t               *testing.T
	voters, victims []*voter
	lasting         bool
	user            *client.Client

	mu       sync.Mutex
	receipts map[uint64]client.Command
}

func TestEveryStorageCallFailsInTurn(t *testing.T) {
	testkit.Slow(t)
	for phase, round := range map[string]func(*drill){"at start": (*drill).failAtStart, "under load": (*drill).failUnderLoad, "at stop": (*drill).failAtStop} {
		for how, lasting := range map[string]bool{"once": false, "lastingly": true} {
			for where, victims := range map[string]int{"on one voter": 1, "on all three": 3} {
				if lasting == (victims == 3) && !*full {
					continue
				}
				t.Run(fmt.Sprint(phase, " ", how, " ", where), func(t *testing.T) {
					t.Parallel()
					newDrill(t, victims, lasting).run(round)
				})
			}
		}
	}
}

func newDrill(t *testing.T, victims int, lasting bool) *drill {
	archive := t.TempDir()
	d := &drill{t: t, lasting: lasting, receipts: map[uint64]client.Command{}}
	d.Cluster = testcluster.Start(t, testcluster.Options{Args: []string{"--archive", archive, "--retain", "1MiB"}})
	d.Prune(1, d.Voters...)
	for _, n := range d.Voters {
		n.Stop()
		v := newVoter(t, n, archive)
		v.start()
		d.voters = append(d.voters, v)
	}
	d.victims, d.user = d.voters[:victims], d.Client("admin")
	return d
}

func (d *drill) run(round func(*drill)) {
	d.recover()
	rounds := 0
	for ; rounds == 0 || slices.ContainsFunc(d.victims, func(v *voter) bool { return v.failedCall() != "" }); rounds++ {
		stopLoad := d.startLoad()
		round(d)
		stopLoad()
		for _, v := range d.victims {
			v.disk.Set(nil)
		}
		d.recover()
	}
	d.checkReceipts()
	if d.t.Logf("%d rounds, with %d receipts", rounds, len(d.receipts)); rounds < 5 {
		d.t.Error("hardly any call was failed")
	}
}

func (d *drill) eachVictim(do func(*voter)) {
	var all sync.WaitGroup
	for _, v := range d.victims {
		all.Go(func() { do(v) })
	}
	all.Wait()
}

func (d *drill) failAtStart() {
	d.eachVictim((*voter).crash)
	d.eachVictim(func(v *voter) {
		v.arm(d.lasting)
		v.start()
		for !v.hasEnded() && !d.hasStarted(v) {
			time.Sleep(10 * time.Millisecond)
		}
	})
}

func (d *drill) failUnderLoad() {
	d.eachVictim(func(v *voter) {
		v.arm(d.lasting)
		for began := time.Now(); v.failedCall() == "" && time.Since(began) < quiet; {
			time.Sleep(2 * time.Millisecond)
		}
		// Whatever the voter does next, it has the chance to give a receipt that it should not.
		select {
		case <-v.ended:
		case <-time.After(200 * time.Millisecond):
		}
	})
}

func (d *drill) failAtStop() {
	d.eachVictim(func(v *voter) {
		v.arm(d.lasting)
		v.stop()
	})
}

// hasStarted asks for the status, since a node answers probes before it is open.
func (d *drill) hasStarted(v *voter) bool {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Second)
	defer cancel()
	_, err := d.Operator.Status(ctx, v.Address)
	return err == nil
}

func (d *drill) checkReady(v *voter) error {
	ctx, cancel := context.WithTimeout(d.t.Context(), time.Second)
	defer cancel()
	return d.Operator.Probe(ctx, v.Address, operator.Ready)
}

// recover takes the documented steps: it starts a voter that has stopped, and resumes if asked to.
func (d *drill) recover() {
	d.t.Helper()
	d.Await(func() (notReady error) {
		for _, v := range d.voters {
			if v.hasEnded() {
				v.start()
			}
			notReady = errors.Join(notReady, d.checkReady(v))
		}
		if notReady == nil {
			return nil
		}
		survey, _ := d.Operator.Survey(d.t.Context())
		for _, a := range survey.Alarms {
			switch a.Code {
			case "disk_lost_data", "two_voters_lost":
				d.t.Fatalf("after %s failed: %v", d.victims[0].failedCall(), a)
			case "resume_needed":
				d.Run("resume", "--never-restored", "--old-host-off", "--no-witnesses", "--timeout", "5s")
			}
		}
		return fmt.Errorf("after %s failed: %w; %v", d.victims[0].failedCall(), notReady, survey.Alarms)
	})
}

// startLoad returns once a new command has its receipt. It sends bursts, which fill packs at little cost.
func (d *drill) startLoad() (stop func()) {
	const burst, pause = 64, 40 * time.Millisecond
	ctx, cancel := context.WithCancel(d.Context())
	saved := make(chan struct{}, 1)
	var writer sync.WaitGroup
	writer.Go(func() {
		for sending := true; sending; sending = wait.Sleep(ctx, pause) {
			var answers sync.WaitGroup
			for range burst {
				d.submit(ctx, &answers, saved)
			}
			answers.Wait()
		}
	})
	select {
	case <-saved:
	case <-ctx.Done():
		d.t.Fatalf("nothing is saved after %s failed", d.victims[0].failedCall())
	}
	return func() {
		cancel()
		writer.Wait()
	}
}

func (d *drill) submit(ctx context.Context, answers *sync.WaitGroup, saved chan<- struct{}) {
	command := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x"), Attachment: make([]byte, 200)}
	answers.Add(1)
	refusal := d.user.SubmitAsync(ctx, command, func(receipt client.Receipt, err error) {
		defer answers.Done()
		if err != nil {
			return
		}
		d.mu.Lock()
		defer d.mu.Unlock()
		if _, taken := d.receipts[receipt.Index]; taken {
			d.t.Errorf("two commands have a receipt for index %d", receipt.Index)
		}
		d.receipts[receipt.Index] = command
		wait.Nudge(saved)
	})
	if refusal != nil {
		answers.Done()
	}
}

func (d *drill) checkReceipts() {
	for _, v := range d.voters {
		reader, found := d.Client("admin", v.Node), 0
		end, err := reader.Certificate(d.Context(), client.Freshness{Barrier: true})
		testkit.Must(d.t, err)
		for batch, err := range reader.Tail(d.Context(), client.TailQuery{Until: &end.Size, Attachments: true}) {
			testkit.Must(d.t, err)
			for i := range batch.Entries.Len() {
				if command, ok := d.receipts[batch.First+uint64(i)]; ok && batch.Entries.Leaf(i) == command.Entry("admin").Leaf() {
					found++
				}
			}
		}
		if found != len(d.receipts) {
			d.t.Errorf("%s serves %d of the %d entries that have a receipt", v.Name, found, len(d.receipts))
		}
	}
}
