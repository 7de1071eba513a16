// Package node_test runs the Node.js example.
package node_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

func node(t *testing.T, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), testprogram.Find(t, "node"), args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return string(output)
}

func TestItAgreesWithThePublishedVectors(t *testing.T) {
	node(t, "--test", "vectors.test.mjs", "proofs.test.mjs", "lost.test.mjs")
}

func TestItSavesACommandInARealCluster(t *testing.T) {
	testprogram.Find(t, "node")
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}})
	c.Voters[0].Kill() // the one that it asks first
	output := node(t, "submit.mjs", c.UserDir("alice"), "grüß dich")

	var id string
	var index uint64
	if _, err := fmt.Sscanf(output, "%s is saved at index %d", &id, &index); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	found, err := c.Client("admin").Entry(c.Context(), index, client.Freshness{MinIndex: index + 1})
	if e := found.Entry; err != nil || e.ID.String() != id || e.Submitter != "alice" || string(e.Command) != "grüß dich" {
		t.Fatalf("index %d holds %+v: %v", index, e, err)
	}
}

func TestItChecksABalanceAndAnAbsence(t *testing.T) {
	testprogram.Find(t, "node")
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2", "--amount", "70", "--from", "1")
	for account, want := range map[string]string{"1": "holds -70,", "2": "holds 70,", "3": "is not open,"} {
		if output := node(t, "balance.mjs", c.UserDir("admin"), account, c.Learners[0].Address); !strings.Contains(output, want) {
			t.Errorf("got %q, want %q", output, want)
		}
	}
}
