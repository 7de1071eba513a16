package admission

import (
	"slices"
	"testing"
	"testing/synctest"

	"tally/verify"
)

func TestAStreamDoesNotWaitWithAnothersDelayedCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l lane
		q := New(l.submit, func(bool) bool { return false }, nil)
		q.Delayed = func(entries []verify.Entry) bool {
			return slices.ContainsFunc(entries, func(e verify.Entry) bool { return string(e.Command) == "delayed" })
		}
		ann, bob := open(t, q, "ann"), open(t, q, "bob")
		var b Batch
		b.Add(ann.Stream, 0, verify.Entry{Command: []byte("delayed")}, 1)
		b.Add(bob.Stream, 0, verify.Entry{Command: []byte("plain")}, 1)
		b.Add(ann.Stream, 1, verify.Entry{Command: []byte("behind")}, 1)
		q.Pass(&b)
		if l.pending[0](); ann.count(nil) != 0 || bob.count(nil) != 1 || !slices.Equal(l.ever, []string{"plain", "delayed", "behind"}) {
			t.Fatalf("the first call has answered %d of ann's and %d of bob's, and the voter has %q", ann.count(nil), bob.count(nil), l.ever)
		}
		if l.pending[1](); ann.count(nil) != 2 || q.inLane != 0 {
			t.Errorf("the second has answered %d of ann's, and left %d in the lane", ann.count(nil), q.inLane)
		}
	})
}
