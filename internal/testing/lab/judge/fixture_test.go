package judge

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
	"tally/ledger"
	"tally/verify"
)

// run is an honest run, made by the product's ledger and verifier, for tests to spoil. It has
// transfers, then a restore of seat a, then a swap of seat b, each followed by more transfers.
type run struct {
	sc     *scenario.Scenario
	rec    *record.Record
	log    []record.Entry
	events []record.Event
	// readBackErr ends the reading of the log; others are parts from other machines.
	readBackErr error
	others      []*record.Part

	now        time.Duration
	tree       verify.Frontier
	ledger     *ledger.Ledger
	membership verify.Membership
	// closing holds each membership change's certificate.
	closing []verify.Certificate
}

const (
	issuer   = "bank"
	accounts = 5
)

func key(seat int, generation verify.Generation) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(seat) + 10*byte(generation)}, ed25519.SeedSize))
}

func honestRun() *run {
	r := &run{sc: &scenario.Scenario{Learners: 1}, ledger: ledger.New(issuer)}
	for i, name := range []string{"a", "b", "c"} {
		r.membership.Seats[i] = verify.Seat{Name: name, Address: name + ":1", Identity: "voter-" + name, Key: verify.PublicKeyOf(key(i, 0))}
	}
	r.rec = &record.Record{
		Genesis: verify.Genesis{Issuer: issuer, Membership: r.membership}, Stride: 4, Driver: true, Funded: 2,
		Nodes: []string{"learner-0", "voter:a"}, Certificates: map[verify.Certificate]time.Duration{}, Handovers: map[string][]verify.Handover{},
	}
	r.command(verify.NewID(1, [10]byte{1}), ledger.Open{Account: accounts, Issuing: true})
	r.command(verify.NewID(1, [10]byte{2}), ledger.Open{Count: accounts, Amount: 100, From: accounts})
	r.transfers()
	r.change(scenario.Restore, 0, "voter-a")
	r.transfers()
	r.change(scenario.Replace, 1, "voter-b2")
	r.transfers()
	for number := range uint64(accounts + 1) {
		r.readBalance(number, record.Audit)
	}
	r.read(record.Read{Node: 1, Reason: record.Audit, Question: record.AskEntry, Subject: 3, Value: record.Short(r.log[3].Leaf())})
	r.rec.Learners = []record.Progress{{Learner: "learner-0", Stride: 4, Size: r.tree.Size()}}
	return r
}

func (r *run) tick() time.Duration {
	r.now += time.Millisecond
	return r.now
}

func (r *run) append(e record.Entry) {
	r.log = append(r.log, e)
	r.tree.Push(e.Leaf())
}

func (r *run) command(id verify.ID, c ledger.Command) record.Answer {
	e := record.Entry{Entry: verify.Entry{ID: id, Kind: verify.KindCommand, Submitter: issuer, Command: c.Encode()}}
	e.Result = r.ledger.Apply(r.tree.Size(), issuer, e.Command)
	r.append(e)
	return record.Answer{Ended: r.tick(), Index: r.tree.Size() - 1, Leaf: record.Short(e.Leaf()), Result: record.DigestOf(e.Result), Saved: true}
}

// sign has seats a and b certify a tail with the keys that a membership lists.
func sign(tail verify.Tail, m verify.Membership) verify.Certificate {
	return verify.Certificate{Tail: tail, Signatures: [2]verify.Signature{
		verify.Sign(tail, 0, key(0, m.Seats[0].Generation)), verify.Sign(tail, 1, key(1, m.Seats[1].Generation)),
	}}
}

func (r *run) tail() verify.Tail {
	return verify.Tail{Epoch: r.membership.Epoch, Size: r.tree.Size(), Root: r.tree.Root()}
}

func (r *run) transfers() {
	for i := range uint64(12) {
		number, sent := uint64(len(r.rec.Commands)), r.tick()
		// Every fourth is an overdraft.
		transfer := ledger.Transfer{From: i % accounts, To: (i + 1) % accounts, Amount: int64(1 + i + i%4/3*1000)}
		answer := r.command(record.NewID(1, number*7919<<20, number), transfer)
		r.rec.Commands = append(r.rec.Commands, record.Command{Scheduled: sent, Sent: sent, Answer: answer})
		r.rec.Resends = append(r.rec.Resends, record.Resend{Number: number, Answer: answer})
		r.rec.Certificates[sign(r.tail(), r.membership)] = r.now
		r.readBalance(transfer.From, record.Traffic)
		r.readHistory(transfer.To)
		r.read(record.Read{Question: record.AskEntry, Subject: answer.Index, Value: answer.Leaf})
		r.read(record.Read{Question: record.AskProof, Reason: record.OwnWrite, MinSize: answer.Index + 1, Subject: answer.Index, Value: answer.Leaf})
	}
}

func (r *run) change(do scenario.Action, place int, identity string) {
	next := r.membership
	next.Epoch++
	seat := &next.Seats[place]
	seat.Generation++
	seat.Identity, seat.Key = identity, verify.PublicKeyOf(key(place, seat.Generation))
	r.events = append(r.events, record.Event{Do: do, Target: fmt.Sprint("voter:", seat.Name), Seats: []string{seat.Name}, At: r.tick()})
	r.append(record.Entry{Entry: next.Entry()})
	r.closing = append(r.closing, sign(r.tail(), r.membership))
	r.rec.Handovers["learner-0"] = append(r.rec.Handovers["learner-0"], verify.Handover{Membership: next, Certificate: r.closing[len(r.closing)-1]})
	r.membership = next
}

func (r *run) read(read record.Read) {
	read.Sent, read.Ended = r.tick(), r.tick()
	read.Size, read.Root, read.Answered, read.Found = r.tree.Size(), record.Short(r.tree.Root()), true, true
	r.rec.Reads = append(r.rec.Reads, read)
}

func (r *run) readBalance(number uint64, reason record.Reason) {
	account, _ := r.ledger.Account(number)
	r.read(record.Read{Question: record.AskBalance, Reason: reason, Subject: number, Value: record.Digest(account.Balance)})
}

func (r *run) readHistory(number uint64) {
	account, _ := r.ledger.Account(number)
	var steps []record.Step
	for at := (ledger.Step{Previous: account.Last}); !at.Opened && len(steps) < record.HistoryDepth; {
		e := r.log[at.Previous]
		steps = append(steps, record.Step{Index: at.Previous, Leaf: record.Short(e.Leaf())})
		at, _ = ledger.Follow(number, e.Command, e.Result)
	}
	r.read(record.Read{Question: record.AskHistory, Subject: number, Value: record.HistoryDigest(steps)})
}

// last gives the newest read with a question and a reason.
func (r *run) last(question record.Question, reason record.Reason) *record.Read {
	for i, read := range slices.Backward(r.rec.Reads) {
		if read.Question == question && read.Reason == reason {
			return &r.rec.Reads[i]
		}
	}
	return nil
}

func (r *run) Finish(context.Context) *record.Record { return r.rec }

func (r *run) ReadBack(_ context.Context, each func(record.Entry)) error {
	for _, e := range r.log {
		each(record.NewEntry(e.Entry, e.Result))
	}
	return r.readBackErr
}

func (r *run) verdict() record.Findings {
	return Together(r.sc, append(r.others, Run(context.Background(), r)), r.events)
}

// addLearnerMachine adds the part of a second learner, judged against its own copy of the log.
func (r *run) addLearnerMachine(spoil func(log []record.Entry)) {
	other := &run{log: slices.Clone(r.log), rec: &record.Record{
		Genesis: r.rec.Genesis, Stride: r.rec.Stride, Learners: []record.Progress{{Learner: "learner-1", Size: r.tree.Size()}},
	}}
	spoil(other.log)
	r.sc.Learners++
	r.others = append(r.others, Run(context.Background(), other))
}
