package site

import (
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/voter"
	"tally/verify"
)

// LearnersBeside lists the addresses of the learners whose folders lie in the same operator's folder as a user's.
// It finds none for a user's folder that was moved away.
func LearnersBeside(userDir string) (addresses []string) {
	dir, found := siteOf(userDir)
	if !found {
		return nil
	}
	for _, folder := range subfolders(NodeDir(dir, "")) {
		node, err := config.ReadNode(folder)
		if err != nil {
			continue
		}
		if credentials, err := pki.Load(node.Credential, node.CA); err == nil && credentials.Identity().Roles == pki.Learner {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// LeaveFirstMarks proves the voters of a cluster that Init has just made, so that on this host they start with no operator.
func LeaveFirstMarks(dir string, genesis verify.Genesis) error {
	for _, seat := range genesis.Membership.Seats {
		node, err := config.ReadNode(NodeDir(dir, seat.Identity))
		if err != nil {
			return err
		}
		if err := voter.LeaveFirstMark(node.Data, node.MarkDir, genesis, seat); err != nil {
			return err
		}
	}
	return nil
}
