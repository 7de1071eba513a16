package rig

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
)

// editSettings changes a node's settings for its next start.
func editSettings(n *node, edit func(settings map[string]any)) error {
	path := filepath.Join(n.folder, "node.json")
	settings := map[string]any{}
	text, err := os.ReadFile(path)
	if err = errors.Join(err, json.Unmarshal(text, &settings)); err != nil {
		return err
	}
	edit(settings)
	text, err = json.Marshal(settings)
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

// tellLearners adds the newcomer to the peers of each learner that would know no voter once the outgoing one goes.
// That is all that the runbook "Replace a voter" asks for. No voter's peers ever change.
func (s step) tellLearners(outgoing, newcomer *node) {
	staying := slices.DeleteFunc(s.ofRole(false), func(n *node) bool { return n == outgoing })
	for _, learner := range s.ofRole(true) {
		told := false
		learner.busy.Lock()
		s.must(editSettings(learner, func(settings map[string]any) {
			peers, _ := settings["peers"].([]any)
			if told = !slices.ContainsFunc(staying, func(n *node) bool { return slices.Contains(peers, any(n.Address)) }); told {
				settings["peers"] = append(peers, newcomer.Address)
			}
		}))
		if told {
			s.terminate(learner)
			s.start(learner)
		}
		release(learner)
	}
}

// outlivePeers replaces two voters and then wipes the third, whose settings now name no voter that runs.
func (s step) outlivePeers() bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	voters, swap := s.ofRole(false), s
	swap.kind = "swap"
	swap.replace(voters[1])
	swap.replace(voters[2])
	oldest := voters[0]
	oldest.busy.Lock()
	s.begin(oldest)
	s.kill(oldest)
	defer s.bereave(oldest)()
	loss := s.harmDisk(oldest, step.wipe)
	s.start(oldest)
	release(oldest)
	s.awaitReturn(oldest, loss)
	return true
}
