package archive_test

import (
	"bytes"
	"testing"

	"tally/internal/base/wire"
	"tally/internal/storage/archive"
	"tally/verify"
)

func TestAResultOfTheFirstReleaseIsNeverTakenForAnOutcome(t *testing.T) {
	stamped := verify.Outcome{Result: []byte("ok"), Stamped: true, Time: 7, Seed: verify.Salt{1}}.Append(nil)
	for _, result := range [][]byte{nil, []byte("ok"), stamped, stamped[:5], verify.BareOutcome(stamped)} {
		var released wire.Writer
		released.Bytes(result)
		outcome := archive.ReadOutcome(wire.NewReader(released))
		if got := verify.ParseOutcome(outcome); got.Stamped || !bytes.Equal(got.Result, result) || verify.OutcomeLeaf(outcome) != verify.LeafHash(result) {
			t.Errorf("the result %x reads as %+v", result, got)
		}
		if written := archive.AppendOutcome(nil, verify.Outcome{Result: result}.Append(nil)); !bytes.Equal(written, released) {
			t.Errorf("the result %x is written as %x, which the second release would misread", result, written)
		}
	}
	if got := archive.ReadOutcome(wire.NewReader(archive.AppendOutcome(nil, stamped))); !bytes.Equal(got, stamped) {
		t.Errorf("the outcome %x reads as %x", stamped, got)
	}
}
