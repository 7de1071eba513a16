package judge

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
	"tally/ledger"
)

func TestAnHonestRunPassesEveryCheck(t *testing.T) {
	r := honestRun()
	r.addLearnerMachine(func([]record.Entry) {})
	verdict := r.verdict()
	if len(verdict.Violations) > 0 {
		t.Errorf("violations: %v", verdict.Violations)
	}
	for _, check := range record.Checks {
		if verdict.Cases[check] == 0 {
			t.Errorf("%s judged no case", check)
		}
	}
}

func TestACommandWithNoReceiptMayBeInTheLogOrNot(t *testing.T) {
	r := honestRun()
	r.rec.Commands[3].Answer, r.rec.Resends = record.Answer{}, nil
	r.rec.Commands = append(r.rec.Commands, record.Command{Sent: r.tick()})
	if violations := r.verdict().Violations; len(violations) > 0 {
		t.Errorf("violations: %v", violations)
	}
}

func TestARefusedCommandMayBeSavedByAnotherTry(t *testing.T) {
	r := honestRun()
	full := record.Answer{Failure: record.Full}
	r.rec.Commands[3].Answer, r.rec.Resends[3].Answer = full, record.Answer{}
	r.rec.Commands[4].Answer, r.rec.Resends[4].Answer = record.Answer{Failure: record.Unknown}, full
	r.rec.Resends[5].Answer = full
	if violations := r.verdict().Violations; len(violations) > 0 {
		t.Errorf("violations: %v", violations)
	}
}

// broken lists ways to break a promise, each with words that its violation must have.
var broken = []struct {
	check record.Check
	says  string
	spoil func(r *run)
}{
	{record.Saved, "(size 39) does not hold it", func(r *run) { r.log = r.log[:len(r.log)-1] }},
	{record.Saved, "index 5 ", func(r *run) { r.log[5].Attachment = []byte("changed") }},
	{record.Saved, "index 6 ", func(r *run) { r.log[5], r.log[6] = r.log[6], r.log[5] }},
	{record.Saved, "voter:a has verified", func(r *run) { r.last(record.AskEntry, record.Audit).Found = false }},
	{record.Saved, "could not be read back", func(r *run) { r.readBackErr = errors.New("no route") }},
	{record.Saved, "no record of a machine that sent commands", func(r *run) { r.rec.Driver, r.rec.Commands = false, nil }},
	{record.Saved, "seen at the time", func(r *run) { r.rec.Findings.Fail(record.Saved, "seen at the time") }},

	{record.OneHistory, "another entry at index", func(r *run) { r.last(record.AskEntry, record.Traffic).Value++ }},
	{record.OneHistory, "another entry at index", func(r *run) { r.last(record.AskProof, record.OwnWrite).Value++ }},
	{record.OneHistory, "another root", func(r *run) { r.last(record.AskBalance, record.Traffic).Root++ }},
	{record.OneHistory, "conflicts with the log", forkCertificate},
	{record.OneHistory, "no client sent", func(r *run) { r.command(record.NewID(1, 0, 999), ledger.Transfer{}) }},
	{record.OneHistory, "different logs", func(r *run) { r.addLearnerMachine(func(log []record.Entry) { log[9].Attachment = []byte{1} }) }},

	{record.Prefix, "had exposed", func(r *run) { r.rec.Reads[0].Sent, r.rec.Reads[0].Ended = r.tick(), r.tick() }},
	{record.Prefix, "had exposed", func(r *run) { // a balance from before an entry that the node has shown
		entry, balance := *r.last(record.AskEntry, record.Traffic), r.rec.Reads[0]
		balance.Sent, balance.Ended = r.tick(), r.tick()
		r.rec.Reads = []record.Read{entry, balance}
	}},
	{record.Prefix, "yet lacks entry", func(r *run) { r.last(record.AskEntry, record.Traffic).Found = false }},

	{record.Membership, "reaches past", func(r *run) {
		tail := r.tail()
		tail.Epoch = 0
		r.rec.Certificates[sign(tail, r.rec.Genesis.Membership)] = r.now
	}},
	{record.Membership, "not by a seat", func(r *run) { r.rec.Certificates[sign(r.tail(), r.rec.Genesis.Membership)] = r.now }},
	{record.Membership, "before that membership began", func(r *run) {
		tail := r.closing[0].Tail
		tail.Epoch = r.membership.Epoch
		r.rec.Certificates[sign(tail, r.membership)] = r.now
	}},
	{record.Membership, "one signer twice", func(r *run) {
		certificate := sign(r.tail(), r.membership)
		certificate.Signatures[1] = certificate.Signatures[0]
		r.rec.Certificates[certificate] = r.now
	}},
	{record.Membership, "took epoch 2 from", func(r *run) { r.rec.Handovers["learner-0"][1].Certificate = sign(r.closing[1].Tail, r.membership) }},
	{record.Membership, "without a certificate", func(r *run) { r.rec.Handovers["learner-0"] = nil }},
	{record.Membership, "no valid change", func(r *run) { r.append(record.Entry{Entry: r.membership.Entry()}) }},
	{record.Membership, "still gives it", func(r *run) {
		r.events = append(r.events, record.Event{Do: scenario.Replace, Seats: []string{"c"}, At: r.tick()})
	}},

	{record.NeverWrong, "having verified only", func(r *run) { r.last(record.AskEntry, record.Traffic).Size-- }},
	{record.NeverWrong, "was asked for size", func(r *run) { r.last(record.AskProof, record.OwnWrite).MinSize++ }},
	{record.NeverWrong, "the log has only", func(r *run) { r.last(record.AskBalance, record.Traffic).Size += 5 }},
	{record.NeverWrong, "judged no case", func(r *run) { r.rec.Reads = nil }},

	{record.Restore, "never moves it on from generation 1", func(r *run) {
		r.events = append(r.events, record.Event{Do: scenario.Rollback, Seats: []string{"a"}, At: r.tick()})
	}},
	{record.Restore, "conflict with the log", forkCertificate},

	{record.Once, "in the log again", func(r *run) { r.append(r.log[7]) }},
	{record.Once, "in the log again", func(r *run) { r.append(r.log[1]) }},
	{record.Once, "reported as not saved", func(r *run) { r.rec.Commands[3].Answer, r.rec.Resends = record.Answer{Failure: record.Full}, nil }},
	{record.Once, "reported as not saved", func(r *run) {
		r.rec.Commands[3].Answer, r.rec.Resends[3].Answer = record.Answer{Failure: record.Unavailable}, record.Answer{Failure: record.Other}
	}},
	{record.Once, "reported as not saved", func(r *run) { r.rec.Resends[3].Answer = record.Answer{Failure: record.Expired} }},
	{record.Once, "another receipt", func(r *run) { r.rec.Resends[2].Index++ }},

	{record.Ledger, "a balance of", func(r *run) { r.last(record.AskBalance, record.Traffic).Value++ }},
	{record.Ledger, "is open: false", func(r *run) { r.last(record.AskBalance, record.Traffic).Found = false }},
	{record.Ledger, "another history", func(r *run) { r.last(record.AskHistory, record.Traffic).Value++ }},
	{record.Ledger, "another result", func(r *run) { r.rec.Commands[3].Result = r.rec.Commands[2].Result }},
	{record.Ledger, "the log gives entry 5", func(r *run) { r.log[5].Result = r.log[4].Result }},

	{record.Conservation, "add up to 7", func(r *run) { r.last(record.AskBalance, record.Audit).Value += 7 }},
	{record.Conservation, "judged no case", func(r *run) { r.rec.Reads = r.rec.Reads[:8] }},

	{record.RealTime, "yet follows entry", func(r *run) { r.rec.Commands[4].Sent = r.rec.Commands[5].Ended + 1 }},

	{record.CatchUp, "stopped at size", func(r *run) { r.rec.Learners[0].Size-- }},
	{record.CatchUp, "the scenario has 2", func(r *run) { r.sc.Learners++ }},
}

func forkCertificate(r *run) {
	tail := r.tail()
	tail.Root[0]++
	r.rec.Certificates[sign(tail, r.membership)] = r.now
}

func TestEachCheckFailsOnARecordThatBreaksItsPromise(t *testing.T) {
	tested := map[record.Check]bool{}
	for _, test := range broken {
		tested[test.check] = true
		t.Run(string(test.check)+" "+test.says, func(t *testing.T) {
			r := honestRun()
			test.spoil(r)
			violations := r.verdict().Violations
			if !slices.ContainsFunc(violations, func(v record.Violation) bool { return v.Promise == test.check && strings.Contains(v.Detail, test.says) }) {
				t.Errorf("not caught; violations: %v", violations)
			}
		})
	}
	if len(tested) != len(record.Checks) {
		t.Errorf("only %v are tested, of %v", tested, record.Checks)
	}
}

func TestTheReferenceAndTheProductsLedgerAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	names := []string{issuer, "ann", "bob"}
	amounts := []int64{-1, 0, 1, 5, 50, math.MaxInt64 / 2, math.MaxInt64}
	codes := map[ledger.Code]bool{}
	for range 200 {
		product, plain := ledger.New(issuer), newReference(issuer)
		for index := range uint64(200) {
			from, to, amount := random.Uint64N(12), random.Uint64N(12), amounts[random.IntN(len(amounts))]
			command := ledger.Transfer{From: from, To: to, Amount: amount}.Encode()
			if random.IntN(3) == 0 {
				command = ledger.Open{Account: to, Count: random.Uint32N(3), Owner: names[random.IntN(3)], Issuing: random.IntN(3) == 0, Amount: amount, From: from}.Encode()
			}
			submitter := names[random.IntN(3)]
			got, want := plain.apply(record.Step{Index: index}, submitter, command), product.Apply(index, submitter, command)
			if !bytes.Equal(got, want) {
				t.Fatalf("command %x by %s: the reference gives %x, the product %x", command, submitter, got, want)
			}
			result, _ := ledger.ParseResult(got)
			codes[result.Code] = true
		}
	}
	if len(codes) < 7 {
		t.Errorf("the commands reached only the codes %v", codes)
	}
}

func TestASwapThatMustLandWhileLearnersAreHeld(t *testing.T) {
	timeline := []scenario.Event{{Do: scenario.Hold}, {Do: scenario.Replace, WhileHeld: true}}
	for index, violations := range map[uint64]int{99: 1, 100: 0, 199: 0, 200: 1} {
		var f record.Findings
		checkSwapsWhileHeld(&f, timeline, true, []record.Event{{HeldFrom: new(uint64(100)), HeldTo: new(uint64(200))}, {Index: &index}})
		if len(f.Violations) != violations {
			t.Errorf("a swap at %d gives %v", index, f.Violations)
		}
	}
}

// cutShort judges a run whose time ran out once the first entries of the log had been read back.
func (r *run) cutShort(entries int) record.Findings {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	r.log, r.readBackErr = r.log[:entries], ctx.Err()
	return Together(r.sc, []*record.Part{Run(ctx, r)}, r.events)
}

func TestWhatWasNotReadIsNotViolated(t *testing.T) {
	for entries := range len(honestRun().log) {
		if verdict := honestRun().cutShort(entries); len(verdict.Violations) > 0 {
			t.Errorf("with %d entries: %v", entries, verdict.Violations)
		}
	}
	if unjudged := honestRun().cutShort(8).Unjudged; !slices.ContainsFunc(unjudged, func(v record.Violation) bool { return v.Promise == record.Restore }) {
		t.Errorf("the new generation was not reached, yet only this was not judged: %v", unjudged)
	}
}

func TestWhatWasReadIsStillJudged(t *testing.T) {
	r := honestRun()
	r.log[5].Attachment = []byte("changed")
	if verdict := r.cutShort(8); verdict.Failures[record.Saved] != 1 {
		t.Errorf("violations: %v", verdict.Violations)
	}
}

func TestALearnerThatHadTooLittleTimeIsNotJudged(t *testing.T) {
	r := honestRun()
	r.rec.Learners[0].Size--
	r.rec.Learners[0].CutShort = true
	if verdict := r.verdict(); len(verdict.Violations) > 0 || len(verdict.Unjudged) != 1 || !strings.Contains(verdict.Unjudged[0].Detail, "learner-0") {
		t.Errorf("violations: %v; not judged: %v", verdict.Violations, verdict.Unjudged)
	}
}
