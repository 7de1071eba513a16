package tracedisk

import (
	"testing"
	"time"
)

func TestAPageCountsOnceForEachSync(t *testing.T) {
	m := new(meter)
	log := m.forFile("log/0.seg")
	log.write(0, 5000)
	log.write(5000, 100)
	log.synced()
	log.write(5100, 100)
	m.forFile("index/0.seg").write(0, 1)
	if want := (Written{All: 4 * pageBytes, Log: 3 * pageBytes}); m.written != want {
		t.Errorf("got %+v, want %+v", m.written, want)
	}
}

func TestASyncWaitsForAllThatTheCappedDiskHolds(t *testing.T) {
	p := &platter{bytesPerSecond: 1}
	p.take(3600)
	p.take(3600)
	if busy := p.busyFor().Round(time.Hour); busy != 2*time.Hour {
		t.Errorf("the disk is busy for %v", busy)
	}
}
