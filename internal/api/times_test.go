package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func TestATimeIsFoundWithinTheVerifiedIndex(t *testing.T) {
	t.Parallel()
	post := ledgerPoster(t, testcluster.Start(t, testcluster.Options{}))
	var found struct {
		Index    uint64 `json:",string"`
		Verified struct {
			Index uint64 `json:",string"`
		}
	}
	for found.Index == 0 && t.Context().Err() == nil { // It refuses if the time takes too long to come.
		answer := post("FindTime", fmt.Sprintf(`{"timeMs": %d}`, time.Now().Add(time.Second).UnixMilli()))
		if testkit.Must(t, json.Unmarshal([]byte(answer), &found)); found.Index == 0 && !strings.Contains(answer, "unavailable") && !strings.Contains(answer, "deadline") {
			t.Fatal(answer)
		}
	}
	if found.Index >= found.Verified.Index {
		t.Errorf("it names entry %d, and has verified %d", found.Index, found.Verified.Index)
	}
}

func TestASingleCallsEntryIsItsStoredOutcome(t *testing.T) {
	t.Parallel()
	post := ledgerPoster(t, testcluster.Start(t, testcluster.Options{}))
	if answer := post("Open", `{ID, "account": 1}`); !strings.Contains(answer, `"stamp"`) {
		t.Errorf("the result was taken for the whole outcome: %s", answer)
	}
}

func TestAProofThatIsWaitedForIsFromAfterTheSwitch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Unswitched: true})
	post := ledgerPoster(t, c)
	post("Open", `{ID, "account": 1}`)
	c.Await(func() error {
		if c.Voters[0].Status().GetState().GetStateHashIndex() == 0 {
			return errors.New("no state hash yet")
		}
		return nil
	})
	var finishing sync.WaitGroup
	defer finishing.Wait()
	ctx := c.Context()
	finishing.Go(func() {
		for c.Run("upgrade", "finish").Code != 0 && wait.Sleep(ctx, 100*time.Millisecond) {
		}
	})
	// Commands keep the checkpoints a second apart, so that the newest is from before the switch.
	for ; c.Voters[0].Status().GetState().GetRules() == verify.FirstRules; testkit.Must(t, ctx.Err()) {
		post("Open", `{ID, "account": 1}`)
	}
	answer := post("GetBalance", `{"account": 1, "prove": true, "provedIndex": 1}`)
	if !strings.Contains(answer, `"table"`) && !strings.Contains(answer, `"code"`) {
		t.Errorf("it proves no row: %s", answer)
	}
}
