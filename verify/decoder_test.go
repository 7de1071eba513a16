package verify_test

import (
	"reflect"
	"strconv"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestADecoderKeepsNothingOfTheEntryBefore(t *testing.T) {
	t.Parallel()
	entries := make([]verify.Entry, 40_000) // with more submitters than it remembers
	for i := range entries {
		entries[i] = verify.Entry{ID: verify.ID{byte(i)}, Kind: verify.KindCommand, Submitter: "bank-" + strconv.Itoa(i/2), Command: make([]byte, i%5), Attachment: make([]byte, i%3)}
		if i%4 == 0 {
			entries[i] = entries[i].Thin()
		}
	}
	run := logtest.Must(verify.NewRun(entries...)).Slice(3, len(entries))
	var d verify.Decoder
	var e verify.Entry
	for i := range run.Len() {
		if leaf := d.Decode(&e, &run, i); !reflect.DeepEqual(e, run.Entry(i)) || *leaf != e.Leaf() {
			t.Fatalf("entry %d decodes as %+v", i, e)
		}
	}
}
