//go:build knownbugs

package operator_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestTwoVotersThatGoBackWithTheirMemoryAndReplacedNotariesSaveNothingAlone(t *testing.T) {
	c := startNotarized(t, testcluster.Options{})
	old, two := c.Notaries[:2], c.Voters[:2]
	each(old, (*testcluster.Node).Kill)
	each(two, (*testcluster.Node).Stop)
	goBack, unaware := []func(){two[0].CopyWithMemory(), two[1].CopyWithMemory()}, c.ClientConfig("admin", two...)
	each(two, start)
	c.MustRun(resume("--no-witnesses", "--notary", "a="+spareNotary(c, "a-notary-2").Address, "--notary", "b="+spareNotary(c, "b-notary-2").Address)...)
	c.MustRun("status", "--wait")
	first := mustSave(t, c, "pay Alice")
	each(slices.Concat(c.Voters, c.Notaries[2:3]), (*testcluster.Node).Kill)
	for _, back := range goBack {
		back()
	}
	each(slices.Concat(old, two), start)
	user, err := client.New(unaware)
	if err != nil {
		t.Fatal(err)
	}
	defer user.Close()
	ctx, cancel := context.WithTimeout(c.Context(), 20*time.Second)
	defer cancel()
	if second, err := user.Submit(ctx, client.Command{ID: client.NewID(), Opaque: true}); err == nil {
		knownbugs.Show(t, "after a receipt for entry %d, they give one for entry %d", first.Index, second.Index)
	}
}
