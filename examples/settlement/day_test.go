package settlement_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestTheDayEndsWithProvedBalances(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Clients: []string{"north", "south", "west"}})
	bin, out := t.TempDir(), t.TempDir()
	if err := os.Symlink(logtest.Must(os.Executable()), filepath.Join(bin, "tally")); err != nil {
		t.Fatal(err)
	}
	day := exec.CommandContext(c.Context(), "bash", "day.sh", c.Dir, out)
	day.Env = append(os.Environ(), "PATH="+bin+string(os.PathListSeparator)+os.Getenv("PATH"))
	text, err := day.CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, text)
	}
	for _, want := range []string{
		"1871010 EUR.\nProved: its owner is north", "620000 USD.\nProved: its owner is north",
		"1320000 EUR.\nProved: its owner is south", "480000 USD.\nProved: its owner is south",
		"-191010 EUR.\nProved: its owner is west", "400000 USD.\nProved: its owner is west",
	} {
		if !strings.Contains(string(text), "that leaves "+want) {
			t.Errorf("no statement leaves %q:\n%s", want, text)
		}
	}
	// West is in two legs of the cycle, and its statement must show neither them nor any other.
	statement := c.MustRun("statement", "103", "--connection", c.UserDir("west"))
	if !strings.Contains(statement, `"another name's legs",-1200000,-191010`) || strings.Contains(statement, "CYCLE") {
		t.Errorf("west's statement:\n%s", statement)
	}
}
