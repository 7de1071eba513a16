package archive_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func headIn(dir string, n uint64) string {
	return logtest.Must(filepath.Glob(fmt.Sprintf("%s/*/packs/*/%020d.head", dir, n*pack)))[0]
}

// inspect audits the sample's packs from one on.
func inspect(t *testing.T, dir string, from uint64) (err error) {
	a := logtest.Must(archive.Open(dir, sample().Genesis))
	for n := from; n < 5; n++ {
		err = errors.Join(err, a.Inspect(t.Context(), anchorAt(sample(), 5*pack), n, func([]archive.Record) error { return nil }))
	}
	return err
}

// savedAgain is an archive that has lost its first three packs, of which a node has then saved the third again.
func savedAgain(t *testing.T) (a *archive.Archive, dir string, putBack func()) {
	dir = t.TempDir()
	a = logtest.Must(archive.Open(dir, sample().Genesis))
	save(t, a, sample(), 0, 5*pack)
	putBack = lose(t, a, dir, 0, 2)
	lose(t, a, dir, 2, 3)
	save(t, a, sample(), 2*pack, 3*pack)
	return a, dir, putBack
}

func TestLaterHeadsStayAndAreSoundWhenPartOfAGivenUpRangeIsSavedAgain(t *testing.T) {
	a, dir, putBack := savedAgain(t)
	if err := inspect(t, dir, 2); err != nil {
		t.Error(err)
	}
	before := logtest.Must(os.ReadFile(headIn(dir, 4)))
	if save(t, a, sample(), 3*pack, 5*pack); !bytes.Equal(before, logtest.Must(os.ReadFile(headIn(dir, 4)))) {
		t.Error("a sound head was written again")
	}
	putBack()
	testkit.Must(t, inspect(t, dir, 0))
}

func TestAHeadMayNotHideIDsBehindOneThatWasSavedAgain(t *testing.T) {
	_, dir, putBack := savedAgain(t)
	putBack()
	const start, node = len("tally pack\n") + 1 + 8, 2*sha256.Size + 16
	head := logtest.Must(os.ReadFile(headIn(dir, 3)))
	for _, place := range []int{0, 3} { // The first two packs, in its own summary and in that of the pack before.
		binary.BigEndian.PutUint64(head[start+(place+1)*node-8:], 0)
	}
	sum := sha256.Sum256(head[:start+5*node])
	copy(head[start+5*node:], sum[:])
	testkit.Must(t, os.WriteFile(headIn(dir, 3), head, 0o600))
	if err := inspect(t, dir, 3); err == nil || !strings.Contains(err.Error(), "12288.head") || !strings.Contains(err.Error(), "not the head of its records") {
		t.Fatal(err)
	}
}

// unlisted is a bucket that cannot list what was given up.
type unlisted struct{ bucket.Bucket }

func (u unlisted) List(ctx context.Context, dir string) ([]string, error) {
	if strings.HasSuffix(dir, "given-up") {
		return nil, errDown
	}
	return u.Bucket.List(ctx, dir)
}

func TestAFailedListingHasNoHeadWrittenAgain(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 2*pack)
	putBack := lose(t, a, dir, 0, 2)
	save(t, a, source, 2*pack, 5*pack)
	putBack()
	a = logtest.Must(archive.New(unlisted{logtest.Must(bucket.OpenVia(dir, nil))}, source.Genesis))
	testkit.Must(t, errors.Join(a.Compare(t.Context(), source, 0, 3*pack), inspect(t, dir, 0)))
}

func TestAGivenUpRangeIsReadOnceAnotherNodeHasSavedItAgain(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 4*pack)
	putBack := lose(t, a, dir, 0, 4)
	testkit.Must(t, os.RemoveAll(filepath.Join(a.Folder(), "roots")))
	save(t, a, source, 4*pack, 5*pack)
	reader, anchor := logtest.Must(archive.Open(dir, source.Genesis)), anchorAt(source, 5*pack)
	if _, err := reader.Hash(t.Context(), anchor, archive.EntryTree, bits.TrailingZeros(pack), 3); err == nil {
		t.Fatal("the hash of a lost pack is known")
	}
	putBack()
	for n := range uint64(4) {
		if _, err := reader.Records(t.Context(), anchor, n*pack, 1); err != nil {
			t.Errorf("pack %d: %v", n, err)
		}
	}
}
