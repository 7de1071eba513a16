package source_test

import (
	"fmt"
	"slices"
	"testing"

	"tally/internal/feed/source"
)

var head = source.Head{Size: 10, Time: 1000}

func offer(address string, size uint64, time int64) source.Offer {
	return source.Offer{Address: address, Size: size, Time: time, Voter: true}
}

// search plays one search as the feed does: the offers arrive in order, until one settles it.
func search(c *source.Chooser, offers []source.Offer) string {
	if settled := slices.IndexFunc(offers, func(o source.Offer) bool { return c.Settles(head, o) }); settled >= 0 {
		offers = offers[:settled+1]
	}
	place, ok := c.Choose(head, offers)
	if !ok {
		return ""
	}
	c.Ended(offers[place].Address, false)
	return offers[place].Address
}

func TestTheOneSourceThatHasAnythingGetsItsTurn(t *testing.T) {
	neighbours := []source.Offer{offer("near", 10, 1000), offer("retired", 10, 1000)}
	for name, c := range map[string]struct {
		offers   []source.Offer
		searches int
	}{
		"it leads by a few milliseconds":     {append(slices.Clone(neighbours), offer("far", 10, 1020)), 2},
		"it leads by a slot alone":           {append(slices.Clone(neighbours), offer("far", 10, 1000)), 3},
		"nearer ones claim more, and fail":   {[]source.Offer{offer("liar", 99, 9000), offer("broken", 11, 1001), offer("far", 11, 1001)}, 3},
		"it was behind when it made its bid": {append(slices.Clone(neighbours), offer("far", 9, 900)), 3},
	} {
		var chooser source.Chooser
		var tried []string
		for range c.searches {
			tried = append(tried, search(&chooser, c.offers))
		}
		if !slices.Contains(tried, "far") {
			t.Errorf("%s: it tried %v", name, tried)
		}
	}
}

func TestTheNearestWinsUnlessAnotherIsWellAhead(t *testing.T) {
	learner, pruned := source.Offer{Size: 99, Time: 9000}, source.Offer{Oldest: 11, Size: 99, Time: 9000, Voter: true}
	for want, offers := range [][]source.Offer{
		{offer("near", 11, 1010), offer("far", 12, 1100)},
		{offer("near", 11, 1010), offer("far", 12, 1200)},
		{learner, pruned, offer("far", 10, 1000)},
	} {
		if got, ok := new(source.Chooser).Choose(head, offers); !ok || got != want {
			t.Errorf("of %v it chose %d", offers, got)
		}
	}
}

func TestEveryKnownAddressIsAskedInTime(t *testing.T) {
	var known []string
	for i := range 20 {
		known = append(known, fmt.Sprint(i))
	}
	var chooser source.Chooser
	asked := map[string]int{}
	for range 5 {
		for _, address := range chooser.Ask(known) {
			asked[address]++
		}
	}
	if len(asked) != len(known) || asked["2"] != 5 {
		t.Errorf("five searches asked %v", asked)
	}
}

func TestWhoHasAllThatASuccessorInherits(t *testing.T) {
	for o, want := range map[source.Offer]bool{
		{Size: 19, Voter: true}: false,
		{Size: 20, Voter: true}: true,
		{Size: 20}:              false,
		{Size: 21}:              true,
	} {
		if got := o.HasInherited(source.Head{Size: 10, Inherited: 20}); got != want {
			t.Errorf("%+v: %v", o, got)
		}
	}
}

func TestAVoterFetchesUntilOnlyTheLogsGrowthIsLeft(t *testing.T) {
	for _, growth := range []uint64{0, 2000, 30_000, 300_000} { // during one search
		var c source.Chooser
		gap := uint64(5_000_000)
		for fetches := 0; c.Fetches(source.Head{}, source.Offer{Size: gap}, false); fetches++ {
			if gap = gap/4 + growth; fetches > 10 {
				t.Fatalf("with a growth of %d it never streams", growth)
			}
		}
		if gap > max(2000, 2*growth) {
			t.Errorf("with a growth of %d it streams %d behind", growth, gap)
		}
		if !c.Fetches(source.Head{}, source.Offer{Size: 5_000_000}, false) {
			t.Errorf("with a growth of %d it does not fetch after a stream that fell behind", growth)
		}
	}
}

func TestAVoterStaysWithLearnersThatGainSlowly(t *testing.T) {
	const growth = 3000
	var c source.Chooser
	gap := uint64(100_000)
	for fetches := 0; c.Fetches(source.Head{}, source.Offer{Size: gap}, fetches > 0); fetches++ {
		if gap = gap*2/3 + growth; fetches > 10 {
			t.Fatal("it never streams")
		}
	}
	if gap > 5*growth {
		t.Errorf("it leaves %d entries to one voter's stream", gap)
	}
}
