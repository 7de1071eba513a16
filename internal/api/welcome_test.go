package api

import (
	"testing"
	"time"
)

func TestOnlyAVoterThatOthersHaveStoodInForWelcomesByDegrees(t *testing.T) {
	now := time.Now()
	for away, want := range map[absence]bool{
		{now.Add(-time.Minute), 0}: true, {now.Add(-time.Minute), busyAbsence}: false, {now.Add(-longAbsence / 2), 0}: false,
	} {
		if got := away.end(now, busyAbsence+1) != nil; got != want {
			t.Errorf("%+v: got %v", away, got)
		}
	}
}

func TestEveryStreamOfACrowdIsSoonWelcome(t *testing.T) {
	w := &welcome{began: time.Now()}
	for place := 1; place <= 30_000; place++ {
		if wait := w.wait(w.began); wait > longestWelcome || wait > 0 != (place > firstWelcomed) {
			t.Fatalf("stream %d waits for %v", place, wait)
		}
	}
	if wait := w.wait(w.began.Add(longestWelcome)); wait > 0 {
		t.Errorf("a stream that comes afterwards waits for %v", wait)
	}
}
