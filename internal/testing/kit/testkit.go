// Package testkit is what tests share. The folders below it start real clusters, find outside programs, and hold
// the tests that belong to no one package. No program imports any of them.
package testkit

import (
	"errors"
	"strings"
	"testing"
)

// Slow skips a test that takes over about 20 s, unless the build tag "slow" is set, as it is in .ci/run.
func Slow(t testing.TB) {
	t.Helper()
	if !runSlow {
		t.Skip("it is slow; run it with -tags slow")
	}
}

// Must ends the test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WantError ends the test unless err is, or wraps, want.
func WantError(t testing.TB, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

// WantMessage fails the test unless err says all of these texts.
func WantMessage(t testing.TB, err error, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("got error %v, want one that says %q", err, text)
		}
	}
}
