package api_test

import (
	"slices"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// The bound is a least time, so a slow machine cannot fail it.
func TestFloodsOfInvalidCommandsShareOneSmallRate(t *testing.T) {
	t.Parallel()
	const streams, requests, each, perSecond = 2, 30, 10_000, 100_000
	c := testcluster.Start(t, testcluster.Options{})
	began, junk := time.Now(), slices.Repeat(frameOf(make([]*tallyv1.Command, each)...), requests)
	var floods []*rawStream
	for range streams {
		s := dialRaw(t, c)
		floods = append(floods, s)
		go func() { _, _ = s.Conn.Write(junk) }()
	}
	for _, s := range floods {
		if slices.Contains(s.outcomes(requests*each), nil) {
			t.Error("a command was never answered")
		}
	}
	if took := time.Since(began); took < streams*requests*each/2*time.Second/perSecond {
		t.Errorf("the one goroutine that reads all streams gave these all that they asked for, in %v", took)
	}
}

// The bound is a least time, so a slow machine cannot fail it.
func TestNewConnectionsShareTheSmallRateOfInvalidCommands(t *testing.T) {
	t.Parallel()
	const connections, each, perSecond = 40, 10_000, 100_000
	c := testcluster.Start(t, testcluster.Options{})
	var streams []*rawStream
	for range connections {
		streams = append(streams, dialRaw(t, c))
	}
	began, junk := time.Now(), frameOf(make([]*tallyv1.Command, each)...)
	for _, s := range streams {
		logtest.Must(s.Conn.Write(junk))
	}
	for _, s := range streams {
		s.outcomes(each)
	}
	if took := time.Since(began); took < connections*each/2*time.Second/perSecond {
		t.Errorf("the one goroutine that reads all streams gave these all that they asked for, in %v", took)
	}
}

// The bound is a least time, so a slow machine cannot fail it.
func TestEmptyRequestsShareTheSmallRateOfInvalidCommands(t *testing.T) {
	t.Parallel()
	const requests, perSecond = 400_000, 100_000
	s := dialRaw(t, testcluster.Start(t, testcluster.Options{}))
	began, junk := time.Now(), append(slices.Repeat(frameOf(), requests), frameOf(new(tallyv1.Command))...)
	go func() { _, _ = s.Conn.Write(junk) }()
	s.outcomes(1)
	if took := time.Since(began); took < requests/2*time.Second/perSecond {
		t.Errorf("the one goroutine that reads all streams read these in %v", took)
	}
}
