package judge

import (
	"flag"
	"slices"
	"testing"

	"tally/internal/testing/check/record"
)

const branchesPath = "testdata/branches.json.gz"

var branchSource = flag.String("branch-sample", "", "make the branches' sample anew from this record of a short schedule")

func (s sample) lastOfBranch(method string, holds func(*record.Call) bool) *record.Call {
	for _, c := range slices.Backward(s.BranchCalls) {
		if c.Method == method && c.Code == "" && !c.Node.Thin && (holds == nil || holds(c)) {
			return c
		}
	}
	s.t.Fatalf("the sample has no such %s", method)
	return nil
}

func (s sample) linkedPart() *record.Part {
	for _, stream := range s.Streams {
		if i := slices.IndexFunc(stream.Parts, func(p record.Part) bool { return len(p.Links) > 0 && p.State != nil }); i >= 0 {
			return &stream.Parts[i]
		}
	}
	s.t.Fatal("the sample has no links")
	return nil
}

func TestABranchOrAStreamThatDiffersFromTheLogIsFoundOut(t *testing.T) {
	if *branchSource != "" {
		s := loadFrom(t, *branchSource)
		s.Calls, s.Story, s.FileRuns = []*record.Call{s.last(record.Submit)}, nil, nil
		if err := s.Save(branchesPath); err != nil {
			t.Fatal(err)
		}
	}
	balance := func(s sample) *record.Call { return s.lastOfBranch(record.GetBalance, nil) }
	history := func(s sample) *record.Call {
		return s.lastOfBranch(record.GetHistory, func(c *record.Call) bool { return len(c.Answer.Entries) > 1 && c.Answer.Entries[0].ID != "" })
	}
	late := func(s sample) *record.Call {
		c := *balance(s)
		c.Start, c.End = history(s).End+1, history(s).End+2
		s.BranchCalls = append(s.BranchCalls, &c)
		return &c
	}
	for what, plant := range map[string]func(sample){
		"":                    func(sample) {},
		"another balance":     func(s sample) { balance(s).Answer.Account.Balance++ },
		"another root":        func(s sample) { balance(s).Answer.Verified.Root[0]++ },
		"another's account":   func(s sample) { balance(s).Node.Owner = "bob" },
		"a movement left out": func(s sample) { history(s).Answer.Entries = history(s).Answer.Entries[1:] },
		"another command":     func(s sample) { history(s).Answer.Entries[0].Command[2]++ },
		"a payment hidden":    func(s sample) { e := &history(s).Answer.Entries[0]; *e = record.Entry{Index: e.Index} },
		"going back":          func(s sample) { late(s) },
		"a false denial":      func(s sample) { c := late(s); c.Code, c.Answer = "permission_denied", record.Answer{} },
		"below its index":     func(s sample) { balance(s).Request.Freshness.MinIndex = balance(s).Answer.Verified.Index + 1 },
		"another link":        func(s sample) { s.linkedPart().Links[20]++ },
		"another chain":       func(s sample) { s.linkedPart().Owners[0].Row.Row[30]++ },
	} {
		s, v := loadFrom(t, branchesPath), Verdict{}
		plant(s)
		f := s.facts()
		for _, check := range []func(*Verdict){f.accounts, f.neverShrinks, f.provedBalances} {
			check(&v)
		}
		if (v.Violations == 0) != (what == "") {
			t.Errorf("with %q: %+v", what, v)
		}
	}
}
