package rollback

import "tally/internal/consensus/position"

// A notary's word for a disk is false only if that notary has gone back too. A restore ends its process, so one that has run ever since
// it recorded a write of the proven voter has not. It stands in for the mark that the voter's reboot has taken.
//
// Any two voters share one with every quorum. So if two are assured, nothing that the third has forgotten can fork the log (R17).
// The third's own mark would not do in place of one of them: it goes back with a snapshot of memory, which only its notary could show.

// Assured reports that this voter is vouched for, and either proven or on the word of a notary that cannot have been restored.
func (g *Guard) Assured() bool { return g.Vouched() && (g.proven() || g.record.Unbroken) }

func (g *Guard) peersAssured() bool {
	return g.seated() && g.assures(g.peers()[0]) && g.assures(g.peers()[1])
}

// leavesOut returns a peer that has long been unable to sync, and so to answer, if the other two are assured and need a permit.
// It must hold nothing that they lack. Both peers' words must be fresh.
func (g *Guard) leavesOut() (seat int, leaves bool) {
	for _, seat := range g.peers() {
		partner := g.third(seat)
		mute, _ := g.voter.Word(seat)
		word, _ := g.voter.Word(partner)
		needed := !g.proven() || word.Key != g.listed(partner)
		if needed && mute.SyncTime > g.timing.WitnessWait() && word.SyncTime <= g.timing.WitnessWait() && g.Assured() && g.assures(partner) {
			return seat, !position.Latest(g.Held(), word.Held).Before(mute.Held)
		}
	}
	return 0, false
}

func (g *Guard) assures(seat int) bool {
	word, fresh := g.voter.Word(seat)
	return fresh && word.Vouched && !word.Lost && (word.Assured || word.Key == g.newestMembers().Seats[seat].Key)
}
