package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// UseRuns has the ledger keep its references in runs of about a second each, if the plan says so.
// It first lets the ledger forget for a while, so that floors from before the runs are met too. It fails only once ctx has ended.
func (r *Rig) UseRuns(ctx context.Context) {
	const forgetFor = 4 * time.Second
	if !r.plan.Runs || r.insist(ctx, append([]string{"bounds"}, forgetting(256)...)...) != nil {
		return
	}
	sleep(ctx, forgetFor)
	_ = r.insist(ctx, "bounds", "dated=256", "undated=256", "recent_references=256") // None of these may refuse or forget anything.
}

// forgetting gives the bounds under which the ledger remembers only so many references.
func forgetting(references int) []string {
	return []string{fmt.Sprint("references=", references), "dated=0"}
}

// harmRuns damages runs on voters that go on running.
func (s step) harmRuns(end time.Time) {
	for s.ctx.Err() == nil && time.Now().Before(end) {
		s.damageRun(s.shuffled(s.ofRole(false))[0])
		sleep(s.ctx, min(time.Duration(s.random.ExpFloat64()*float64(meanGap)), time.Until(end)))
	}
}

// damageRun flips a bit in a run that all three voters have, so that a voter's loss on top of it still leaves a copy.
func (s step) damageRun(n *node) {
	if !claim(n) {
		return
	}
	defer release(n)
	files, _ := filepath.Glob(filepath.Join(n.data(), "runs", "*.run")) // The pattern is sound.
	if len(files) == 0 {
		return
	}
	path := files[s.random.IntN(len(files))]
	content, _ := os.ReadFile(path) // The voter may be replacing it.
	for _, other := range s.ofRole(false) {
		if same, _ := os.ReadFile(filepath.Join(other.data(), "runs", filepath.Base(path))); len(same) == 0 || !bytes.Equal(same, content) {
			return
		}
	}
	at := s.random.IntN(len(content))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if !s.must(err) {
		return
	}
	_, err = file.WriteAt([]byte{content[at] ^ 1<<s.random.IntN(8)}, int64(at))
	s.must(errors.Join(err, file.Close()))
	s.record.Fault(s.kind)
	s.record.Tell("%s is damaged at byte %d of %d", path, at, len(content))
}
