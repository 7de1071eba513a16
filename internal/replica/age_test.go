package replica

import (
	"testing"
	"time"
	"unsafe"
)

func TestAViewAgesThoughTheWallClockIsSetBack(t *testing.T) {
	// No call makes a time whose two readings disagree. The monotonic one is its second word.
	received := time.Now()
	(*[2]int64)(unsafe.Pointer(&received))[1] -= int64(time.Hour) //nolint:gosec // It is checked below.
	if time.Since(received) < time.Hour || time.Since(received.Round(0)) > time.Hour/2 {
		t.Fatal("the layout of time.Time has changed")
	}
	v := &View{Time: received.UnixMilli() - 10, received: received}
	if got := Age(v.madeAt()); got < time.Hour {
		t.Errorf("a view that came an hour ago is %v old", got)
	}
}
