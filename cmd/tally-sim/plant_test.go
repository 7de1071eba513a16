package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestEveryRuleHasABugThatStillFitsTheSource(t *testing.T) {
	for n := 1; n <= 12; n++ {
		if rule := fmt.Sprint("R", n); !slices.ContainsFunc(bugs, func(b bug) bool { return b.rule == rule }) {
			t.Errorf("no planted bug breaks %s", rule)
		}
	}
	for _, b := range bugs {
		if _, err := b.overlay("../..", t.TempDir()); err != nil {
			t.Errorf("%s, %s: %v", b.rule, b.what, err)
		}
	}
}
