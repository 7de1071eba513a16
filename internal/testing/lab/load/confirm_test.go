package load

import "testing"

func TestACrowdConfirmsItsShareWithinItsFiles(t *testing.T) {
	t.Parallel()
	const each = 10 * confirmEvery
	for _, clients := range []int{1, 300, 3000, 5000} {
		asked, asking := 0, map[int]bool{}
		for number := range clients * each {
			if asksToConfirm(uint64(number), number/each, clients) {
				asked, asking[number/each] = asked+1, true
			}
		}
		if asked < clients*each/confirmEvery || 3*(clients+len(asking)) > mostConnections || clients <= 3000 && len(asking) < clients {
			t.Errorf("%d of %d clients ask %d times", len(asking), clients, asked)
		}
	}
}
