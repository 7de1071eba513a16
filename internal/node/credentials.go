package node

import (
	"errors"
	"path/filepath"

	"tally/internal/credentials/enrolment"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// recallTrust puts back in force what earlier runs had learned, before the node talks to anybody.
func (n *node) recallTrust() error {
	n.Keeper.Borrowed, n.Keeper.Seeds = false, n.Settings.Peers
	notes := []string{pki.VotersPath(n.Credentials)} // That one outlives the loss of the data folder.
	if n.Role == pki.Notary {
		notes = append(notes, filepath.Join(n.Settings.Data, "voters")) // Other nodes have a log there.
	}
	if n.Role == pki.Voter {
		n.Keeper.History = n.history
	} else {
		n.Keeper.Neighbours = func() []string { return n.feed.Peers() }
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

// history may be asked while the node still opens.
func (n *node) history() *verify.History {
	if n.opened.Load() {
		return n.replica.Trust().History()
	}
	first, _ := verify.NewHistory(n.Genesis) // It was checked when it was read.
	return first
}

func (n *node) newEnrolment() *enrolment.Service {
	config := enrolment.Config{Unlisted: n.noteUnlisted, Keeper: n.Keeper, Replica: n.replica, Dir: n.Settings.Data, Bytes: n.budget.Bytes, Logger: n.Logger}
	if n.voter != nil {
		config.Amend, config.Hear = n.voter.Amend, n.hearStranger
	}
	config.SealedTime = func() int64 { return n.feed.SealedTime() }
	service := enrolment.New(config)
	n.api.Standing, n.api.Credentials = service.Standing, n.Credentials
	return service
}
