package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryRuleHasABugThatStillFitsTheSource(t *testing.T) {
	for n := 1; n <= 17; n++ {
		if rule := fmt.Sprint("R", n); !slices.ContainsFunc(allBugs(), func(b trial) bool { return b.rule == rule }) {
			t.Errorf("no planted bug breaks %s", rule)
		}
	}
	for _, b := range allBugs() {
		if _, err := b.overlay("../..", t.TempDir()); err != nil {
			t.Errorf("%s, %s: %v", b.rule, b.what, err)
		}
	}
}
