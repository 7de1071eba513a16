package record

import "testing"

func TestOnlyACallThatOverlapsTheEarlierReleaseMayHaveMetIt(t *testing.T) {
	r := Record{Installs: []Install{{"l", 0, true}, {"l", 10, false}, {"other", 12, true}, {"l", 20, true}, {"l", 30, false}}}
	for span, want := range map[[2]int64]bool{{1, 2}: true, {9, 11}: true, {11, 19}: false, {19, 21}: true, {15, 35}: true, {31, 32}: false} {
		if r.MetEarlier(&Call{Node: Target{Name: "l"}, Start: span[0], End: span[1]}) != want {
			t.Errorf("a call over %v: want %v", span, want)
		}
	}
}
