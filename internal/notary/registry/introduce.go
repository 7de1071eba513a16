package registry

import (
	"tally/internal/notary"
	"tally/verify"
)

// Introduce waits for any write in hand, as ID does.
func (r *Registry) Introduce(voter string, cluster verify.ClusterID) (notary.Introduction, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state.Introduce(voter, cluster), r.failure
}

// Glance is Introduce for a status, and waits for no write.
func (r *Registry) Glance(cluster verify.ClusterID) notary.Introduction {
	r.glance.Lock()
	defer r.glance.Unlock()
	return r.state.Introduce("", cluster)
}
