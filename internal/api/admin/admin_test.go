package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAStartingNodeIsAliveAndServesNothing(t *testing.T) {
	mux := Starting(func() string { return "" }).Alone()
	post := func(method, service string) *http.Request {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/grpc.health.v1.Health/"+method, strings.NewReader(`{"service": "`+service+`"}`))
		request.Header.Set("Content-Type", "application/json")
		return request
	}
	for service, want := range map[string]string{"liveness": `"SERVING"`, "": `"NOT_SERVING"`, "tally.v1.LogService": `"NOT_SERVING"`} {
		answer := httptest.NewRecorder()
		if mux.ServeHTTP(answer, post("Check", service)); !strings.Contains(answer.Body.String(), want) {
			t.Errorf("the check of %q gives %s", service, answer.Body)
		}
	}
	if _, pattern := mux.Handler(post("Watch", "")); pattern != "" {
		t.Errorf("%s takes a watch, which would never see the node become ready", pattern)
	}
}
