package node_test

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// contentsOf leaves out the nodes' logs, which the test's own harness writes.
func contentsOf(t *testing.T, dirs ...string) map[string][sha256.Size]byte {
	t.Helper()
	files := map[string][sha256.Size]byte{}
	for _, dir := range dirs {
		testkit.Must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || entry.Name() == "node.log" {
				return err
			}
			content, err := os.ReadFile(path)
			files[path] = sha256.Sum256(content)
			return err
		}))
	}
	return files
}

func TestARefusedStartWritesNothing(t *testing.T) {
	t.Parallel()
	c, other := testcluster.Start(t, testcluster.Options{Learners: 1}), testcluster.New(t, testcluster.Options{})
	c.MustRun("submit", "pay Alice")
	a, b, learner, notary := c.Voters[0], c.Voters[1], c.Learners[0], c.Notaries[0]
	for _, n := range []*testcluster.Node{a, b, c.Voters[2], learner, notary} {
		n.Stop()
	}
	foreign := other.Voters[0].DataDir
	for name, start := range map[string]struct {
		node   *testcluster.Node
		role   string
		flags  []string
		reason string
	}{
		"another cluster's folder":    {a, "voter", []string{"--data", foreign}, "cluster"},
		"the same for a learner":      {learner, "learner", []string{"--data", foreign}, "cluster"},
		"another voter's folder":      {a, "voter", []string{"--data", b.DataDir}, "is that of voter b"},
		"a voter's folder, as notary": {notary, "notary", []string{"--data", b.DataDir}, "is that of b"},
		"marks in the data folder":    {a, "voter", []string{"--mark-dir", filepath.Join(a.DataDir, "marks")}, "outside the data folder"},
		"another role":                {a, "learner", nil, "cannot run as"},
		"another role and folder":     {a, "learner", []string{"--data", learner.DataDir}, "is that of learner-1"},
		"an address in use":           {a, "voter", []string{"--data", b.DataDir, "--listen", c.Notaries[1].Address}, "running already"},
	} {
		folders := []string{a.Dir, b.Dir, learner.Dir, notary.Dir, foreign, a.MarkDir, b.MarkDir}
		before := contentsOf(t, folders...)
		c.MustFail(1, append([]string{start.role, "--config", start.node.Dir, "--mark-dir", start.node.MarkDir}, start.flags...), start.reason)
		after := contentsOf(t, folders...)
		if !maps.Equal(before, after) {
			maps.DeleteFunc(after, func(path string, sum [sha256.Size]byte) bool { return before[path] == sum })
			t.Errorf("%s: it has written %v", name, slices.Sorted(maps.Keys(after)))
		}
	}
	c.MustRun("backup", filepath.Join(t.TempDir(), "backup"), "--config", a.Dir)
}
