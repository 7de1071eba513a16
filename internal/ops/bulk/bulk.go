// Package bulk submits a JSON Lines file of commands so that each line takes effect once, however
// often the run is interrupted and started again.
//
// The whole file is checked before anything is sent. Lines then go in chunks, and a chunk's ids are
// durable in the progress file before the first is sent, so a later run sends the same ids. A line
// waits for the earlier lines whose order could change its result, with one exception: debits of one
// account travel together, and a voter's failure may reorder them.
//
// The progress file is the only memory of those ids. Callers must keep it until the run has finished.
// Without it the same commands are refused, since each run first claims its file in the ledger.
package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// Job is one file to submit.
type Job struct {
	Client   *client.Client
	Path     string
	Progress string // the path of the progress file
	// InOrder sends each line only after the one before has its receipt.
	InOrder bool
	// Ledger says that the cluster runs the ledger. No other machine can hold a claim.
	Ledger bool
	// Again books the commands even if another run has claimed them.
	Again bool
	// Patience is how long a line may wait for its receipt.
	Patience time.Duration
	// Report, unless it is nil, is told how many lines are done.
	Report func(done, total int)
}

// Refusal is a line that is in the log, and that the ledger refused.
type Refusal struct {
	Line   int    `json:"line"`
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
}

// Summary is the outcome of the lines that are done, in this run and earlier ones.
type Summary struct {
	Commands int `json:"commands"`
	Done     int `json:"done"`
	// Earlier is how many of Done an earlier run had finished.
	Earlier int       `json:"done_earlier"`
	Refused []Refusal `json:"refused"`
}

// Run submits the lines that earlier runs have not finished.
func (j Job) Run(ctx context.Context) (summary Summary, err error) {
	summary.Refused = []Refusal{}
	progress, err := openProgress(j.Progress, header{progressVersion, j.Client.Trust().History().Cluster(), j.Client.Name()})
	if err != nil {
		return summary, err
	}
	defer progress.close()
	found, err := j.check(progress)
	if err != nil {
		return summary, err
	}
	summary.Commands = found.commands
	if j.Ledger && found.needsIDs {
		if err := j.claim(ctx, progress, found.digest); err != nil {
			return summary, err
		}
	}
	err = eachChunk(j.Path, progress.chunks, j.InOrder, func(place int, lines []line) error {
		if place < len(progress.chunks) && progress.chunks[place].Done {
			summary.Earlier += len(lines)
		} else if err := j.submit(ctx, progress, place, lines); err != nil {
			return err
		}
		summary.Done += len(lines)
		summary.Refused = append(summary.Refused, progress.chunks[place].Refused...)
		if j.Report != nil {
			j.Report(summary.Done, summary.Commands)
		}
		return nil
	})
	return summary, err
}

// contents describes a whole file.
type contents struct {
	commands int
	digest   verify.Hash // of its commands, however they are cut into chunks
	needsIDs bool        // a line that is not done has no id of its own, so the log would take it twice
}

// check reads the whole file, and compares it with what earlier runs sent.
func (j Job) check(progress *progressFile) (found contents, err error) {
	chunks, sum := 0, sha256.New()
	changed := func(where string) error {
		return fmt.Errorf("%s has changed %s since an earlier run sent it, and this run has sent nothing; "+
			"to resume, put it back as it was; if it is a new batch, delete %s", j.Path, where, j.Progress)
	}
	err = eachChunk(j.Path, progress.chunks, j.InOrder, func(place int, lines []line) error {
		if place < len(progress.chunks) && progress.chunks[place].Digest != digest(lines) {
			return changed(span(lines))
		}
		done := place < len(progress.chunks) && progress.chunks[place].Done
		found.needsIDs = found.needsIDs || !done && slices.ContainsFunc(lines, func(l line) bool { return !l.ownID })
		found.commands, chunks = found.commands+len(lines), place+1
		hashLines(sum, lines)
		return nil
	})
	found.digest = verify.Hash(sum.Sum(nil))
	if err == nil && chunks < len(progress.chunks) {
		err = changed("at its end")
	} else if err == nil && found.commands == 0 {
		err = fmt.Errorf("%s holds no command", j.Path)
	}
	return found, err
}

func span(lines []line) string {
	return fmt.Sprintf("in lines %d to %d", lines[0].number, lines[len(lines)-1].number)
}

// submit saves one chunk.
func (j Job) submit(ctx context.Context, progress *progressFile, place int, lines []line) error {
	record := chunk{Place: place, Count: len(lines), Digest: digest(lines)}
	if place < len(progress.chunks) {
		record = progress.chunks[place]
	} else {
		for _, l := range lines {
			record.IDs = append(record.IDs, l.id())
		}
		if err := progress.write(record); err != nil {
			return err
		}
	}
	outcomes := make([]outcome, len(lines))
	for _, wave := range waves(lines, j.InOrder) {
		if err := j.submitWave(ctx, progress, record, lines, wave, outcomes); err != nil {
			return err
		}
	}
	done := chunk{Place: place, Count: record.Count, Digest: record.Digest, Done: true}
	for i, o := range outcomes {
		if result, err := ledger.ParseResult(o.receipt.Result); lines[i].ledger != nil && err == nil && result.Code != ledger.OK {
			done.Refused = append(done.Refused, Refusal{lines[i].number, o.receipt.Index, result.Code.String()})
		}
	}
	return progress.write(done)
}

type outcome struct {
	receipt client.Receipt
	err     error
}

// submitWave saves lines that do not depend on each other.
func (j Job) submitWave(ctx context.Context, progress *progressFile, record chunk, lines []line, wave []int, outcomes []outcome) error {
	for renewed := false; len(wave) > 0; renewed = true {
		j.send(ctx, record, lines, wave, outcomes)
		var expired []int
		for _, i := range wave {
			switch err := outcomes[i].err; {
			case errors.Is(err, client.ErrExpired) && !renewed && !lines[i].ownID:
				// The outcome is known: an interrupted run's id is not in the log, and no voter will append it now.
				record.IDs[i] = client.NewID()
				expired = append(expired, i)
			case err != nil:
				return fmt.Errorf("%s line %d: %w", j.Path, lines[i].number, err)
			}
		}
		if wave = expired; len(wave) > 0 {
			if err := progress.write(record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j Job) send(ctx context.Context, record chunk, lines []line, wave []int, outcomes []outcome) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	var pending sync.WaitGroup
	for _, i := range wave {
		command := lines[i].command
		command.ID = record.IDs[i]
		pending.Add(1)
		done := func(receipt client.Receipt, err error) {
			outcomes[i] = outcome{receipt, err}
			pending.Done()
		}
		switch err := j.Client.SubmitAsync(ctx, command, done); {
		case errors.Is(err, client.ErrFull):
			done(j.Client.Submit(ctx, command)) // which waits for room
		case err != nil:
			done(client.Receipt{}, err)
		}
	}
	pending.Wait()
}
