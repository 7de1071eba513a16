// Package traffic is the clients of one schedule. It records every call, and judges none.
package traffic

import (
	"context"
	"encoding/hex"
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
}

// User is one credential, which makes each call either as JSON or by the Go client's framing.
type User struct {
	*record.Client
	framed *framed.Client
}

// NewUser takes over a client of the record's cluster.
func NewUser(client *record.Client, rec *record.Record) (*User, error) {
	trust, err := spec.NewTrust(rec.Genesis)
	if err != nil {
		return nil, err
	}
	return &User{client, &framed.Client{Name: client.Name, TLS: client.TLS, Cluster: hex.EncodeToString(trust.Cluster[:]), Breach: rec.Fail}}, nil
}

// Close drops the user's connections.
func (u *User) Close() {
	u.Client.Close()
	u.framed.Close()
}

// caller is one way for a user to make a call.
type caller interface {
	Call(ctx context.Context, wait time.Duration, node record.Target, method string, request record.Request) *record.Call
}

func (u *User) ways() []caller { return []caller{u.Client, u.framed} }

// Traffic is the clients. Its choices are not seeded, since their timing could not be replayed anyway.
type Traffic struct {
	Record     *record.Record
	Nodes      Nodes
	Admin      *User
	Alice, Bob *User
	Horizon    time.Duration

	saved   atomic.Uint64 // the size that a recent receipt showed
	mu      sync.Mutex
	ids     []string
	running sync.WaitGroup
}

const (
	patience    = 1500 * time.Millisecond
	maxInFlight = 1500

	issuing, vault       = 1, 2
	ofAlice, ofBob       = 100, 200 // the first of each one's accounts
	accountsEach         = 6
	unopened, laterOpens = 1000, 200 // accounts that clients open during the run
)

// Open makes the accounts that the load uses.
func (t *Traffic) Open(ctx context.Context) error {
	for _, data := range [][]byte{
		spec.Open(issuing, 2, true, 0, 0, ""),
		spec.Open(ofAlice, accountsEach, false, issuing, 1000, t.Alice.Name),
		spec.Open(ofBob, accountsEach, false, issuing, 1000, t.Bob.Name),
	} {
		if err := t.save(ctx, t.Admin, t.command(data, 0)).Err(); err != nil {
			return err
		}
	}
	return nil
}

// Run submits rate commands a second and reads from every node, until ctx ends.
func (t *Traffic) Run(ctx context.Context, rate int) {
	defer t.running.Wait()
	for _, learner := range t.Nodes.Learners() {
		t.startReaders(ctx, func() record.Target { return learner })
		t.running.Go(func() { t.follow(ctx, learner) })
	}
	t.startReaders(ctx, t.anyVoter)
	const tick = 10 * time.Millisecond
	inFlight := make(chan struct{}, maxInFlight)
	start := time.Now()
	for sent := 0; pause(ctx, tick); {
		for ; sent < int(time.Since(start).Seconds()*float64(rate)); sent++ {
			select {
			case inFlight <- struct{}{}:
				t.running.Go(func() {
					t.submitOne(ctx)
					<-inFlight
				})
			default:
			}
		}
	}
}

// SaveThrough demands that each of the voters saves a new command, in each way.
func (t *Traffic) SaveThrough(ctx context.Context, voters []record.Target) error {
	for _, voter := range voters {
		for _, way := range t.Alice.ways() {
			if err := Until(ctx, func() error {
				return t.callBy(ctx, way, voter, record.Submit, record.Request{Command: t.command(spec.Transfer(ofAlice, ofBob, 1), 0)}).Err()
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
	if err := t.awaitAnswers(ctx); err != nil {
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
			call := t.Admin.Call(ctx, patience, source, record.GetHandovers, record.Request{})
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
