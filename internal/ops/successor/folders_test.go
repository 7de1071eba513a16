package successor_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/voter"
	"tally/verify"
)

func TestNoCommandWorksOnAFolderThatIsNotItsNodes(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{Learners: 1})
	a, b, learner, backup := d.Voters[0], d.Voters[1], d.Learners[0], filepath.Join(t.TempDir(), "backup")
	d.submit(pay(1), a, b, learner)
	for _, n := range []*testcluster.Node{a, b, learner} {
		n.Stop()
	}
	keysOf := func(n *testcluster.Node) []verify.PublicKey {
		return logtest.Must(voter.PublicKeys(disk.OS{}, n.DataDir))
	}
	keys := slices.Concat(keysOf(a), keysOf(b))
	d.MustRun("backup", backup, "--config", a.Dir)
	fence, restore := []string{"successor", "fence", filepath.Join(t.TempDir(), "a.json")}, []string{"restore", backup, "--overwrite", "--risk-data-loss"}
	readers := [][]string{fence, {"successor", "join", filepath.Join(d.Dir, "genesis.json")}, {"backup", backup + "2"}, {"release"}, {"state", "adopt", "--from", d.Voters[2].Address}}
	refused := func(commands [][]string, data, why string) {
		t.Helper()
		for _, command := range commands {
			d.MustFail(1, slices.Concat(command, []string{"--config", a.Dir, "--data", data}), why)
		}
	}
	mistyped := filepath.Join(t.TempDir(), "mistyped")
	refused(readers, mistyped, "holds no log")
	if _, err := os.Stat(mistyped); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a refused command has made the folder: %v", err)
	}
	refused(append(readers, restore), learner.DataDir, "is that of "+learner.Name)
	refused(append(readers, restore), b.DataDir, "is that of "+b.Name)
	testkit.Must(t, os.Remove(filepath.Join(b.DataDir, "node"))) // as an earlier release leaves it
	refused(append(readers, restore), b.DataDir, "is that of voter "+b.Name)
	d.Notaries[0].Stop()
	d.MustFail(1, append(fence, "--config", d.Notaries[0].Dir), "is a notary")

	copied := filepath.Join(t.TempDir(), "copy")
	d.MustRun("restore", backup, "--config", a.Dir, "--data", copied)
	refused([][]string{fence}, copied, "this voter's is still in")
	if !slices.Equal(keys, slices.Concat(keysOf(a), keysOf(b))) {
		t.Error("a refused command has changed a voter's keys")
	}
	a.Wipe()
	if out := d.MustRun(append(fence, "--config", a.Dir, "--data", copied)...); strings.Contains(out, "are erased") || !strings.Contains(out, "none was erased") {
		t.Errorf("of a folder with no keys, fence says %q", out)
	}
}
