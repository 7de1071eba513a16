package voter

import (
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"

	"tally/internal/notary"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestErasingTheKeysNeedsNoRoomAndIsForGood(t *testing.T) {
	fsys := disktest.Wrap(disk.OS{})
	keys := newKeyring(fsys, t.TempDir())
	logtest.Must(keys.add(notary.Binding{}))
	seed := keys.all()[0].private.Seed()
	fsys.Set(func(_, name string) error {
		if strings.HasSuffix(name, ".tmp") {
			return syscall.ENOSPC
		}
		return nil
	})
	testkit.Must(t, keys.erase())
	_, _ = keys.add(notary.Binding{})
	if stored, _ := os.ReadFile(keys.path); bytes.Contains(stored, seed) || len(keys.all()) > 0 {
		t.Error("a key is left")
	}
}

// A voter may step back to the third release until it has a notary.
func TestTheKeyFileChangesItsVersionOnlyForANotary(t *testing.T) {
	t.Parallel()
	fsys, binding := disk.NewMem(), notary.Binding{Notary: notary.ID{1}, Record: notary.RecordID{2}}
	keys := newKeyring(fsys, "/data")
	first := logtest.Must(keys.add(notary.Binding{}))
	if raw := logtest.Must(disk.ReadFile(fsys, keys.path)); raw[0] != 1 || len(raw) != 1+4+32+32 {
		t.Errorf("with no notary it is %x", raw)
	}
	logtest.Must(keys.add(binding))
	logtest.Must(keys.add(binding)) // as in a move
	keys = logtest.Must(openKeyring(fsys.Crash(nil), "/data"))
	if unbound := keys.ring().Unbound(binding); len(keys.public()) != 3 || len(unbound) != 1 || unbound[0] != first {
		t.Errorf("after a power cut the keys are %v, of which %v are not bound", keys.public(), unbound)
	}
	if BindFirstKey(fsys, "/data", binding) == nil {
		t.Error("a voter that has run was given a first start")
	}
}
