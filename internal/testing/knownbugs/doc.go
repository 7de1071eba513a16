// Package knownbugs holds only tests that are expected to fail: one for each bug in the README's known issues.
//
// open_test.go lists them. Each is a script in testdata, or a Go test behind the build tag knownbugs. Run them with
//
//	go test -tags knownbugs -v ./internal/testing/knownbugs
//
// A bug's fix replaces its row, and its script or test, with an ordinary test.
package knownbugs
