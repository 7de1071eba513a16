//go:build knownbugs

package successor_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorOfAnOldDiskBooksNoIDThatWasCalledExpired(t *testing.T) {
	d := newDrill(t, testcluster.Options{NoNotaries: true, Horizon: 5 * time.Second})
	lone, payment, reader, _ := d.forgetALoneVote()
	old := filepath.Join(t.TempDir(), "data")
	testkit.Must(t, exec.CommandContext(t.Context(), "cp", "-a", lone.DataDir, old).Run())
	lone.Start()
	d.Await(func() error {
		if _, err := reader.Lookup(d.Context(), payment.ID, client.Freshness{}); !errors.Is(err, client.ErrExpired) {
			return errors.Join(errors.New("the id has not expired"), err)
		}
		return nil
	})
	lone.Kill()
	lone.Wipe()
	testkit.Must(t, exec.CommandContext(t.Context(), "cp", "-a", old, lone.DataDir).Run())
	d.fence(lone)
	if inherits(d.mustFound(d.found(d.planVoters("d", "e")...), "--dry-run"), payment) {
		knownbugs.Show(t, "the successor books the id %v, which never would be", payment.ID)
	}
}
