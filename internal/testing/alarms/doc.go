// Package alarms holds tests that provoke a documented alarm on a running cluster and see it clear, and
// the test that every documented alarm has such a test somewhere.
package alarms
