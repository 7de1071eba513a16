package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tally/internal/base/wire"
	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
	"tally/ledger"
	"tally/verify"
)

// factsEntry is one that the checker's model reads. Each key starts with its type.
func factsEntry(index uint64, facts map[string]uint64) record.Entry {
	w := wire.Writer{1}
	w.Text("")
	w.U32(uint32(len(facts)))
	for key, value := range facts {
		w.U8(key[0])
		w.Text(key[1:])
		w.U64(0)
		w.U32(8)
		w.U64(value)
	}
	return record.Entry{Index: index, Kind: record.KindFacts, Command: w}
}

// drawUnderRules draws commands on few accounts with small thresholds, so that most meet a rule.
func drawUnderRules(r *rand.Rand, accounts []uint64, timeout time.Duration, waiting []ledger.Approve) (submitter string, _ ledger.Command) {
	owners := map[uint64]string{1: issuer, 2: issuer, 10: "ann", 20: "bob", 30: "house"}
	account, text := func() uint64 { return pick(r, accounts...) }, func() string { return fmt.Sprint("R", r.IntN(400)) }
	name := func() string { return owners[account()] }
	from, to, amount := account(), account(), r.Int64N(30)
	if submitter = pick(r, owners[from], owners[from], name()); len(waiting) > 0 && r.IntN(2) == 0 {
		a := waiting[max(0, len(waiting)-1-r.IntN(4))]
		hold := ledger.HoldID{Reference: a.Command.Reference.Text}
		if r.IntN(3) > 0 {
			return name(), pick[ledger.Command](r, a, a, a, a, a, ledger.Reject{Entry: a.Entry})
		}
		return a.Submitter, pick[ledger.Command](r, a.Command, ref(text(), ledger.Post{Hold: hold, Amount: amount}))
	}
	c := pick[ledger.Command](r,
		pay(from, to, amount), pay(from, to, amount), ledger.Legs{pay(from, to, amount), pay(account(), account(), amount)},
		ledger.Hold{From: from, To: to, Amount: amount, Timeout: timeout}, ledger.Open{Account: 100 + r.Uint64N(999), Amount: amount, From: from},
		ledger.Mandate{Account: from, Name: name(), Limit: 3 * amount}, ledger.Limit{Account: to, Credit: 9 * amount},
		pick(r, ledger.Approver{Account: from}, ledger.Approver{Account: from, Name: name(), Threshold: amount / 2, Timeout: timeout}),
		ledger.Approver{Account: from, Name: name(), Threshold: amount / 2, Timeout: 2 * timeout},
	)
	return submitter, pick(r, c, ledger.Command(ref(text(), c)), ledger.Command(ref(text(), c)), ledger.Command(ref(text(), c)))
}

func TestTheCheckersModelAndARestoredNodeAgreeOnApprovals(t *testing.T) {
	t.Parallel()
	agreeOnApprovals(t, 6, []uint64{1, 10, 20, 30}, time.Hour, []time.Duration{40 * time.Minute})
	agreeOnApprovals(t, 7, []uint64{1, 2, 10, 20, 30}, 6*time.Second, []time.Duration{1500 * time.Millisecond, 2 * time.Second, 5 * time.Second, 5001 * time.Millisecond, time.Hour})
}

// agreeOnApprovals logs the time in the steps given.
func agreeOnApprovals(t *testing.T, version uint64, accounts []uint64, timeout time.Duration, steps []time.Duration) {
	approved := map[string]bool{}
	for seed := range uint64(40) {
		r, b, model := rand.New(rand.NewPCG(seed, 6)), switchedTo(t, version, ledger.New(issuer), map[string]uint64{"holds": 4}), spec.NewLedger(issuer)
		model.Apply(factsEntry(b.step.Index, map[string]uint64{"\x01log": version, "\x01machine": version, "\x02": 1, "\x03": uint64(b.step.Time), "\x04holds": 4}))
		other := b.restored()
		var waiting []ledger.Approve
		send := func(submitter string, c ledger.Command) {
			b.step.IDTime, other.step.IDTime = b.step.Time, b.step.Time
			got := b.execute(submitter, c.Encode())
			want := model.Apply(record.Entry{Index: b.step.Index, Kind: record.KindCommand, Submitter: submitter, Command: c.Encode()})
			if !bytes.Equal(got, want.Result) || len(b.step.Lines) != len(want.Lines) || !bytes.Equal(got, other.execute(submitter, c.Encode())) {
				t.Fatalf("seed %d: %s: %s gives %x, and the model %x", seed, submitter, ledger.Describe(c), got, want.Result)
			}
			if a, err := ledger.ApprovalOf(b.step.Index, verify.Entry{Kind: verify.KindCommand, Submitter: submitter, Command: c.Encode()}); err == nil && want.Code == spec.Waiting {
				waiting = append(waiting, a)
			}
			if a, approves := c.(ledger.Approve); approves && want.Code == spec.OK {
				approved[fmt.Sprintf("%T", a.Command.Command)] = true
			}
		}
		send(issuer, ledger.Open{Account: 1, Issuing: true})
		send(issuer, ledger.Open{Account: 2, Issuing: true})
		for i, owner := range []string{"ann", "bob", "house"} {
			send(issuer, ledger.Open{Account: uint64(10 + 10*i), Owner: owner, Amount: 300, From: 1})
		}
		for range 600 {
			if send(drawUnderRules(r, accounts, timeout, waiting)); r.IntN(30) == 0 {
				step := steps[int(b.step.Index)%len(steps)]
				b.pass(step)
				other = other.restored()
				other.pass(step)
				model.Apply(factsEntry(b.step.Index, map[string]uint64{"\x03": uint64(b.step.Time)}))
			}
		}
		if !bytes.Equal(stateOf(t, b.Ledger), stateOf(t, other.Ledger)) {
			t.Fatalf("seed %d: a restored node has another state", seed)
		}
	}
	if len(approved) < 7 {
		t.Errorf("only these were approved: %v", approved)
	}
}
