// Package bulk submits a file of commands so that each line takes effect once, however often the run is
// interrupted and started again. The whole file is checked before anything is sent.
//
// The ledger keeps each file's progress and remembers its lines, so a run can go on at any time and from any
// machine, and a file that repeats another's lines is noticed (round.go). Where it cannot, a progress
// file holds the ids that were sent (ids.go): under another state machine or rules 1, and for lines with ids of their own.
package bulk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"tally/client"
	"tally/internal/base/atomicfile"
	"tally/ledger"
)

// After the first three errors nothing was sent, and the user has to choose. Their texts say how.
var (
	ErrSentBefore = errors.New("was submitted before")
	ErrOverlap    = errors.New("overlaps an earlier file")
	ErrUnseen     = errors.New("could overlap an earlier file")
	// ErrStuck means that the same command would stop at the same line.
	ErrStuck = errors.New("running this again will not help")
)

// Job is one file to submit.
type Job struct {
	Client   *client.Client
	File     *File
	Progress string // the path of the progress file
	// InOrder sends each line only after the one before has its receipt, where the ledger does not keep the order.
	InOrder bool
	// Choice says what to do with lines that were booked before.
	Choice ledger.OverlapChoice
	// New is the user's word that no line was booked by a file which the ledger has forgotten.
	New bool
	// Patience is how long the run may make no progress.
	Patience time.Duration
	// Report, unless it is nil, is told how many lines are done.
	Report func(done, total int)

	digest ledger.Digest
}

// Refusal is a line that is in the log, and that the ledger refused.
type Refusal struct {
	Line   int    `json:"line"`
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
}

// Overlap is a line that an earlier file has booked.
type Overlap struct {
	Line    int    `json:"line"`
	Index   uint64 `json:"index"`
	Command string `json:"command"`
}

// Summary is the outcome of the lines that are done, in this run and earlier ones. After an error more may be done.
type Summary struct {
	// Started is false if nothing is known to have been sent.
	Started  bool `json:"-"`
	Commands int  `json:"commands"`
	// Done is the sum of Booked, BookedBefore and RefusedCount. Earlier is how many of them an earlier run had finished.
	Done    int `json:"done"`
	Earlier int `json:"done_earlier"`
	Booked  int `json:"booked"`
	// BookedBefore counts the lines that moved nothing, because their reference or an earlier file had booked them.
	BookedBefore int `json:"booked_before"`
	RefusedCount int `json:"refused_count"`
	// Refused lacks an earlier run's refusals if their entries cannot be read now.
	Refused  []Refusal `json:"refused"`
	Overlaps []Overlap `json:"overlaps"`
}

// Run submits the lines that earlier runs have not finished. Call Reported once the user has its outcome.
func (j *Job) Run(ctx context.Context) (Summary, error) {
	s := Summary{Commands: len(j.File.lines), Refused: []Refusal{}, Overlaps: []Overlap{}}
	sum := digest(j.File.lines)
	j.digest = ledger.Digest(sum[:])
	err := j.run(ctx, &s)
	return s, err
}

func (j *Job) find(match func(line) bool) (line, bool) {
	if i := slices.IndexFunc(j.File.lines, match); i >= 0 {
		return j.File.lines[i], true
	}
	return line{}, false
}

func (j *Job) run(ctx context.Context, s *Summary) error {
	withID, hasID := j.find(func(l line) bool { return l.ownID })
	anonymous, hasAnonymous := j.find(line.anonymous)
	if hasID && j.Choice == ledger.PayAgain {
		return fmt.Errorf("%s line %d has an id, under which nothing is booked a second time; take the ids out to use --again", j.File.path, withID.number)
	}
	progress, err := j.earlierProgress()
	if err != nil {
		return err
	}
	if progress != nil {
		defer progress.close()
		return j.sendByIDs(ctx, progress, s)
	}
	if _, hasLedger := j.find(func(l line) bool { return l.isLedgers }); hasLedger {
		round, err := j.askProgress(ctx)
		newer, needsRules2 := j.find(func(l line) bool { return l.isLedgers && ledger.NeedsRules2(l.command.Data) })
		switch rules1 := errors.Is(err, client.ErrInvalid); {
		case err != nil && !rules1:
			return err
		case !rules1 && !hasID:
			return j.sendRound(ctx, round, s)
		case !rules1 && hasAnonymous:
			return fmt.Errorf("%s line %d has an id and line %d has neither an id nor a reference; give every line one of the two, or no line an id",
				j.File.path, withID.number, anonymous.number)
		case rules1 && needsRules2:
			return fmt.Errorf("%s line %d needs the ledger's rules 2, and tally upgrade finish has not been run", j.File.path, newer.number)
		case hasAnonymous && !j.New && j.Choice != ledger.PayAgain:
			return j.unseen("until tally upgrade finish has been run, the ledger remembers no lines")
		}
	}
	if progress, err = j.openProgress(); err != nil {
		return err
	}
	defer progress.close()
	return j.sendByIDs(ctx, progress, s)
}

func (j *Job) unseen(why string) error {
	return fmt.Errorf("%s %w: %s. Nothing was sent. If none of its lines is among those, add --new; to pay them whatever was paid before, add --again. "+
		"Lines with references need neither", j.File.path, ErrUnseen, why)
}

func (j *Job) openProgress() (*progressFile, error) {
	return openProgress(j.Progress, header{progressVersion, j.Client.Trust().History().Cluster(), j.Client.Name()})
}

// earlierProgress returns the progress file of a run by ids that this one carries on, or nil.
func (j *Job) earlierProgress() (*progressFile, error) {
	if _, err := os.Stat(j.Progress); errors.Is(err, fs.ErrNotExist) {
		return nil, nil //nolint:nilnil // having none is no failure
	}
	progress, err := j.openProgress()
	if err != nil {
		return nil, err
	}
	sent := 0
	for _, c := range progress.chunks {
		sent += c.Count
	}
	if j.Choice == ledger.PayAgain && progress.finished() && sent >= len(j.File.lines) && !j.marked(0) {
		err = progress.restart()
	}
	if err != nil || len(progress.chunks) == 0 {
		progress.close()
		return nil, err
	}
	return progress, nil
}

// A run that ends after its last line and before its report looks finished, and running it again with --again would
// pay it once more. So a small file marks the round until the user has been told.
func (j *Job) markPath() string { return strings.TrimSuffix(j.Progress, ".progress") + ".running" }

func (j *Job) markText(round uint32) string {
	return fmt.Sprintf("tally bulk has not yet reported on round %d of file %x by %s in cluster %v\n", round, j.digest, j.Client.Name(), j.Client.Trust().History().Cluster())
}

func (j *Job) marked(round uint32) bool {
	text, _ := os.ReadFile(j.markPath())
	return string(text) == j.markText(round)
}

func (j *Job) mark(round uint32) error {
	// Without --again the mark only spares the user a refusal, so a folder that cannot be written is no obstacle.
	if err := atomicfile.Write(j.markPath(), []byte(j.markText(round)), 0o600); err != nil && j.Choice == ledger.PayAgain {
		return fmt.Errorf("nothing was sent; give --progress a file in a folder that you can write to: %w", err)
	}
	return nil
}

// Reported ends a run whose outcome the user has been told.
func (j *Job) Reported() { _ = os.Remove(j.markPath()) }

func (j *Job) report(done int) {
	if j.Report != nil {
		j.Report(done, len(j.File.lines))
	}
}
