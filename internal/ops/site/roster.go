package site

import (
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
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
