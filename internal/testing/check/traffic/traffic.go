// Package traffic is the clients of one schedule. It records every call, and judges none.
package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/testing/check/framed"
	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// Nodes says whom to call.
type Nodes interface {
	Voters() []record.Target
	Learners() []record.Target
	Branches() []record.Target
	Returned() []record.Target // retired voters that run again
	User(name string) (*record.Client, error)
	LowerBounds(context.Context) error
	HasBatches() bool
	LowerBatchBounds(context.Context) error
	Bulk(ctx context.Context, contents []byte, flags ...string) (exit int, said string)
	CloseBatch(ctx context.Context, name string)
}

// User is one credential, which makes each call either as JSON or by the Go client's framing.
type User struct {
	*record.Client
	framed *framed.Client
}

// Connect makes the users, or makes them again for a successor cluster.
func (t *Traffic) Connect() error {
	t.Close()
	trust, err := spec.NewTrust(t.Record.NewestGenesis())
	if err != nil {
		return err
	}
	t.firstEpoch = trust.Eras[len(trust.Eras)-1].Epoch
	t.clerk.paid = nil // A successor may lack its last lines.
	t.holds, t.referenced, t.longAgo, t.refused, t.waiting, t.prepared, t.users = nil, nil, nil, nil, nil, nil, map[string]*User{}
	for _, name := range []string{"admin", "alice", "bob", "mallory"} {
		client, err := t.Nodes.User(name)
		if err != nil {
			return err
		}
		t.users[name] = &User{client, &framed.Client{Name: name, TLS: client.TLS, Dial: client.Dial, Cluster: trust.Cluster, Breach: t.Record.Fail}}
	}
	t.Admin, t.Alice, t.Bob, t.Mallory = t.users["admin"], t.users["alice"], t.users["bob"], t.users["mallory"]
	t.tellers = map[string]*record.Client{"alice": t.Alice.Teller(), "bob": t.Bob.Teller()}
	return nil
}

// Close drops the users' connections.
func (t *Traffic) Close() {
	for _, u := range t.users {
		u.Close()
		u.framed.Close()
	}
	for _, teller := range t.tellers {
		teller.Close()
	}
}

// caller is one way for a user to make a call.
type caller interface {
	Call(ctx context.Context, wait time.Duration, node record.Target, method string, request record.Request) *record.Call
}

func (u *User) ways() []caller { return []caller{u.Client, u.framed} }

// Traffic is the clients. Its choices are not seeded, since their timing could not be replayed anyway.
type Traffic struct {
	Record  *record.Record
	Nodes   Nodes
	Horizon time.Duration

	Admin, Alice, Bob, Mallory *User
	users                      map[string]*User
	tellers                    map[string]*record.Client // by the owner of their branch
	firstEpoch                 uint64

	saved   atomic.Uint64 // the size that a recent receipt showed
	running sync.WaitGroup
	widened bool // the second asset and the low bounds are there
	clerk   clerk

	mu                                                     sync.Mutex
	ids                                                    []string
	holds, referenced, longAgo, refused, waiting, prepared recent[sent]
	settledUntil                                           uint64
	sampled                                                recent[sent] // of all the references that were booked, also before a successor
	receipts                                               recent[*record.Call]
}

const (
	patience    = 1500 * time.Millisecond
	maxInFlight = 1500
)

// Open makes the accounts of the unnamed asset.
func (t *Traffic) Open(ctx context.Context) error {
	if err := t.open(ctx, spec.Command{Plain: true, Account: issuing, Count: 2}, 0); err != nil {
		return err
	}
	return t.asAdmin(ctx, spec.Command{Op: spec.OpOpen, Plain: true, Account: ofClerk, Count: 4, Name: record.Clerk, Leg: spec.Leg{From: issuing, Amount: 1 << 40}})
}

func (t *Traffic) open(ctx context.Context, source spec.Command, offset uint64) error {
	source.Op, source.Flag = spec.OpOpen, true
	alice := source
	alice.Account, alice.Count, alice.Flag, alice.Name, alice.Leg = ofAlice+offset, accountsEach, false, t.Alice.Name, spec.Leg{From: source.Account, Amount: 1000}
	bob := alice
	bob.Account, bob.Name = ofBob+offset, t.Bob.Name
	return t.asAdmin(ctx, source, alice, bob)
}

func (t *Traffic) asAdmin(ctx context.Context, commands ...spec.Command) error {
	for _, c := range commands {
		if err := Until(ctx, func() error { return t.save(ctx, t.Admin, t.command(c.Encode(), 0)).Err() }); err != nil {
			return err
		}
	}
	return nil
}

// widen adds what needs rules 2, as soon as the cluster has them.
func (t *Traffic) widen(ctx context.Context) {
	for !t.widened && pause(ctx, 10*time.Millisecond) {
		t.widened = t.open(ctx, spec.Command{Account: issuingEuros, Count: 1, Asset: "EUR"}, euros) == nil && t.Nodes.LowerBounds(ctx) == nil
	}
}

// Run submits rate commands a second and reads from every node, until ctx ends.
func (t *Traffic) Run(ctx context.Context, rate int) {
	defer t.running.Wait()
	for _, learner := range t.Nodes.Learners() {
		t.startReaders(ctx, func() record.Target { return learner })
		t.running.Go(func() { t.follow(ctx, learner) })
	}
	for _, branch := range t.Nodes.Branches() {
		t.readBranch(ctx, branch)
	}
	t.startReaders(ctx, t.anyMachine)
	t.running.Go(func() { t.widen(ctx) })
	t.running.Go(func() { t.useBatches(ctx) })
	pace(ctx, rate, t.submitOne)
}

// useBatches waits for the version of the ledger that has them. Before that their commands are only malformed.
func (t *Traffic) useBatches(ctx context.Context) {
	for _, user := range []*User{t.Alice, t.Bob} {
		t.running.Go(func() { t.playBatches(ctx, user) })
	}
	for !t.Nodes.HasBatches() {
		if !pause(ctx, 100*time.Millisecond) {
			return
		}
	}
	t.running.Go(func() { _ = t.Nodes.LowerBatchBounds(ctx) }) // It fails only once ctx has ended.
	t.payFiles(ctx)
}

// Fill adds rate opaque commands a second until ctx ends, so that the log grows enough to be pruned.
func (t *Traffic) Fill(ctx context.Context, rate int) {
	pace(ctx, rate, func(ctx context.Context) {
		command := t.command([]byte("fill"), 0)
		command.Opaque, command.Attachment = true, filler[:100]
		t.callBy(ctx, t.Bob.framed, t.anyVoter(), record.Submit, record.Request{Command: command})
	})
}

// ResendLast sends the last commands that got a receipt again. A successor must know those that it inherited.
func (t *Traffic) ResendLast(ctx context.Context) {
	var resends sync.WaitGroup
	for _, c := range t.receipts {
		resends.Go(func() { t.save(ctx, t.users[c.Caller], c.Request.Command) })
	}
	resends.Wait()
}

func pace(ctx context.Context, rate int, do func(context.Context)) {
	var running sync.WaitGroup
	defer running.Wait()
	const tick = 10 * time.Millisecond
	inFlight := make(chan struct{}, maxInFlight)
	start := time.Now()
	for sent := 0; pause(ctx, tick); {
		for ; sent < int(time.Since(start).Seconds()*float64(rate)); sent++ {
			select {
			case inFlight <- struct{}{}:
				running.Go(func() {
					do(ctx)
					<-inFlight
				})
			default:
			}
		}
	}
}

var payment = spec.Command{Op: spec.OpTransfer, Plain: true, Leg: spec.Leg{From: ofAlice, To: ofBob, Amount: 1}}

// SaveThrough demands that each of the voters saves a new command, in each way.
func (t *Traffic) SaveThrough(ctx context.Context, voters []record.Target) error {
	for _, voter := range voters {
		for _, way := range t.Alice.ways() {
			if err := Until(ctx, func() error {
				return t.callBy(ctx, way, voter, record.Submit, record.Request{Command: t.command(payment.Encode(), 0)}).Err()
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Finish demands of a healed cluster that every voter saves a command, no connection owes an answer, and every node serves the whole log.
// Last of all it takes the log that the record is judged against.
func (t *Traffic) Finish(ctx context.Context) error {
	if err := t.SaveThrough(ctx, t.Nodes.Voters()); err != nil {
		return err
	}
	if err := errors.Join(t.awaitAnswers(ctx), t.finishBranches(ctx)); err != nil {
		return err
	}
	for _, node := range append(t.Nodes.Voters(), t.Nodes.Learners()...) {
		newest, err := t.newest(ctx, node)
		if err == nil {
			err = t.readLog(ctx, node, newest.Verified.Index, t.Record.Add)
		}
		if err != nil {
			return err
		}
	}
	source := t.anyVoter()
	newest, err := t.newest(ctx, source)
	if err != nil {
		return err
	}
	t.Record.Certificate = newest.Certificate
	return errors.Join(
		t.readLog(ctx, source, newest.Verified.Index, func(c *record.Call) { t.Record.Log = append(t.Record.Log, c.Answer.Entries...) }),
		Until(ctx, func() error {
			call := t.Admin.Call(ctx, patience, source, record.GetHandovers, record.Request{AfterEpoch: t.firstEpoch})
			t.Record.Handovers = call.Answer.Handovers
			return call.Err()
		}))
}

// awaitAnswers gives up before a node would close an idle connection, and so be rid of what it owes.
func (t *Traffic) awaitAnswers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return Until(ctx, func() error {
		return errors.Join(t.Admin.framed.Unanswered(), t.Alice.framed.Unanswered(), t.Bob.framed.Unanswered())
	})
}

func (t *Traffic) newest(ctx context.Context, node record.Target) (answer record.Answer, err error) {
	err = Until(ctx, func() error {
		call := t.callBy(ctx, t.Admin.framed, node, record.GetCertificate, record.Request{Freshness: record.Freshness{Barrier: true}})
		answer = call.Answer
		return call.Err()
	})
	return answer, err
}

func (t *Traffic) readLog(ctx context.Context, node record.Target, size uint64, take func(*record.Call)) error {
	request := record.Request{Until: size, Attachments: !node.Thin}
	return Until(ctx, func() (err error) {
		if request.From, err = t.Admin.Tail(ctx, node, request, take); request.From >= size {
			return nil
		}
		return fmt.Errorf("%s serves only %d of %d entries: %w", node.Name, request.From, size, err)
	})
}

// Until tries until there is no error. If ctx ends first, it returns the last error from before that.
func Until(ctx context.Context, try func() error) error {
	err := try()
	for err != nil && pause(ctx, 100*time.Millisecond) {
		if next := try(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

func (t *Traffic) call(ctx context.Context, user *User, node record.Target, method string, request record.Request) *record.Call {
	return t.callBy(ctx, anyOf(user.ways()...), node, method, request)
}

func (t *Traffic) callBy(ctx context.Context, way caller, node record.Target, method string, request record.Request) *record.Call {
	call := way.Call(ctx, patience, node, method, request)
	t.Record.Add(call)
	return call
}

func (t *Traffic) anyVoter() record.Target { return anyOf(t.Nodes.Voters()...) }

// anyMachine is a voter, or a retired one that has returned.
func (t *Traffic) anyMachine() record.Target {
	return anyOf(append(t.Nodes.Voters(), t.Nodes.Returned()...)...)
}

func anyOf[T any](list ...T) T { return list[rand.IntN(len(list))] }

// pause reports whether ctx lasted through it.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
