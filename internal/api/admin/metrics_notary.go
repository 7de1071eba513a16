package admin

import "tally/internal/api/gen/tallyv1"

func (m sink) notary(s *tallyv1.NotaryStatus) {
	m.gauge("notary_voters", "Voters that are connected to this notary.", float64(len(s.GetVoters())))
	m.counter("notary_requests_total", "Requests that this notary has answered.", float64(s.GetRequests()))
	m.counter("notary_syncs_total", "Syncs of this notary's records.", float64(s.GetSyncs()))
	m.counter("notary_sync_seconds_total", "The time that they took.", s.GetSyncSeconds())
}

func (m sink) notaryLink(l *tallyv1.NotaryLink) {
	m.gauge("voter_notary_up", "Whether the voter's notary answers.", flag(l.GetProblem() == ""))
	m.gauge("voter_notarized", "Whether the notary vouches for the voter's listed key.", flag(l.GetVouches()))
	m.counter("voter_notary_requests_total", "Requests that the voter's notary has answered.", float64(l.GetRequests()))
	m.counter("voter_notary_seconds_total", "The time that they took.", l.GetRequestSeconds())
}
