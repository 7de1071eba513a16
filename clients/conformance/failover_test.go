package conformance_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/testcluster"
)

// payers keep paying, and none of their payments may fail or be booked by an earlier try.
type payers struct {
	bank    *bank
	stop    func()
	rounds  [4]atomic.Int64
	mu      sync.Mutex
	indexes map[string]uint64 // by reference
}

func startPayers(b *bank, alice handle) *payers {
	running, cancel := context.WithCancel(b.t.Context())
	var workers sync.WaitGroup
	p := &payers{bank: b, indexes: map[string]uint64{}, stop: func() { cancel(); workers.Wait() }}
	b.t.Cleanup(p.stop)
	for worker := range p.rounds {
		workers.Go(func() {
			for wait.Sleep(running, 10*time.Millisecond) {
				reference := fmt.Sprint(worker, "-", p.rounds[worker].Add(1))
				a := alice.pay(rent(reference))
				if a.Error != "" || a.Duplicate {
					b.t.Errorf("payment %s gives %+v", reference, a)
					return
				}
				p.mu.Lock()
				p.indexes[reference] = a.Index
				p.mu.Unlock()
			}
		})
	}
	p.awaitProgress()
	return p
}

func (p *payers) awaitProgress() {
	for worker := range p.rounds {
		goal := p.rounds[worker].Load() + 3
		p.bank.Await(func() error {
			if p.rounds[worker].Load() < goal && !p.bank.t.Failed() {
				return errors.New("payments have stopped")
			}
			return nil
		})
	}
}

func (b *bank) leader() (leader *testcluster.Node) {
	b.Await(func() error {
		name := b.Voters[0].Status().GetVoter().GetLeader()
		if name == "" {
			return errors.New("there is no leader")
		}
		leader = b.Node(name)
		return nil
	})
	return leader
}

func (b *bank) swap(old *testcluster.Node) {
	next := b.AddNode(old.Name+"2", pki.Voter)
	next.Start()
	b.MustRun("replace", old.Name, "--with", next.Address)
	next.AwaitReady()
}

func TestEachPaymentIsBookedOnceWhileVotersFailAndAreSwapped(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Learners: 1})
		firstDay := b.folderWith(nil)
		alice := d.connect(firstDay)
		follower := alice.follow("", alices)
		p := startPayers(b, alice)

		leader := b.leader()
		leader.Kill()
		p.awaitProgress()
		leader.Start()
		leader.AwaitReady()
		for _, voter := range b.Voters { // One of them is the client's own.
			voter.Pause()
			p.awaitProgress()
			voter.Resume()
			voter.AwaitReady()
		}
		for _, voter := range b.Voters {
			b.swap(voter)
			p.awaitProgress()
			voter.Kill()
			p.awaitProgress()
		}
		p.stop()

		// This client knows only a learner, and three voters that are gone.
		newcomer := d.connect(firstDay)
		last := d.must(newcomer.do(request{Op: "pay", payment: rent("last"), File: true}))
		b.verifyReceipt(last)
		p.indexes["last"] = last.Index
		postings, failure := follower.upTo(last.Index)
		d.must(failure)
		for _, posting := range postings[1:] {
			if reference := posting.Movements[0].Reference; p.indexes[reference] != posting.Index {
				t.Errorf("%s is booked at %d, and its receipt says %d", reference, posting.Index, p.indexes[reference])
			}
		}
		left := d.must(alice.balance(alices)).Account.Balance
		if len(postings)-1 != len(p.indexes) || left != funds-25*int64(len(p.indexes)) {
			t.Errorf("%d payments give %d movements and leave %d", len(p.indexes), len(postings)-1, left)
		}
	})
}

// A retired voter still answers, with a log that stands still.
func TestANewClientFindsThePresentVotersThroughRetiredOnes(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		folders := []string{b.folderWith(nil), b.folderWith(map[string]any{"learners": []string{b.Voters[2].Address}})}
		for _, voter := range b.Voters {
			b.swap(voter)
		}
		for i, folder := range folders { // Alice has not used her key before, so the retired voters wait for its listing.
			paid := d.must(d.connect(folder).pay(rent(fmt.Sprint("after the swaps ", i))))
			if got := d.must(d.connect(folder).balance(alices)).Account; got.Last != paid.Index {
				t.Errorf("the account is %+v", got)
			}
			_, failure := d.connect(folder).follow("", alices).upTo(paid.Index)
			d.must(failure)
		}
	})
}

func TestAPaymentWhoseReceiptIsLostIsNotBookedAgain(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		voters, folder := b.lyingVoters()
		var first atomic.Uint64
		voters.tell(func(m proto.Message) error {
			r, _ := m.(*tallyv1.SubmitStreamResponse)
			if o := r.GetOutcomes(); len(o) > 0 && first.CompareAndSwap(0, o[0].GetIndex()) {
				return errors.New("the connection breaks")
			}
			return nil
		})
		if a := d.must(d.connect(folder).pay(rent("lost"))); a.Duplicate || a.Index != first.Load() {
			t.Errorf("the payment was booked at %d, and gives %+v", first.Load(), a)
		}
	})
}

func TestAnErrorSaysWhetherThePaymentLeft(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		voters, folder := b.lyingVoters()
		var booked atomic.Bool
		voters.tell(func(m proto.Message) error {
			if r, ok := m.(*tallyv1.SubmitStreamResponse); ok {
				booked.CompareAndSwap(false, len(r.GetCertificate()) > 0 && len(r.GetOutcomes()) > 0)
				r.Outcomes, r.JointProof, r.Confirmations = nil, nil, nil
			}
			return nil
		})
		hasty := d.connectFor(folder, time.Second)
		var doubted bool
		b.Await(func() error { // A starved client may not connect in time.
			a := hasty.pay(rent("unanswered"))
			if doubted = doubted || a.Error == unknown; a.Error != unknown && a.Error != retry {
				t.Fatalf("a payment with no answer gives %+v", a)
			}
			if !booked.Load() {
				return errors.New("the payment has not reached a voter")
			}
			return nil
		})
		if !doubted {
			t.Error("the payment is booked, and the client says that it never left")
		}
		hasty.close()
		if !d.must(d.connect(b.UserDir("alice")).pay(rent("unanswered"))).Duplicate {
			t.Error("the payment is booked again")
		}

		for _, voter := range b.Voters {
			voter.Kill()
		}
		alone := d.connectFor(b.UserDir("alice"), 300*time.Millisecond)
		d.wantError("a payment with no voter", alone.pay(rent("unsent")), retry, "")
		d.wantError("a balance with no node", alone.balance(alices), retry, "")
		d.wantError("following with no node", alone.follow("", alices).next(), retry, "")
	})
}
