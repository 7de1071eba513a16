package archivist

import (
	"encoding/binary"
	"testing"
	"time"

	"tally/internal/state"
	"tally/verify"
)

func TestOneVotersOldWordSparesNoComparison(t *testing.T) {
	var rows []verify.Fact
	r := record{place: "here", findings: map[string]finding{"a": {place: "here"}, "b": {place: "here"}, "c": {place: "here"}}}
	for i, seat := range []string{"a", "b", "c"} {
		rows = append(rows, verify.Fact{Type: verify.FactArchive, Key: startKeyPrefix + seat, Index: 1, Value: binary.BigEndian.AppendUint64(nil, uint64(i))})
		r.facts = state.NewFacts(rows)
		if index, known := r.start(); known != (i > 0) || known && index != 1 {
			t.Fatalf("with the word of %d voters: %d, %v", i+1, index, known)
		}
	}
}

func TestOnlyARecentStartSparesAComparison(t *testing.T) {
	var s starts
	now := time.Now()
	if s.note(1, now.Add(-time.Hour)); s.watched(now) != nil {
		t.Fatal("a learner that catches up goes by what was said an hour ago")
	}
	s.note(2, now.Add(-time.Minute))
	s.note(3, now)
	if early, late := *s.watched(now), *s.watched(now.Add(watchedFor)); early != 2 || late != 3 {
		t.Fatalf("%d, and later %d", early, late)
	}
}

func TestNoWordSparesAComparisonWhileVotersCanGoBackARelease(t *testing.T) {
	r := record{place: "here", findings: map[string]finding{"a": {place: "here"}, "b": {place: "here"}}}
	for _, rules := range []uint64{2, verify.ThirdRules} {
		rows := []verify.Fact{{Type: verify.FactRules, Key: verify.RulesKey, Index: 1, Value: verify.Number(rules)}}
		for _, seat := range []string{"a", "b"} {
			rows = append(rows, verify.Fact{Type: verify.FactArchive, Key: startKeyPrefix + seat, Index: 1, Value: make([]byte, 8)})
		}
		r.facts = state.NewFacts(rows)
		if _, known := r.watchedStart(); known != (rules == verify.ThirdRules) {
			t.Errorf("under rules %d the voters' word counts: %v", rules, known)
		}
	}
}
