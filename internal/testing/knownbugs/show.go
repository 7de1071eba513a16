package knownbugs

import "testing"

const shows = "the bug shows: "

// Show fails a test for the sake of its bug. A test that fails in any other way counts as not run.
func Show(t testing.TB, format string, args ...any) {
	t.Helper()
	t.Errorf(shows+format, args...)
}
