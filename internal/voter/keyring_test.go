package voter

import (
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestErasingTheKeysNeedsNoRoomAndIsForGood(t *testing.T) {
	fsys := disktest.Wrap(disk.OS{})
	keys := newKeyring(fsys, t.TempDir())
	logtest.Must(keys.add(nil))
	seed := keys.all()[0].private.Seed()
	fsys.Set(func(_, name string) error {
		if strings.HasSuffix(name, ".tmp") {
			return syscall.ENOSPC
		}
		return nil
	})
	testkit.Must(t, keys.erase())
	_, _ = keys.add(nil)
	if stored, _ := os.ReadFile(keys.path); bytes.Contains(stored, seed) || len(keys.all()) > 0 {
		t.Error("a key is left")
	}
}
