package operator_test

import (
	"strings"
	"testing"

	"tally/client"
	"tally/internal/api/deeds"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestTheLogSaysWhoAskedForASwap(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	newcomer := candidate(c, "b2")
	c.Node("b").Kill()
	c.MustRun("replace", "b", "--with", newcomer.Address)
	admin := c.Client("admin")
	end, asked := logtest.Must(admin.Barrier(t.Context())).MinIndex, false
	for batch, err := range admin.Tail(t.Context(), client.TailQuery{Until: &end}) {
		testkit.Must(t, err)
		for i := range batch.Entries.Len() {
			if deed := deeds.Of(batch.Entries.Entry(i), nil); strings.Contains(deed.Summary, "swap") {
				if asked = true; deed != (deeds.Deed{Asker: "admin", Summary: "request to swap the seat b from b to b2 at " + newcomer.Address}) {
					t.Errorf("the log says %+v", deed)
				}
			}
		}
	}
	if !asked {
		t.Error("no entry says who asked")
	}
}
