package notary

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"tally/internal/consensus/position"
	"tally/verify"
)

func digest(syncs uint64, content byte) Digest { return Digest{syncs, verify.Hash{content}} }

var none verify.Certificate

func certificate(cluster byte, slot verify.Slot) verify.Certificate {
	return verify.Certificate{Tail: verify.Tail{Cluster: verify.ClusterID{cluster}, Slot: slot}}
}

func TestANotaryShowsTheNewestCertificateOfAnyRecord(t *testing.T) {
	t.Parallel()
	cluster := verify.ClusterID{1}
	state := State{ID{2}, map[RecordID]Record{{3}: First(RecordID{3}, cluster, "a"), {4}: First(RecordID{4}, cluster, "a2")}}
	for i, c := range []verify.Certificate{certificate(1, 7), certificate(1, 6), none, certificate(9, 8)} {
		_, changed, _ := state.Decide("a", Request{cluster, Binding{ID{2}, RecordID{3}}, []Digest{{Syncs: uint64(i)}}, Digest{Syncs: uint64(i + 1)}, c, Reach{}, false})
		state.Records[changed.ID] = *changed
	}
	for voter, taken := range map[string]bool{"a": false, "a2": false, "b": true} {
		got, err := ParseIntroduction(state.Introduce(voter, cluster).Append(nil))
		if err != nil || got != (Introduction{ID{2}, taken, !taken, certificate(1, 7), Reach{}}) {
			t.Errorf("%s gets %+v, %v", voter, got, err)
		}
	}
}

func TestDecide(t *testing.T) {
	t.Parallel()
	cluster, own := verify.ClusterID{1}, Binding{ID{2}, RecordID{3}}
	state := State{own.Notary, map[RecordID]Record{own.Record: {own.Record, cluster, "a", digest(5, 5), none, Reach{}, false}}}
	ask := func(b Binding, to Digest, from ...Digest) Request {
		return Request{cluster, b, from, to, none, Reach{}, false}
	}
	for name, c := range map[string]struct {
		request Request
		want    Verdict
		changes bool
	}{
		"the next sync":             {ask(own, digest(6, 6), digest(5, 5)), Recorded, true},
		"several syncs at once":     {ask(own, digest(9, 9), digest(5, 5)), Recorded, true},
		"a start, some syncs ahead": {ask(own, digest(7, 7), digest(4, 4), digest(5, 5), digest(6, 6)), Recorded, true},
		"a repeat":                  {ask(own, digest(5, 5), digest(4, 4)), Recorded, false},
		"a late request":            {ask(own, digest(4, 4), digest(3, 3)), Stale, false},
		"as many syncs, of another": {ask(own, digest(5, 0), digest(4, 4)), Stale, false},
		"on from another's sync":    {ask(own, digest(6, 6), digest(5, 0)), Stale, false},
		"a step back":               {ask(own, digest(4, 4), digest(5, 5)), Stale, false},
		"a second first start":      {ask(own, Digest{}), Stale, false},
		"a notary that went back":   {ask(own, digest(7, 7), digest(6, 6)), Unknown, false},
		"another notary":            {ask(Binding{ID{9}, own.Record}, digest(6, 6), digest(5, 5)), Unknown, false},
		"a record that it lacks":    {ask(Binding{own.Notary, RecordID{9}}, Digest{}), Unknown, false},
		"another cluster":           {Request{verify.ClusterID{9}, own, []Digest{digest(5, 5)}, digest(6, 6), none, Reach{}, false}, Unknown, false},
		"a new record":              {ask(Binding{Record: RecordID{9}}, Digest{}), Recorded, true},
		"opening it again":          {ask(Binding{Record: own.Record}, Digest{}), Recorded, false},
	} {
		answer, changed, err := state.Decide("a", c.request)
		if err != nil || answer.Verdict != c.want || answer.Notary != state.ID || (changed != nil) != c.changes {
			t.Errorf("%s: %+v, %+v, %v", name, answer, changed, err)
		}
		if changed != nil && *changed != (Record{c.request.Binding.Record, cluster, "a", c.request.To, none, Reach{}, false}) {
			t.Errorf("%s: it would keep %+v", name, changed)
		}
	}
	if _, changed, err := state.Decide("b", ask(own, digest(6, 6), digest(5, 5))); !errors.Is(err, ErrNotYours) || changed != nil {
		t.Errorf("another voter gets %+v, %v", changed, err)
	}
	for i := 0; len(state.Records) < MaxRecords; i++ {
		state.Records[RecordID{1: 1, 2: byte(i), 3: byte(i >> 8)}] = Record{}
	}
	if _, _, err := state.Decide("a", ask(Binding{Record: RecordID{9}}, Digest{})); !errors.Is(err, ErrFull) {
		t.Errorf("a full notary gives %v", err)
	}
}

func TestRequestsAndAnswersSurviveEncoding(t *testing.T) {
	t.Parallel()
	request, answer := Request{verify.ClusterID{1}, Binding{ID{2}, RecordID{3}}, []Digest{digest(4, 5), digest(6, 7)}, digest(8, 9), certificate(1, 2), reach(1, 9, 4), false}, Answer{Stale, ID{2}, 7, false}
	if got, err := ParseRequest(request.Append(nil)); err != nil || !reflect.DeepEqual(got, request) {
		t.Errorf("%+v, %v", got, err)
	}
	if got, err := ParseAnswer(answer.Append(nil)); err != nil || got != answer {
		t.Errorf("%+v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Ticket{1, 2, 3, []Link{{4}}}.Append(nil))
	f.Add(Grant{1, 2, 3, ChainEnd{4, Link{5}}}.Append(nil))
	f.Add(Request{From: make([]Digest, MaxFrom)}.Append(nil))
	f.Add(Request{From: make([]Digest, MaxFrom+1)}.Append(nil))
	f.Add(Answer{Recorded, ID{1}, 2, true}.Append(nil))
	f.Add(Answer{}.Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if ticket, err := ParseTicket(raw); err == nil && (len(ticket.Chain) > MaxChain || !bytes.Equal(ticket.Append(nil), raw)) {
			t.Errorf("%x is read as %+v", raw, ticket)
		}
		if grant, err := ParseGrant(raw); err == nil && !bytes.Equal(grant.Append(nil), raw) {
			t.Errorf("%x is read as %+v", raw, grant)
		}
		if r, err := ParseRequest(raw); err == nil && (len(r.From) > MaxFrom || !bytes.Equal(r.Append(nil), raw)) {
			t.Errorf("it takes the request %+v", r)
		}
		if a, err := ParseAnswer(raw); err == nil && (a.Verdict == 0 || !bytes.Equal(a.Append(nil), raw)) {
			t.Errorf("it takes the answer %+v", a)
		}
	})
}

func reach(key byte, end, contested verify.Slot) Reach {
	return Reach{[4]byte{key}, position.Position{Slot: end}, position.Position{Slot: contested}, false}
}

func TestANotaryNamesAKeyOnlyIfNoOtherRecordOfItsVoterHasComeAsFar(t *testing.T) {
	t.Parallel()
	cluster := verify.ClusterID{1}
	for _, c := range []struct{ one, other, want Reach }{
		{reach(1, 9, 4), Reach{}, reach(1, 9, 4)},
		{reach(1, 9, 4), reach(2, 7, 6), reach(1, 9, 6)},
		{reach(1, 9, 4), reach(0, 9, 4), reach(0, 9, 4)},
		{reach(1, 9, 4), reach(0, 11, 2), reach(0, 11, 4)},
	} {
		state := State{ID{2}, map[RecordID]Record{
			{3}: {Cluster: cluster, Voter: "a", Reach: c.one}, {4}: {Cluster: cluster, Voter: "a", Reach: c.other},
			{5}: {Cluster: cluster, Voter: "b", Reach: reach(3, 20, 20)}, {6}: {Voter: "a", Reach: reach(4, 30, 30)},
		}}
		if got, err := ParseIntroduction(state.Introduce("a", cluster).Append(nil)); err != nil || got.Reach != c.want {
			t.Errorf("%v and %v give %v, %v", c.one, c.other, got.Reach, err)
		}
	}
}

func TestAStartKeepsTheReachAndAVoterThatGivesNoneEndsIt(t *testing.T) {
	t.Parallel()
	own := Binding{ID{2}, RecordID{3}}
	state := State{own.Notary, map[RecordID]Record{own.Record: {Voter: "a", Digest: digest(5, 5), Reach: reach(1, 9, 4)}}}
	for given, want := range map[Reach]Reach{SameReach: reach(1, 9, 4), {}: {}} {
		if _, changed, _ := state.Decide("a", Request{Binding: own, From: []Digest{digest(5, 5)}, To: digest(6, 6), Reach: given}); changed.Reach != want {
			t.Errorf("%v leaves %v", given, changed.Reach)
		}
	}
}

func TestARecordIsUnbrokenFromAProvenWriteUntilItIsSeenToHaveGoneBack(t *testing.T) {
	t.Parallel()
	own, proven := Binding{ID{2}, RecordID{3}}, reach(1, 9, 4)
	proven.Proven = true
	state := State{own.Notary, map[RecordID]Record{own.Record: {Voter: "a", Digest: digest(1, 1)}}}
	for i, step := range []struct {
		from, to Digest
		reach    Reach
		told     bool
	}{
		{digest(1, 1), digest(2, 2), reach(1, 9, 4), false},
		{digest(2, 2), digest(2, 2), SameReach, false},
		{digest(2, 2), digest(3, 3), proven, false},
		{digest(3, 3), digest(4, 4), Reach{}, false}, // The fifth release could not read it.
		{digest(4, 4), digest(5, 5), SameReach, true},
		{digest(4, 4), digest(4, 4), SameReach, false},
		{digest(8, 8), digest(9, 9), proven, false},
		{digest(5, 5), digest(5, 5), SameReach, false},
	} {
		request, _ := ParseRequest(Request{Binding: own, From: []Digest{step.from}, To: step.to, Reach: step.reach}.Append(nil))
		answer, changed, _ := state.Decide("a", request)
		if changed != nil {
			state.Records[own.Record] = *changed
		}
		if got, err := ParseAnswer(answer.Append(nil)); err != nil || got.Unbroken != step.told {
			t.Errorf("step %d: %+v, %v", i, got, err)
		}
	}
}
