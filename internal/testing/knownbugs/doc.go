// Package knownbugs runs the tests that are expected to fail: those of the bugs in docs/known-issues.md.
//
// open_test.go lists them. Each is a script in testdata, or a Go test in its own package's knownbugs_test.go. Run them with
//
//	go test -tags knownbugs,slow -v ./internal/testing/knownbugs
//
// A bug's fix replaces its row, and its script or test, with an ordinary test.
package knownbugs
