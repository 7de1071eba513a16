// Package conformance holds the tests that the client of every language must pass. README.md says how to run them, and how a language joins.
package conformance
