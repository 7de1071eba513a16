package ledger

import "testing"

func TestBulkAccountsThatShareAPlaceInTheIndexAreAllFound(t *testing.T) {
	const far = wideSize * widePlaces
	x := newIndex()
	x.add(0, wideSize, 0)
	x.add(far, wideSize, wideSize)
	x.add(^uint64(wideSize-1), wideSize, 2*wideSize)
	for number, want := range map[uint64]slot{0: 0, wideSize - 1: wideSize - 1, far: wideSize, far + 7: wideSize + 7, ^uint64(0): 3*wideSize - 1} {
		if got, found := x.find(number); !found || got != want {
			t.Errorf("account %d is in slot %d, %t; want %d", number, got, found, want)
		}
	}
	for _, number := range []uint64{wideSize, far - 1, far + wideSize, 2 * far} {
		if got, found := x.find(number); found {
			t.Errorf("account %d was never opened, and is in slot %d", number, got)
		}
	}
}
