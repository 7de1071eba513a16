package judge

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// sample is a real schedule with all its submits and some of its reads.
type sample struct {
	*record.Record
	t *testing.T
}

func load(t *testing.T) sample { return loadFrom(t, samplePath) }

func loadFrom(t *testing.T, path string) sample {
	r, err := record.Load(path)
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

func (s sample) facts() *facts {
	f, err := gather(s.Record)
	if err != nil {
		s.t.Fatal(err)
	}
	return f
}

// keepKey makes it seem that a voter came back from a loss with the key that it had before.
func (s sample) keepKey() {
	r := &s.Returns[slices.IndexFunc(s.Returns, func(r record.Return) bool { return r.Copy == 0 })]
	eras := s.facts().trust.Eras
	admitted := slices.IndexFunc(eras, func(e spec.Era) bool { return slices.Equal(e.Seats[r.Place].Key, r.Key) })
	r.Key = eras[admitted-1].Seats[r.Place].Key
}

// accepted finds the last entry that booked a referenced command of this operation.
func (s sample) accepted(op spec.Op) *record.Entry {
	for i, e := range slices.Backward(s.Log) {
		if c, ok := spec.Decode(e.Command); ok && c.Op == op && c.Under != nil && len(e.Result) > 2 && e.Result[1] == 0 {
			return &s.Log[i]
		}
	}
	s.t.Fatalf("the sample books no operation %d", op)
	return nil
}

// signerOf is the place of a seat that signed a call's certificate.
func signerOf(c *record.Call) int {
	return slices.IndexFunc([]int{0, 1, 2}, func(place int) bool { return spec.SignedBy(c.Answer.Certificate, place) })
}

// beforeTheLoss repeats a call of the successor's as one that a node answered just before two voters were lost.
func (s sample) beforeTheLoss(c *record.Call, node string) *record.Call {
	c = s.repeat(c)
	c.Node, c.Start, c.End = record.Target{Name: node}, s.Disaster.At-2, s.Disaster.At-1
	return c
}

func (s sample) inTheStop(c *record.Call) bool {
	return c.Start > s.Disaster.At && c.End < s.Disaster.Founded
}

func saying(status string) func(*record.Call) bool {
	return func(c *record.Call) bool { return c.Answer.Status == status }
}

func found(c *record.Call) bool   { return c.Answer.Found }
func ofAdmin(c *record.Call) bool { return c.Caller == "admin" }

func (s sample) proved() *record.Call { return s.last(record.GetBalance, hasState, hasAccount) }

type breach struct {
	check, what string
	plant       func(s sample)
}

// paidLine finds the last entry that booked a line of the clerk's.
func (s sample) paidLine() *record.Entry {
	for i, e := range slices.Backward(s.Log) {
		if c, _ := spec.Decode(e.Command); e.Submitter == record.Clerk && c.Turn != nil && e.Result[1] == 0 {
			return &s.Log[i]
		}
	}
	s.t.Fatal("the clerk pays nothing")
	return nil
}

func (s sample) lastFile() *record.FileRun { return &s.FileRuns[len(s.FileRuns)-1] }

// payVersion books another amount for the last line that was paid, and returns that as a version of its bill.
func (s sample) payVersion() record.FileLine {
	e := *s.paidLine()
	c, _ := spec.Decode(e.Command)
	lines := s.lastFile().Lines
	line := lines[slices.IndexFunc(lines, func(l record.FileLine) bool { return legOf(l) == c.Leg })]
	c.Amount, line.Amount = 1<<30, 1<<30
	e.Command = c.Encode()
	s.Log = append(s.Log, e)
	return line
}

// sentBefore adds a run of the last file's batch that was killed.
func (s sample) sentBefore(line record.FileLine) {
	s.FileRuns = append(s.FileRuns, record.FileRun{Batch: s.lastFile().Batch, Lines: []record.FileLine{line}, Exit: -1})
}

var listingBreaches = []breach{
	{"P5 balances", "an account left out", func(s sample) {
		c := s.last(record.ListAccounts, ofAdmin)
		c.Answer.Accounts = c.Answer.Accounts[1:]
	}},
	{"P5 balances", "an invented posting", func(s sample) {
		c := s.last(record.Tail, hasEntry)
		c.Request.Postings, c.Answer.Entries[0].Postings = true, append(c.Answer.Entries[0].Postings, record.Posting{Amount: 1})
	}},
}

var fileBreaches = []breach{
	{"no line", "a line booked again", func(s sample) { s.Log = append(s.Log, *s.paidLine()) }},
	{"no line", "both versions of an edited line", func(s sample) { s.sentBefore(s.payVersion()) }},
	{"no line", "a payment that is in no file", func(s sample) { s.payVersion() }},
	{"a finished", "an unpaid line", func(s sample) { s.paidLine().Result[1] = 6 }},
	{"a finished", "a line that was taken out", func(s sample) {
		line := s.payVersion()
		line.Bill = -1
		s.sentBefore(line)
	}},
	{"a finished", "an unpaid line in a batch that is called paid before", func(s sample) {
		s.lastFile().Exit, s.lastFile().Said = record.ExitRefused, "all its lines are paid"
		s.paidLine().Result[1] = 6
	}},
	{"results", "a line booked out of turn", func(s sample) {
		e := s.paidLine()
		c, _ := spec.Decode(e.Command)
		c.Turn.Number++
		e.Command = c.Encode()
	}},
}

var breaches = []breach{
	{"recovery", "a stall", func(s sample) { s.Stuck = "b waits" }},
	{"no crash", "a panic", func(s sample) { s.Crashes = []string{"a ended by itself"} }},
	{"P1 a receipt", "a lost entry", func(s sample) { s.Log = s.Log[:s.receipt().Answer.Entry.Index] }},
	{"P1 a receipt", "a replaced entry", func(s sample) { s.Log[s.receipt().Answer.Entry.Index].Submitter = "eve" }},
	{"P2 one root", "a forked read", func(s sample) { s.balance().Answer.Verified.Root[0] ^= 1 }},
	{"P2 one root", "a forked certificate", func(s sample) { s.editLines(func(l []string) { l[1] = "3" }) }},
	{"P2 one root", "a final log that is not certified", func(s sample) { s.Log = append(s.Log, s.Log[0]) }},
	{"P2 one entry", "another attachment", func(s sample) { s.last(record.GetEntry, hasEntry).Answer.Entry.Attachment = []byte("x") }},
	{"P3 a prefix", "a step back", func(s sample) { s.repeat(s.balance()).Answer.Verified.Index-- }},
	{"P3 a prefix", "a balance from before a result", func(s sample) {
		c := s.repeat(s.last(record.GetEntry, func(c *record.Call) bool {
			return c.Node.Learner && hasEntry(c) && c.Answer.Entry.Kind == record.KindCommand
		}))
		s.Calls = []*record.Call{c}
		later := s.repeat(c)
		later.Method, later.Answer = record.GetBalance, record.Answer{Verified: &record.Verified{Index: c.Answer.Entry.Index}}
	}},
	{"P3 a prefix", "a balance behind a certificate", func(s sample) {
		c, size := s.repeat(s.balance()), uint64(len(s.Log))
		c.Method, c.Answer, s.Calls = record.GetCertificate, record.Answer{Verified: &record.Verified{Index: size}}, []*record.Call{c}
		later := s.repeat(c)
		later.Method, later.Answer = record.GetBalance, record.Answer{Verified: &record.Verified{Index: size - 1}}
	}},
	{"P3 a prefix", "a certificate behind another", func(s sample) {
		f := s.facts()
		bySize := func(a, b *record.Call) int {
			return cmp.Compare(f.tails[a.Answer.Certificate].Size, f.tails[b.Answer.Certificate].Size)
		}
		certified := slices.DeleteFunc(slices.Clone(f.reads), func(c *record.Call) bool { return c.Answer.Certificate == "" })
		c := s.repeat(s.balance())
		c.Answer.Certificate, s.Calls = slices.MaxFunc(certified, bySize).Answer.Certificate, []*record.Call{c}
		s.repeat(c).Answer.Certificate = slices.MinFunc(certified, bySize).Answer.Certificate
	}},
	{"P3 a tail", "a gap", func(s sample) { s.last(record.Tail, hasEntry).Request.From-- }},
	{"P4 handovers", "a missing one", func(s sample) { s.Handovers = s.Handovers[:len(s.Handovers)-1] }},
	{"P4 handovers", "a skipped one", func(s sample) { s.Handovers = s.Handovers[1:] }},
	{"P4 handovers", "a bad signature", func(s sample) { s.Handovers[0][280] ^= 1 }},
	{"P4 handovers", "a bad proof", func(s sample) { s.Handovers[0][len(s.Handovers[0])-1] ^= 1 }},
	{"P4 two seats", "one signer twice", func(s sample) { s.editLines(func(l []string) { l[11] = l[10] }) }},
	{"P4 two seats", "changed text", func(s sample) { s.editLines(func(l []string) { l[5] += "0" }) }},
	{"P4 two seats", "a retired epoch", func(s sample) { s.editLines(func(l []string) { l[3] = "epoch 1" }) }},
	{"P5 answers", "an entry past the index", func(s sample) { s.last(record.Tail, hasEntry).Answer.Entries[0].Index += 1000 }},
	{"P5 answers", "a withheld entry", func(s sample) { s.last(record.GetEntry, hasEntry).Answer.Entry = nil }},
	{"P5 proofs", "inclusion", func(s sample) { s.receipt().Answer.Entry.Proof[0][0] ^= 1 }},
	{"P5 proofs", "consistency", func(s sample) { s.last(record.ProveConsistency).Answer.OldRoot[0] ^= 1 }},
	{"P5 balances", "a wrong balance", func(s sample) { s.balance().Answer.Account.Balance++ }},
	{"P5 balances", "a skipped line", func(s sample) { s.last(record.GetHistory, hasEntry).Answer.Entries = nil }},
	{"P6 a new", "an old key after a loss", func(s sample) { s.keepKey() }},
	{"P6 two", "a receipt", func(s sample) {
		c := s.repeat(s.receipt())
		c.Start, c.End = s.Disaster.At+1, s.Disaster.At+2
	}},
	{"P6 two", "a barrier", func(s sample) { s.last(record.GetBalance, s.inTheStop).Request.Freshness.Barrier = true }},
	{"P1 a successor", "lacks what a learner showed", func(s sample) { s.beforeTheLoss(s.balance(), "full-1") }},
	{"P1 a successor", "lacks a state that a learner proved", func(s sample) {
		c := s.beforeTheLoss(s.proved(), "full-1")
		c.Answer = record.Answer{State: c.Answer.State}
	}},
	{"P1 a successor", "lacks what the survivor signed", func(s sample) {
		s.Disaster.Survivor = signerOf(s.beforeTheLoss(s.receipt(), s.Disaster.Lost[0]))
	}},
	{"P1 a successor", "lacks what the survivor signed for a read", func(s sample) {
		s.Disaster.Survivor = signerOf(s.beforeTheLoss(s.last(record.GetCertificate), s.Disaster.Lost[0]))
	}},
	{"P1 a successor", "lacks what a thin learner showed", func(s sample) { s.beforeTheLoss(s.balance(), "thin-1").Node.Thin = true }},
	{"P1 a successor", "has another entry", func(s sample) { s.beforeTheLoss(s.receipt(), s.Disaster.Lost[0]).Answer.Entry.Index = 5 }},
	{"P1 a successor", "lacks what the archive had sealed", func(s sample) { s.Disaster.Sealed = s.facts().inherited + 1 }},
	{"P1 a successor", "lacks what it called certified", func(s sample) { s.Disaster.Certified = s.facts().inherited + 1 }},
	{"P4 handovers", "a successor of other memberships", func(s sample) { s.Disaster.Handovers = s.Disaster.Handovers[:1] }},
	{"R7 horizon", "appended from the future", func(s sample) { s.receipt().Request.Command.ID = spec.ID(1<<47, 0, 0) }},
	{"barrier", "another challenge", func(s sample) { s.last(record.Barrier).Request.Challenge[0] ^= 1 }},
	{"barrier", "an old barrier", func(s sample) { s.repeat(s.last(record.Barrier)) }},
	{"P5 balances", "a wrong held amount", func(s sample) { s.balance().Answer.Account.Held++ }},
	{"P5 balances", "a wrong line", func(s sample) { s.last(record.GetHistory, hasEntry, hasState).Answer.Movements[0].Proof.Line.Change++ }},
	{"results", "a refused hold", func(s sample) { s.accepted(spec.OpHold).Result[1] = 6 }},
	{"results", "legs booked for a stranger", func(s sample) { s.accepted(spec.OpLegs).Submitter = "eve" }},
	{"results", "a client's freeze", func(s sample) { s.accepted(spec.OpFreeze).Submitter = "bob" }},
	{"lines", "no switch", func(s sample) { s.Log = s.Log[:0] }},
	{"lines", "other lines", func(s sample) { s.accepted(spec.OpPost).Stamp.LinesRoot[0] ^= 1 }},
	{"lines", "another time", func(s sample) { s.last(record.GetEntry, hasEntry).Answer.Entry.Stamp.TimeMs-- }},
	{"references", "booked twice", func(s sample) { s.Log = append(s.Log, *s.accepted(spec.OpTransfer)) }},
	{"references", "too much returned", func(s sample) {
		e := s.accepted(spec.OpReturn)
		c, _ := spec.Decode(e.Command)
		c.Number = c.Amount + 1
		e.Command = c.Encode()
	}},
	{"finding", "a booking denied", func(s sample) { s.last(record.FindReference, saying("booked")).Answer.Status = "not_booked" }},
	{"finding", "a forgotten one denied", func(s sample) { s.last(record.FindReference, saying("unknown")).Answer.Status = "not_booked" }},
	{"finding", "needless doubt", func(s sample) { s.last(record.FindReference, saying("not_booked")).Answer.Status = "unknown" }},
	{"holds", "a hold that lasts longer", func(s sample) { s.last(record.GetHold, found).Answer.ExpiresMs++ }},
	{"holds", "a mandate with more left", func(s sample) { s.last(record.GetMandate, found).Answer.Left++ }},
	{"rows", "a changed row", func(s sample) { s.proved().Answer.Rows[0].Row[23] ^= 1 }},
	{"rows", "another account's", func(s sample) { s.proved().Request.Account ^= 1 }},
	{"rows", "no wait", func(s sample) { s.proved().Request.Wait, s.proved().Request.Freshness.MinIndex = true, 1<<40 }},
	{"state hashes", "another layout", func(s sample) { s.proved().Answer.State.Layout.TimeMs++ }},
	{"error codes", "a sound command called invalid", func(s sample) { s.receipt().Code = "invalid_argument" }},
	{"error codes", "a wrong checksum taken", func(s sample) { s.receipt().Request.Command.Checksum = 1 }},
	{"error codes", "cannot know, with the whole log", func(s sample) { s.balance().Code = "out_of_range" }},
	{"error codes", "a reader denied", func(s sample) { s.last(record.GetEntry, ofAdmin).Code = "permission_denied" }},
	{"error codes", "a code that the docs lack", func(s sample) { s.balance().Code = "internal" }},
	{"clients read", "another's legs", func(s sample) {
		legs := *s.accepted(spec.OpLegs)
		legs.Submitter = "bob"
		s.last(record.GetHistory, hasEntry, ofAlice).Answer.Entries[0] = legs
	}},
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
	{"R7 look-ups", "a missed entry", func(s sample) { s.last(record.Lookup, hasEntry).Answer.Entry, s.Retention = nil, true }},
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
	{"a command is dated", "a time from before an outage", func(s sample) {
		late := s.receipt()
		for _, c := range s.Calls {
			if c.Method == record.Submit && c.Request.Command.ID == late.Request.Command.ID {
				c.Start = (s.Log[late.Answer.Entry.Index].Stamp.TimeMs + mostEarlyMs + 1) * 1e6
			}
		}
	}},
	{"results", "an older ledger for good", func(s sample) { s.Ledger = s.facts().ledger.Version() + 1 }},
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
	{"P1 a receipt", "an expected receipt for other bytes", func(s sample) { s.expected().Request.Command.Attachment = []byte("x") }},
	{"P4 two seats", "an expected receipt with no certificate", func(s sample) { s.expected().Answer.Certificate = "x" }},
	{"P5 proofs", "of an expected receipt", func(s sample) { s.expected().Answer.Entry.Proof[0][0] ^= 1 }},
	{"P7 a resend", "a second index from the voter that expected it", func(s sample) { s.repeat(s.expected()).Answer.Entry.Index++ }},
	{"results", "another result in an expected receipt", func(s sample) { s.expected().Answer.Entry.Result[9] ^= 1 }},
}

func booked(c *record.Call) bool { return len(c.Answer.Entry.Result) > 2 }

func TestRealRecordsPassEveryCheck(t *testing.T) {
	files := loadFrom(t, filesPath).verdicts()
	for i, v := range load(t).verdicts() {
		// The second was recorded from a build whose learners had two indexes, and they did go back.
		known := map[string]int{"P3 a prefix never shrinks": 3}[v.Check]
		if v.Cases+files[i].Cases == 0 || v.Violations > 0 || files[i].Violations != known {
			t.Errorf("%+v, and with files %+v", v, files[i])
		}
	}
}

func TestOnlyASuccessorsListExcusesAMissingAttachment(t *testing.T) {
	for _, listed := range []bool{false, true} {
		s := load(t)
		c := s.repeat(s.last(record.GetEntry, func(c *record.Call) bool { return hasEntry(c) && len(c.Answer.Entry.Attachment) > 0 }))
		e, hash := c.Answer.Entry, sha256.Sum256(c.Answer.Entry.Attachment)
		e.Attachment, e.AttachmentSize, e.AttachmentHash, c.Start = nil, uint32(len(e.Attachment)), hash[:], s.Disaster.Founded+1
		f, v := s.facts(), Verdict{}
		if listed {
			f.trust.Lost = []spec.Range{{First: e.Index, Last: e.Index}}
		}
		if f.oneEntry(&v); (v.Violations == 0) != listed {
			t.Errorf("listed is %t: %+v", listed, v)
		}
	}
}

func TestASuccessorMayGiveUpOnlyAnAttachmentThatNoFullSurvivorHadAndOnlyIfAllowed(t *testing.T) {
	for want, plant := range map[string]func(*facts, *record.Call){
		"":                 func(*facts, *record.Call) {},
		"never allowed":    func(f *facts, _ *record.Call) { f.Disaster.Waived = false },
		"are inherited":    func(f *facts, _ *record.Call) { f.trust.Lost[0].Last = f.inherited },
		"had sealed it":    func(f *facts, _ *record.Call) { f.Disaster.Sealed = f.trust.Lost[0].First + 1 },
		"a full survivor":  func(_ *facts, c *record.Call) { c.Node.Name = "full-1" },
		"held and signed ": func(f *facts, c *record.Call) { f.Disaster.Survivor = signerOf(c) },
	} {
		s := load(t)
		c := s.last(record.Submit, func(c *record.Call) bool { return c.End < s.Disaster.At })
		c.Node.Name, s.Calls, s.Disaster.Waived = s.Disaster.Lost[0], []*record.Call{c}, true
		s.Disaster.Survivor = slices.IndexFunc([]int{0, 1, 2}, func(place int) bool { return !spec.SignedBy(c.Answer.Certificate, place) })
		f, v := s.facts(), Verdict{}
		f.trust.Lost = []spec.Range{{First: c.Answer.Entry.Index, Last: c.Answer.Entry.Index}}
		plant(f, c)
		if f.inherits(&v); (v.Violations == 0) != (want == "") || !strings.Contains(strings.Join(v.Examples, "\n"), want) {
			t.Errorf("want %q, got %+v", want, v)
		}
	}
}

func TestEachCheckFiresOnARecordThatBreaksIt(t *testing.T) {
	for place, check := range checks {
		planted := 0
		for i, breach := range slices.Concat(breaches, fileBreaches, listingBreaches) {
			if !strings.HasPrefix(check.name, breach.check) {
				continue
			}
			planted++
			t.Run(check.name+"/"+breach.what, func(t *testing.T) {
				t.Parallel()
				path := map[bool]string{true: samplePath, false: filesPath}[i < len(breaches)]
				if i >= len(breaches)+len(fileBreaches) {
					path = listingsPath
				}
				s := loadFrom(t, path)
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

func TestAProvedHistoryAtABlocksEndHasItsCertificatesTime(t *testing.T) {
	f := load(t).facts()
	c := f.reads[slices.IndexFunc(f.reads, func(c *record.Call) bool {
		return c.Method == record.GetHistory && f.tails[c.Answer.Certificate].Size == c.Answer.Verified.Index
	})]
	f.reads, f.unattested, c.Request.ProveResults = []*record.Call{c}, 0, true
	for early := range 2 {
		var v Verdict
		if f.fitsIndex(&v); v.Violations != early {
			t.Errorf("%d ms early: %+v", early, v)
		}
		c.Answer.Verified.LogTimeMs--
	}
}

func TestALearnerThatIsNotCutOffHasNoExcuseForALaterCertificate(t *testing.T) {
	f, last, planted := load(t).facts(), "", 0
	for note, tail := range f.tails {
		if tail.Size > f.tails[last].Size {
			last = note
		}
	}
	f.unattested = 0
	for _, c := range f.reads {
		if c.Node.Learner && !f.ofConfirmedState(c) && c.Answer.Certificate != "" && c.Answer.Verified.Index < f.tails[last].Size {
			c.Answer.Certificate = last
			planted++
		}
	}
	var v Verdict
	if f.fitsIndex(&v); planted == 0 || v.Violations != planted {
		t.Errorf("it finds %d of %d", v.Violations, planted)
	}
}

func TestALaterCertificateIsExcusedOnlyIfTheLearnersOtherAnswersBearItOut(t *testing.T) {
	const second = int64(time.Second)
	answer := func(index uint64, certificate string, end int64) *record.Call {
		c := &record.Call{Method: record.GetCertificate, Node: record.Target{Name: "l", Learner: true}, End: end}
		c.Answer.Certificate, c.Answer.Verified = certificate, &record.Verified{Index: index}
		return c
	}
	for name, c := range map[string]struct {
		end        int64
		other      *record.Call
		violations int
	}{
		"the block stays unconfirmed":  {second, answer(20, "20", 2*second), 0},
		"it has not waited":            {second / 4, answer(20, "20", 2*second), 1},
		"it has a fitting certificate": {second, answer(10, "10", 2*second), 1},
		"it has a nearer certificate":  {second, answer(15, "15", 2*second), 1},
		"it was not cut off":           {second, answer(20, "20", second/4), 1},
	} {
		f := load(t).facts()
		for _, size := range []uint64{10, 15, 20} {
			tail := f.tails[""]
			tail.Size = size
			f.tails[fmt.Sprint(size)] = tail
		}
		f.reads, f.unattested = []*record.Call{answer(10, "20", c.end), c.other}, 0
		var v Verdict
		if f.fitsIndex(&v); v.Violations != c.violations {
			t.Errorf("%s: %+v", name, v)
		}
	}
}
