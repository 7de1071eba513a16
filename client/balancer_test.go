package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAReaderDialsEverMoreRarelyWhereItMeetsOnlyOneNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b backends
		b.current.Store(&backend{name: "lagging"})
		fail := func(d time.Duration) (dials int) {
			for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(time.Second / 10) {
				if more := b.beginLook(); more > 0 {
					dials, b.alike, b.inVain = dials+more, b.alike+1, time.Now()
				}
			}
			return dials
		}
		for range 2 {
			if first, later := fail(5*time.Second), fail(time.Minute); first != dialsPerLook+2 || later > 5 {
				t.Errorf("%d dials in the first 5 s of failed reads, and %d in the next minute", first, later)
			}
			time.Sleep(time.Minute)
		}
	})
}
