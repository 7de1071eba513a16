package voter_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/voter"
	"tally/verify"
)

func TestAFullIDWindowStopsOnlyNewCommands(t *testing.T) {
	const ids, horizon = 20, 5 * time.Second
	t.Setenv(voter.WindowVariable, fmt.Sprint(ids))
	c := testcluster.Start(t, testcluster.Options{Horizon: horizon})
	user, a := c.Client("admin"), c.Voters[0]
	// Ids from the near future stay in the window for longer, which leaves a busy machine time for the checks.
	var last client.Command
	var receipt client.Receipt
	for i := range ids {
		last = client.Command{ID: verify.NewID(time.Now().Add(horizon*3/4).UnixMilli(), [10]byte{9: byte(i)}), Opaque: true}
		receipt = logtest.Must(user.Submit(c.Context(), last))
	}
	c.AwaitAlarm(a.Name, "id_window_full")

	brief, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	refused := client.Command{ID: client.NewID(), Opaque: true}
	if _, err := user.Submit(brief, refused); err == nil || !strings.Contains(err.Error(), "remember as many ids") {
		t.Errorf("a new command ends with %v", err)
	}
	if again, err := user.Submit(c.Context(), last); err != nil || again.Index != receipt.Index {
		t.Errorf("a resend gives index %d, %v; want %d", again.Index, err, receipt.Index)
	}
	if _, err := user.Lookup(c.Context(), refused.ID, client.Freshness{Barrier: true}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a barrier read of the refused command gives %v", err)
	}
	if state := a.Status().GetVoter().GetState(); state != tallyv1.VoterState_VOTER_STATE_VOTING {
		t.Errorf("the voter's state is %v", state)
	}
	if status := c.Run("status"); strings.Contains(fmt.Sprint(status), "no_quorum") {
		t.Errorf("a healthy quorum is reported lost: %v", status)
	}

	a.AwaitCleared("id_window_full")
	logtest.Must(user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
}
