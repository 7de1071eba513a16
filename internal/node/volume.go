package node

import (
	"context"
	"path/filepath"

	"tally/internal/base/wait"
	"tally/internal/node/config"
	"tally/internal/storage/mark"
)

// checkVolume comes before anything is written to the data folder.
func (n *node) checkVolume() error {
	if !n.isVoter() {
		return nil
	}
	return config.CheckVolume(n.Settings)
}

// noteVolume waits until the membership lists this folder's key. Before that it may be the wrong, empty volume, and the note would shut out the true one.
func (n *node) noteVolume(ctx context.Context) error {
	for !isProven(n.voter.Status()) {
		if !wait.Sleep(ctx, hearEvery) {
			return nil
		}
	}
	if err := mark.NoteVolume(filepath.Dir(n.Settings.Credential), n.Settings.Data); err != nil {
		n.Logger.Warn("this voter cannot note its volume, so it would take a bare mount point for a wiped disk; start it only once that is mounted", "cause", err)
	}
	return nil
}
