package statuspage

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/ops/operator"
)

func voter(seat string, startedMS int64, counts ...uint64) operator.Node {
	return operator.Node{Seat: seat, Status: &tallyv1.NodeStatus{Name: seat, StartedMs: startedMS, Voter: &tallyv1.VoterStatus{
		CommitLatency: &tallyv1.Histogram{BoundsMs: []float64{10, 20, 40}, Counts: counts},
	}}}
}

func TestASampleCoversOnlyTheTimeBetweenTwoSurveys(t *testing.T) {
	const now = 1_800_000_000_000
	first := operator.Cluster{VerifiedIndex: 1000, Voters: []operator.Node{voter("a", 1, 0, 0, 0, 500), voter("b", 1, 7, 0, 0, 0), voter("c", 1, 9, 0, 0, 0)}}
	// c has restarted, so its counts cannot be compared.
	second := operator.Cluster{VerifiedIndex: 1400, Voters: []operator.Node{voter("a", 1, 0, 100, 0, 500), voter("b", 1, 7, 50, 50, 0), voter("c", 2, 99, 0, 0, 0)}}
	v := view{}.next(now, first, nil).next(now+2000, second, nil)
	if len(v.Samples) != 1 {
		t.Fatalf("got %+v", v.Samples)
	}
	s := v.Samples[0]
	if s.Rate != 200 || len(s.BySeat) != 2 || s.BySeat["a"] != (latency{15, 19.9}) || s.Latency.P99 != 39.2 || int(s.Latency.P50) != 16 {
		t.Fatalf("got %+v, %+v", s, s.Latency)
	}
	failed := v.next(now+3000, operator.Cluster{}, errors.New("no answer"))
	idle := failed.next(now+4000, second, nil)
	if failed.Error == "" || failed.SurveyedMS != v.SurveyedMS || idle.Error != "" || idle.Samples[1].Rate != 0 || idle.Samples[1].Latency != nil {
		t.Fatalf("got %+v, then %+v", failed, idle)
	}
	for i := range int64(2 * keptSamples) {
		v = v.next(now+3000+1000*i, second, nil)
	}
	if len(v.Samples) != keptSamples {
		t.Fatalf("%d samples are kept", len(v.Samples))
	}
}

func TestManyPagesShareOneSurvey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		surveys := 0
		w := &watcher{survey: func(context.Context) (operator.Cluster, error) { surveys++; return operator.Cluster{}, nil }}
		for range 20 {
			w.look(t.Context())
			time.Sleep(surveyGap / 10)
		}
		if surveys != 2 {
			t.Fatalf("%d surveys", surveys)
		}
	})
}

func TestTheDataNeedsTheToken(t *testing.T) {
	h := handler("secret", func() view { return view{Cluster: operator.Cluster{Leader: "the-leader"}} })
	for header, want := range map[string]int{"": 401, "Bearer ": 401, "Bearer secre": 401, "secret": 401, "Bearer secret": 200} {
		request, response := httptest.NewRequest(http.MethodGet, "/status.json", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", header)
		if h.ServeHTTP(response, request); response.Code != want || strings.Contains(response.Body.String(), "the-leader") != (want == 200) {
			t.Errorf("%q gave %d: %s", header, response.Code, response.Body)
		}
	}
}
