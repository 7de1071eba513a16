package judge

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// The first sample is from version 3 of the ledger, and has a successor. The second is from version 4, and has files.
const samplePath, filesPath = "testdata/record.json.gz", "testdata/files.json.gz"

var source = flag.String("sample", "", "make a sample anew from this record of a short schedule: the first if it has a successor, and else the second")

// thin keeps a few calls of each sort. Of other submits it keeps only that they were sent.
func thin(r *record.Record) {
	const each = 3
	seen, sent := map[string]int{}, map[string]bool{}
	var kept []*record.Call
	d := cmp.Or(r.Disaster, &record.Disaster{})
	for _, c := range slices.Backward(r.Calls) {
		a := c.Answer
		sort := fmt.Sprint(c.Method, c.Code, c.Caller, c.Node.Learner, c.Request.Freshness.Barrier, c.Request.Wait, c.End < d.At, c.End < d.Founded,
			a.Entry == nil, len(a.Entries) == 0, a.Account == nil, a.State == nil, a.Found, a.Status)
		if seen[sort] < each && len(a.Entries) < 10 {
			seen[sort]++
			kept = append(kept, c)
		} else if c.Method == record.Submit && !sent[sentLeaf(c).String()] && refusalOf(c) == "" {
			sent[sentLeaf(c).String()] = true
			kept = append(kept, &record.Call{Caller: c.Caller, Method: c.Method, Request: c.Request, Code: record.NoAnswer})
		}
	}
	slices.Reverse(kept)
	r.Calls, r.Story = kept, nil
}

// The reference ledger is only as good as the cases that the traffic reaches.
func TestTheSamplesHaveEveryOperationAndEveryResult(t *testing.T) {
	if *source != "" {
		r, err := record.Load(*source)
		if err != nil {
			t.Fatal(err)
		}
		thin(r)
		if err := r.Save(map[bool]string{true: samplePath, false: filesPath}[r.Disaster != nil]); err != nil {
			t.Fatal(err)
		}
	}
	f, files := load(t).facts(), loadFrom(t, filesPath).facts()
	codes, booked, expiries := map[spec.Code]bool{}, map[spec.Op]bool{}, 0
	outcomes := slices.Concat(f.outcomes, files.outcomes)
	for i, e := range slices.Concat(f.Log, files.Log) {
		c, _ := spec.Decode(e.Command)
		if outcome := outcomes[i]; e.Kind == record.KindCommand {
			codes[outcome.Code], booked[c.Op] = true, booked[c.Op] || outcome.Code == spec.OK
		} else {
			expiries += len(outcome.Lines)
		}
	}
	for code := range spec.Codes {
		if !codes[code] {
			t.Errorf("no command got the code %d", code)
		}
	}
	for op := spec.OpOpen; op <= spec.OpNote; op++ {
		if !booked[op] {
			t.Errorf("operation %d was never booked", op)
		}
	}
	if expiries == 0 || f.ledger.Floor("alice", uint64(len(f.Log))) == 0 {
		t.Errorf("%d holds expired, or no reference was forgotten", expiries)
	}
}

// This sample is from version 6 of the ledger, and has listings of accounts and postings.
const listingsPath = "testdata/listings.json.gz"

var listingSource = flag.String("listing-sample", "", "make the listings' sample anew from this record of a short schedule")

func TestARecordOfVersion6PassesEveryCheck(t *testing.T) {
	if *listingSource != "" {
		s := loadFrom(t, *listingSource)
		thin(s.Record)
		s.BranchCalls, s.Streams = nil, nil
		if err := s.Save(listingsPath); err != nil {
			t.Fatal(err)
		}
	}
	for _, v := range loadFrom(t, listingsPath).verdicts() {
		if v.Violations > 0 {
			t.Errorf("%+v", v)
		}
	}
}

func TestTheSampleOfVersion6HasItsRetriesAssetsAndOwners(t *testing.T) {
	f, met := loadFrom(t, listingsPath).facts(), map[string]bool{}
	for i, e := range f.Log {
		c, _ := spec.Decode(e.Command)
		code := f.outcomes[i].Code
		for what, is := range map[string]bool{
			"a booked retry": c.After != 0 && code == spec.OK, "a refused retry": c.After != 0 && !slices.Contains([]spec.Code{spec.OK, spec.Duplicate}, code),
			"a payment in its asset": c.In != "" && code == spec.OK, "a definition": c.Op == spec.OpDefine && code == spec.OK, "an unknown owner": code == spec.UnknownOwner,
		} {
			met[what] = met[what] || is && e.Kind == record.KindCommand
		}
	}
	for what, was := range met {
		if !was {
			t.Errorf("the sample lacks %s", what)
		}
	}
}
