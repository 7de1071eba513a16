package rollback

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

func (g *Guard) assures(seat int) bool {
	word, fresh := g.voter.Word(seat)
	return fresh && word.Vouched && !word.Lost && (word.Assured || word.Key == g.newestMembers().Seats[seat].Key)
}
