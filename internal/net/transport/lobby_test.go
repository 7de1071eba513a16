package transport

import (
	"net"
	"testing"
)

func TestAFloodDisplacesOnlyItsOwnIdleConnections(t *testing.T) {
	y := newLobby(8)
	enter := func(ip string) (entered, evicted *link) {
		entered = &link{address: &net.TCPAddr{IP: net.ParseIP(ip)}}
		return entered, y.enter(entered)
	}
	elsewhere, _ := enter("192.0.2.1")
	shaking, _ := enter("192.0.2.2")
	y.spoke(shaking)
	for range 100 {
		if _, evicted := enter("192.0.2.2"); evicted == elsewhere || evicted == shaking || len(y.places) > 8 {
			t.Fatalf("%v had to go, and %d are left", evicted, len(y.places))
		}
	}
	for l := range y.places {
		y.leave(l)
	}
	if len(y.hosts) != 0 || y.spoke(shaking) != nil {
		t.Errorf("left over: %v", y.hosts)
	}
}
