// Package votemodel searches every history of one slot's fast path, for several ways of ordering a vote's steps.
//
// It tests no one rule of recovery. It groups the histories by what the voters can see afterwards. If one sight fits a history that
// certified x and another that certified y, then every rule either forks or waits for ever. The same holds if a sight fits a certificate
// whose batches no disk has. Only histories in which the promises demand progress count: two voters have lost nothing that they recorded.
//
// Each voter may, once each, go back to any earlier moment of its memory, lose power, and have its notary emptied or rebooted.
// The leader may go back twice. Messages may be lost, or arrive at any later time. One region may be down at the end.
// Lanes and later slots are left to package sim.
package votemodel

// Design is one way from a leader's value to two signatures. In the zero Design a proposal leaves at once, and a vote after its sync and then its notary.
type Design struct {
	Name string

	drafts  bool // the proposal leaves after the leader's sync and notary
	tickets bool // it leaves once the notary has granted it, in memory
	anyLife bool // the leader keeps its lane when its notary restarts
	early   bool // it leaves beside its ticket, and a follower calls its notary only once it has heard of the grant

	confirms bool // a follower releases its signature only once it has the leader's
	partner  bool // one follower votes at once, and the other waits for the leader's signature
	shows    bool // a notary keeps the value, and shows it

	keeps    bool    // the notary is called beside the sync, and gives the vote back after a power cut
	prepares [3]bool // that seat's notary syncs beside its voter, and after both takes a confirmation into its memory
}

// Designs are those that were weighed. journal/one-durable-step.md has the verdicts.
var Designs = []Design{
	{Name: "at-once"},
	{Name: "drafts", drafts: true},
	{Name: "after-the-leader", confirms: true},
	{Name: "after-the-leader-shown", confirms: true, shows: true},
	{Name: "one-follower-at-once", partner: true},
	{Name: "tickets", tickets: true},
	{Name: "tickets-of-any-life", tickets: true, anyLife: true},
	{Name: "notary-keeps-the-vote", tickets: true, keeps: true},
	{Name: "all-sync-beside-notaries", tickets: true, shows: true, prepares: [3]bool{true, true, true}},
	{Name: "followers-sync-beside-notaries", tickets: true, shows: true, prepares: [3]bool{false, true, true}},
	{Name: "one-syncs-beside-its-notary", tickets: true, shows: true, prepares: [3]bool{false, true, false}},
	{Name: "sync-beside-the-ticket", tickets: true, shows: true, early: true},
}
