//go:build knownbugs

package state

import (
	"crypto/aes"
	"testing"

	"tally/internal/base/manysha"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestARowsPathDoesNotShowWhichOfItsNeighboursWasWritten(t *testing.T) {
	const own, written = 0, 5
	empty := sparseTree{width: 16, salts: logtest.Must(aes.NewCipher(make([]byte, 32)))}
	g, sums := grafter{rows: [][]byte{make([]byte, 16)}}, manysha.Get()
	defer sums.Done()
	tree, _ := g.with(sums, new(arena), empty, []sprig{{written, 0}})
	var path []byte
	tree.follow(own, &path)
	if lastBranches := path[len(path)-hashSize-1]; lastBranches == 1<<written {
		knownbugs.Show(t, "the path of slot %d shows that slot %d was written", own, written)
	}
}
