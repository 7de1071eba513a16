package operator

import (
	"fmt"
	"slices"
)

// checkTrust compares each node's revocations and CAs with those of the voter that knows most. A node that
// does not answer, such as a learner that can only dial out, is judged by how much log it last reported.
func (c *Cluster) checkTrust() {
	answered := slices.DeleteFunc(slices.Concat(c.Voters, c.Learners), func(n Node) bool { return n.Status == nil })
	if len(answered) == 0 {
		return
	}
	best := slices.MaxFunc(answered, func(a, b Node) int { return slices.Compare(trustRank(a), trustRank(b)) })
	newest := best.Status.GetCredential()
	var differ []string
	for _, node := range slices.Concat(c.Voters, c.Unseated, c.Notaries, c.Learners) {
		switch {
		case node.State == Retired || node.NotaryOf != "" && node.Status == nil:
		case node.Status == nil && node.VerifiedIndex < newest.GetTrustIndex():
			c.LackTrust = append(c.LackTrust, node.Name)
		case node.Status != nil && node.Status.GetCredential().GetCaDigest() != newest.GetCaDigest():
			c.LackTrust, differ = append(c.LackTrust, node.Name), append(differ, node.Name)
		}
	}
	if len(differ) > 0 {
		c.raise("", "ca_files_differ", fmt.Sprintf("these nodes' revocations or CAs differ from those of %s: %s", best.Name, someOf(differ)),
			"A node that is behind the log catches up by itself. Otherwise run tally credentials publish, or copy the current ca.pem to every node. Until then, some may accept a revoked credential.")
	}
}

// trustRank puts voters first, since a learner may lie.
func trustRank(n Node) []uint64 {
	seated := uint64(0)
	if n.Seat != "" {
		seated = 1
	}
	return []uint64{seated, n.Status.GetCredential().GetTrustIndex(), uint64(n.Status.GetCredential().GetRevocations())}
}
