package node

import (
	"log/slog"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
)

func (n *node) credentialStatus(lapsed int) *tallyv1.CredentialStatus {
	credential := n.Credentials.Status()
	return &tallyv1.CredentialStatus{
		Serial: credential.Serial, ExpiresMs: credential.Expires.UnixMilli(), CaExpiresMs: credential.CAExpires.UnixMilli(), CaDigest: credential.CADigest,
		StoredCertificate: pki.Outdated(n.Credentials),
		LapsedConnections: uint32(lapsed), Revocations: uint32(len(n.Credentials.Trust().Revoked)),
	}
}

// addEdgeStatus describes the node's credential, its traffic and what its callers hold.
func (n *node) addEdgeStatus(s *tallyv1.NodeStatus) {
	traffic := n.transport.Status()
	s.Credential = n.credentialStatus(traffic.Lapsed)
	s.Traffic = &tallyv1.TrafficStatus{
		Connections: uint32(traffic.Connections), BytesSent: traffic.BytesSent, BytesReceived: traffic.BytesReceived, RefusedConnections: traffic.Refused,
		Listening: n.listening, DroppedLogLines: n.logs.Dropped(),
	}
	for _, pool := range n.budget.Statuses() {
		s.Traffic.Budgets = append(s.Traffic.Budgets, &tallyv1.Budget{
			Name: pool.Unit, Size: pool.Size, Used: pool.Used, Refusals: pool.Refused, BiggestHolder: pool.Biggest, LastRefused: pool.LastRefused,
		})
	}
}

// refusalLog names the callers that go over their share, with at most a line for each pool and look.
type refusalLog map[string]uint64

func (seen refusalLog) look(pools budget.Node, logger *slog.Logger) {
	for _, pool := range pools.Statuses() {
		if refusals := pool.Refused - seen[pool.Unit]; refusals > 0 {
			logger.Warn("callers went over their share", "of", pool.Unit, "refusals", refusals, "last_refused", pool.LastRefused, "holds_most", pool.Biggest)
		}
		seen[pool.Unit] = pool.Refused
	}
}
