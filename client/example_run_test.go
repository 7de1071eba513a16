package client_test

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// The example needs a cluster and a user's folder, so it runs in a process of its own, started there.
func TestTheExampleRuns(t *testing.T) {
	const inside = "TALLY_TEST_EXAMPLE"
	if os.Getenv(inside) != "" {
		Example()
		return
	}
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	admin := c.Client("admin")
	for _, open := range []ledger.Open{{Issuing: true}, {Account: 100, Count: 2, Amount: 1000}} {
		logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(open, "")))
	}
	example := exec.CommandContext(c.Context(), logtest.Must(os.Executable()), "-test.run=^"+t.Name()+"$")
	example.Dir, example.Env = c.UserDir("admin"), append(os.Environ(), inside+"=1")
	output, err := example.CombinedOutput()
	if !regexp.MustCompile(`^entry \d+ ok <nil>\n750 at verified index \d+ <nil>\n`).Match(output) {
		t.Fatalf("the example printed:\n%s", output)
	}
	testkit.Must(t, err)
}
