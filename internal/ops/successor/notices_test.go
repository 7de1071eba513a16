package successor_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestJSONSaysWhatASuccessorMayLack(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a := d.Voters[0]
	d.Fill(20, 1000)
	d.submit(pay(1), d.Voters...)
	a.Stop()
	testkit.Must(t, os.Truncate(logtest.Must(filepath.Glob(filepath.Join(a.DataDir, "log", "*")))[0], 12_000))
	file := filepath.Join(t.TempDir(), "a.json")
	if out := d.MustRun("successor", "fence", file, "--config", a.Dir, "--mark-dir", a.MarkDir, "--json"); !strings.Contains(out, "log was damaged") {
		t.Errorf("fence says %s", out)
	}
	d.files = []string{file}
	d.Voters[1].Stop()
	d.fence(d.Voters[1])
	args := append(d.found(d.planVoters("d")...), "--dry-run", "--json")
	if out := d.MustRun(args...); !strings.Contains(out, "may_miss_archive") || !strings.Contains(out, "log was damaged") {
		t.Errorf("found says %s", out)
	}
	if out := d.MustRun(append(args, "--without-archive")...); strings.Contains(out, "may_miss_archive") {
		t.Errorf("with the operator's word, found says %s", out)
	}
}
