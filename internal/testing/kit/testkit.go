// Package testkit is what tests share. The folders below it start real clusters, find outside programs, and hold
// the tests that belong to no one package. No program imports any of them.
package testkit

import "testing"

// Must ends the test if err is not nil.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
