package judge

import (
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// sample is a real schedule with all its submits and some of its reads.
type sample struct {
	*record.Record
	t *testing.T
}

func load(t *testing.T) sample {
	r, err := record.Load("testdata/record.json.gz")
	if err != nil {
		t.Fatal(err)
	}
	return sample{r, t}
}

func (s sample) verdicts() []Verdict {
	verdicts, err := Judge(s.Record)
	if err != nil {
		s.t.Fatal(err)
	}
	return verdicts
}

// last finds the last successful call of a method that meets the conditions.
func (s sample) last(method string, conditions ...func(*record.Call) bool) *record.Call {
	for _, c := range slices.Backward(s.Calls) {
		if c.Method == method && c.Code == "" && !slices.ContainsFunc(conditions, func(holds func(*record.Call) bool) bool { return !holds(c) }) {
			return c
		}
	}
	s.t.Fatalf("the sample has no such call of %s", method)
	return nil
}

func hasEntry(c *record.Call) bool   { return len(entriesOf(c)) > 0 }
func hasAccount(c *record.Call) bool { return c.Answer.Account != nil }
func hasState(c *record.Call) bool   { return c.Answer.State != nil }
func ofAlice(c *record.Call) bool    { return c.Caller == "alice" }
func onLearner(c *record.Call) bool  { return c.Node.Learner }

func (s sample) receipt() *record.Call  { return s.last(record.Submit) }
func (s sample) expected() *record.Call { return s.last(record.Expect, booked) }
func (s sample) balance() *record.Call  { return s.last(record.GetBalance, hasAccount, onLearner) }

// repeat adds a copy of the call that began after it ended.
func (s sample) repeat(c *record.Call) *record.Call {
	again := *c
	again.Start, again.End = c.End+1, c.End+2
	if e := c.Answer.Entry; e != nil {
		again.Answer.Entry = new(*e)
	}
	if v := c.Answer.Verified; v != nil {
		again.Answer.Verified = new(*v)
	}
	s.Calls = append(s.Calls, &again)
	return &again
}

// editLines changes the lines of the last receipt's certificate. Lines 10 and 11 are its signatures.
func (s sample) editLines(edit func(lines []string)) {
	lines := strings.Split(s.receipt().Answer.Certificate, "\n")
	edit(lines)
	s.receipt().Answer.Certificate = strings.Join(lines, "\n")
}

func (s sample) eras() []spec.Era {
	f, err := gather(s.Record)
	if err != nil {
		s.t.Fatal(err)
	}
	return f.trust.Eras
}

// keepKey makes it seem that the voter came back from this fault with the key that it had before.
func (s sample) keepKey(fault string) {
	r := &s.Returns[slices.IndexFunc(s.Returns, func(r record.Return) bool { return r.Fault == fault })]
	eras := s.eras()
	admitted := slices.IndexFunc(eras, func(e spec.Era) bool { return slices.Equal(e.Seats[r.Place].Key, r.Key) })
	r.Key = eras[admitted-1].Seats[r.Place].Key
}

var breaches = []struct {
	check, what string
	plant       func(s sample)
}{
	{"recovery", "a stall", func(s sample) { s.Stuck = "b waits" }},
	{"no crash", "a panic", func(s sample) { s.Crashes = []string{"a ended by itself"} }},
	{"P1", "a lost entry", func(s sample) { s.Log = s.Log[:s.receipt().Answer.Entry.Index] }},
	{"P1", "a replaced entry", func(s sample) { s.Log[s.receipt().Answer.Entry.Index].Submitter = "eve" }},
	{"P2 one root", "a forked read", func(s sample) { s.balance().Answer.Verified.Root[0] ^= 1 }},
	{"P2 one root", "a forked certificate", func(s sample) { s.editLines(func(l []string) { l[1] = "3" }) }},
	{"P2 one root", "a final log that is not certified", func(s sample) { s.Log = append(s.Log, s.Log[0]) }},
	{"P2 one entry", "another attachment", func(s sample) { s.last(record.GetEntry, hasEntry).Answer.Entry.Attachment = []byte("x") }},
	{"P3 a prefix", "a step back", func(s sample) { s.repeat(s.balance()).Answer.Verified.Index-- }},
	{"P3 a tail", "a gap", func(s sample) { s.last(record.Tail, hasEntry).Request.From-- }},
	{"P4 handovers", "a missing one", func(s sample) { s.Handovers = s.Handovers[:len(s.Handovers)-1] }},
	{"P4 handovers", "a skipped one", func(s sample) { s.Handovers = s.Handovers[1:] }},
	{"P4 handovers", "a bad signature", func(s sample) { s.Handovers[1][280] ^= 1 }},
	{"P4 handovers", "a bad proof", func(s sample) { s.Handovers[1][len(s.Handovers[1])-1] ^= 1 }},
	{"P4 two seats", "one signer twice", func(s sample) { s.editLines(func(l []string) { l[11] = l[10] }) }},
	{"P4 two seats", "changed text", func(s sample) { s.editLines(func(l []string) { l[5] += "0" }) }},
	{"P4 two seats", "a retired epoch", func(s sample) { s.editLines(func(l []string) { l[3] = "epoch 1" }) }},
	{"P5 answers", "an entry past the index", func(s sample) { s.last(record.Tail, hasEntry).Answer.Entries[0].Index += 1000 }},
	{"P5 answers", "a withheld entry", func(s sample) { s.last(record.GetEntry, hasEntry).Answer.Entry = nil }},
	{"P5 proofs", "inclusion", func(s sample) { s.receipt().Answer.Entry.Proof[0][0] ^= 1 }},
	{"P5 proofs", "consistency", func(s sample) { s.last(record.ProveConsistency).Answer.OldRoot[0] ^= 1 }},
	{"P5 balances", "a wrong balance", func(s sample) { s.balance().Answer.Account.Balance++ }},
	{"P5 balances", "a skipped line", func(s sample) { s.last(record.GetHistory, hasEntry).Answer.Entries = nil }},
	{"P6", "an old key after a restore", func(s sample) { s.keepKey("restore") }},
	{"P6", "an old key after a reboot", func(s sample) { s.keepKey("reboot") }},
	{"P7 once", "a duplicate", func(s sample) { s.Log = append(s.Log, s.Log[s.receipt().Answer.Entry.Index]) }},
	{"P7 once", "an invented entry", func(s sample) { s.Log[s.receipt().Answer.Entry.Index].Submitter = "eve" }},
	{"P7 a resend", "a second index", func(s sample) { s.repeat(s.receipt()).Answer.Entry.Index++ }},
	{"P7 a clash", "a resend refused", func(s sample) { s.repeat(s.receipt()).Code = "already_exists" }},
	{"R7 horizon", "forgotten early", func(s sample) { s.repeat(s.receipt()).Code = "out_of_range" }},
	{"R7 horizon", "appended when forgotten", func(s sample) { s.Log[s.receipt().Answer.Entry.Index].ID = spec.ID(1, 0, 0) }},
	{"R7 look-ups", "a false final answer", func(s sample) {
		c := s.last(record.Lookup, hasEntry)
		c.Answer.Entry, c.Answer.Final = nil, true
	}},
	{"R7 look-ups", "a missed entry", func(s sample) { s.last(record.Lookup, hasEntry).Answer.Entry, s.Retention = nil, false }},
	{"barrier", "a stale read", func(s sample) {
		c := s.repeat(s.balance())
		c.Node.Name, c.Request.Freshness.Barrier = "another", true
		c.Answer.Verified.Index--
	}},
	{"minimum index", "too early", func(s sample) { s.balance().Request.Freshness.MinIndex = 1 << 40 }},
	{"minimum index", "too stale", func(s sample) {
		c := s.balance()
		c.Request.Freshness.MaxStalenessMs, c.Answer.Verified.LogTimeMs = 400, c.Start/1e6-401
	}},
	{"log time", "a step back", func(s sample) { s.editLines(func(l []string) { l[7] = "time 5" }) }},
	{"results", "a false overdraft", func(s sample) { s.Log[s.last(record.Submit, booked).Answer.Entry.Index].Result = []byte{1, 6} }},
	{"results", "another result in a receipt", func(s sample) { s.last(record.Submit, booked).Answer.Entry.Result[9] ^= 1 }},
	{"state hashes", "one witness twice", func(s sample) {
		witnesses := s.last(record.ProveResult, hasState).Answer.State.Witnesses
		witnesses[1] = witnesses[0]
	}},
	{"state hashes", "another result", func(s sample) { s.last(record.ProveResult, hasState).Answer.Entry.Result = []byte{9} }},
	{"clients read", "another's account", func(s sample) { s.balance().Caller = "eve" }},
	{"expected", "another's receipt", func(s sample) { s.expected().Caller = "eve" }},
	{"expected", "another's receipt for a reader", func(s sample) { s.last(record.Expect, ofAlice).Caller = "admin" }},
	{"expected", "a clash", func(s sample) { s.expected().Code = "already_exists" }},
	{"P1", "an expected receipt for other bytes", func(s sample) { s.expected().Request.Command.Attachment = []byte("x") }},
	{"P4 two seats", "an expected receipt with no certificate", func(s sample) { s.expected().Answer.Certificate = "x" }},
	{"P5 proofs", "of an expected receipt", func(s sample) { s.expected().Answer.Entry.Proof[0][0] ^= 1 }},
	{"P7 a resend", "a second index from the voter that expected it", func(s sample) { s.repeat(s.expected()).Answer.Entry.Index++ }},
	{"results", "another result in an expected receipt", func(s sample) { s.expected().Answer.Entry.Result[9] ^= 1 }},
}

func booked(c *record.Call) bool { return len(c.Answer.Entry.Result) > 2 }

func TestARealRecordPassesEveryCheck(t *testing.T) {
	for _, v := range load(t).verdicts() {
		if v.Cases == 0 || v.Violations > 0 {
			t.Errorf("%+v", v)
		}
	}
}

func TestEachCheckFiresOnARecordThatBreaksIt(t *testing.T) {
	for place, check := range checks {
		planted := 0
		for _, breach := range breaches {
			if !strings.HasPrefix(check.name, breach.check) {
				continue
			}
			planted++
			t.Run(check.name+"/"+breach.what, func(t *testing.T) {
				t.Parallel()
				s := load(t)
				breach.plant(s)
				if v := s.verdicts()[place]; v.Violations == 0 {
					t.Errorf("it passed %d cases", v.Cases)
				}
			})
		}
		if planted == 0 {
			t.Errorf("nothing breaks %q", check.name)
		}
	}
}
