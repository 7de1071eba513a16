//go:build knownbugs

package state

import (
	"crypto/aes"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
	"tally/verify"
)

func TestARowsPathDoesNotShowWhichOfItsNeighboursWasWritten(t *testing.T) {
	const own, written = 0, 5
	salts := &salter{Block: logtest.Must(aes.NewCipher(make([]byte, 32)))}
	var path []byte
	(*node)(nil).with([]sprig{{written, make([]byte, 16)}}, verify.SparseHeight, salts).follow(own, &path)
	if lastBranches := path[len(path)-hashSize-1]; lastBranches == 1<<written {
		knownbugs.Show(t, "the path of slot %d shows that slot %d was written", own, written)
	}
}
