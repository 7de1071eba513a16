package cli_test

import (
	"testing"

	"tally/internal/base/widejson"
	"tally/internal/credentials/pki"
	"tally/internal/ops/loadtest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestBenchCountsOnlyWhatTheLogHolds(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	var saved uint64
	for _, rate := range []string{"200", "0"} {
		var result loadtest.Result
		output := c.MustRun("bench", "--rate", rate, "--in-flight", "8", "--clients", "2", "--duration", "500ms", "--json")
		testkit.Must(t, widejson.Unmarshal([]byte(output), &result))
		if result.Saved == 0 || result.Failed != 0 || result.P50 <= 0 || result.P99 < result.P50 || rate == "200" && result.Saved > 101 {
			t.Errorf("at rate %s: %s", rate, output)
		}
		saved += uint64(result.Saved)
	}
	if size := max(c.Voters[0].Status().GetVerifiedIndex(), c.Voters[1].Status().GetVerifiedIndex(), c.Voters[2].Status().GetVerifiedIndex()); size < saved {
		t.Errorf("bench reported %d commands, and the log holds %d entries", saved, size)
	}
	c.AddUser("auditor", pki.Reader)
	c.MustFail(1, []string{"bench", "--connection", c.UserDir("auditor")}, "role client")
	c.MustFail(2, []string{"bench", "--size", "0"}, "--size")
}
