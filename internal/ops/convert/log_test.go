package convert

import "testing"

func TestAHoleEndsAtTheFirstEntryThatIsServed(t *testing.T) {
	const lost, end = 5, 64
	for want := uint64(lost + 1); want <= end; want++ {
		calls := 0
		got, err := servedFrom(lost, end, func(index uint64) (bool, error) {
			calls++
			return index >= want, nil
		})
		if got != want || err != nil || want == end && calls != 1 {
			t.Errorf("with entries from %d on, it goes on at %d after %d calls: %v", want, got, calls, err)
		}
	}
}
