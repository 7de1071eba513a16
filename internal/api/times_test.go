package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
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
	c.MustRun("upgrade", "finish")
	answer := post("GetBalance", `{"account": 1, "prove": true, "provedIndex": 1, "freshness": {"barrier": true}}`)
	if !strings.Contains(answer, `"rows"`) && !strings.Contains(answer, `"code"`) {
		t.Errorf("it proves no row: %s", answer)
	}
}
