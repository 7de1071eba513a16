package node

import (
	"errors"

	"tally/internal/net/pki"
	"tally/internal/node/enrolment"
)

// recallTrust puts back in force what earlier runs had learned, before the node talks to anybody.
func (n *node) recallTrust() error {
	n.Keeper.Borrowed, n.Keeper.Seeds = false, n.Settings.Peers
	err := n.Credentials.KeepIn(n.Settings.Data)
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
	return enrolment.New(config)
}
