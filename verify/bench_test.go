package verify_test

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// BenchmarkParseRun is most of what a learner pays to verify a thousand entries of 1 KB.
func BenchmarkParseRun(b *testing.B) {
	var raw []byte
	for i := range 1000 {
		e := logtest.Entry(i)
		e.Attachment = make([]byte, 950)
		raw = e.Append(raw)
	}
	b.SetBytes(int64(len(raw)))
	for b.Loop() {
		logtest.Must(verify.ParseRun(raw))
	}
}
