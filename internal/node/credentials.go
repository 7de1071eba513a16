package node

import (
	"errors"
	"path/filepath"

	"tally/internal/net/pki"
	"tally/internal/node/enrolment"
)

// recallTrust puts back in force what earlier runs had learned, before the node talks to anybody.
func (n *node) recallTrust() error {
	n.Keeper.Borrowed, n.Keeper.Seeds = false, n.Settings.Peers
	notes := []string{pki.VotersPath(n.Credentials)} // That one outlives the loss of the data folder.
	if n.Role == pki.Notary {
		notes = append(notes, filepath.Join(n.Settings.Data, "voters")) // Other nodes have a log there.
	}
	n.Keeper.RecallVoters(notes...)
	err := n.Credentials.KeepIn(n.Settings.Data)
	n.Keeper.RecallUnlogged()
	if errors.Is(err, pki.ErrKeptDamaged) {
		// The log and ca.pem still hold what it said, unless ca.pem has gone back as well.
		n.Logger.Error("the kept revocations are lost", "error", err)
		return nil
	}
	return err
}

func (n *node) newEnrolment() *enrolment.Service {
	config := enrolment.Config{Unlisted: n.noteUnlisted, Keeper: n.Keeper, Replica: n.replica, Dir: n.Settings.Data, Bytes: n.budget.Bytes, Logger: n.Logger}
	if n.voter != nil {
		config.Amend, config.Hear = n.voter.Amend, n.hearStranger
	}
	service := enrolment.New(config)
	n.api.Standing = service.Standing
	return service
}
