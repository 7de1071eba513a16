package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"tally/client"
	"tally/internal/base/wire"
	"tally/internal/ops/bulkfile"
	"tally/ledger"
	"tally/verify"
)

// Before version 4 of the ledger a file left a row under the digest of its commands or of its batch's name. One that went
// by ids left an empty account, whose number follows from the same, and a progress file. Those are stored, so the
// hashes here must stay as the releases computed them.

// checkEarlierName refuses a name that an earlier release has used.
func (j *Job) checkEarlierName(ctx context.Context) error {
	used, err := j.findTrace(ctx, earlierKey("batch", []byte(j.Batch)), []byte("tally batch\n"+j.Batch+"\n"), j.File.Name+"."+j.Batch)
	if err != nil || !used {
		return err
	}
	rest, err := j.describeRest(ctx, j.Batch)
	return errors.Join(err, fmt.Errorf("the batch %s %w, by an earlier release, and nothing was sent. %s Another payment needs another name", j.Batch, ErrSentBefore, rest))
}

// trace is an earlier release's run of this file. The zero value is none.
type trace struct {
	began uint64 // zero if it left no row that can be found
	rest  string // what is left to pay, in words
}

// findEarlierFile gives a run that stops the file. A batch that has sent the file since then stands in for it.
func (j *Job) findEarlierFile(ctx context.Context, state standing) (none trace, _ error) {
	if state.Began != 0 || state.Twin != 0 {
		return none, nil
	}
	row, err := j.attemptRow(ctx, "", 0)
	if err != nil || row.Began < j.WaiveBefore { // Its payments from that index on still stop their lines.
		return none, err
	}
	if stops, err := j.stopsForEarlierRun(ctx, row); err != nil || !stops {
		return none, err
	}
	rest, err := j.describeRest(ctx, "")
	if _, err := os.Stat(j.File.Name + ".progress"); err == nil {
		rest += fmt.Sprintf(" If %s.progress is left from another file of this name, delete it.", j.File.Name)
	}
	return trace{row.Began, rest}, err
}

// stopsForEarlierRun lets Repeats cover only a run that is not half paid. Of one that had a name, nothing else is known.
func (j *Job) stopsForEarlierRun(ctx context.Context, row ledger.FileProgress) (bool, error) {
	file := ledger.Digest(j.commands[:])
	switch named, err := askFor[bool](ctx, j, ledger.BoundFileQuery(file)); {
	case err != nil || named:
		return named, err
	case j.Repeats == "":
		return j.findTrace(ctx, file, slices.Concat([]byte("tally bulk\n"), j.commands[:]), j.File.Name)
	case row.Done < row.Lines:
		return row.Done > 0, nil
	}
	refused, _, err := j.stillRefused(ctx, "", row)
	return refused > 0, err
}

func earlierDigest(file *bulkfile.File) verify.Hash {
	sum := sha256.New()
	var w wire.Writer
	for place := range file.Len() {
		line := file.Line(place)
		command := client.Command{Data: line.Data, Attachment: line.Memo}
		if note, is := line.Command().(ledger.Note); is {
			command.Data, command.Opaque = []byte(note), true
		}
		w = command.Entry("").Append(w[:0])
		sum.Write(w)
	}
	return verify.Hash(sum.Sum(nil))
}

func earlierKey(purpose string, parts ...[]byte) ledger.Digest {
	sum := sha256.Sum256(slices.Concat(append([][]byte{[]byte("tally bulk " + purpose + "\n")}, parts...)...))
	return ledger.Digest(sum[:])
}

// findTrace looks for a progress file, a row or an account.
func (j *Job) findTrace(ctx context.Context, key ledger.Digest, claim []byte, path string) (bool, error) {
	if _, err := os.Stat(path + ".progress"); err == nil {
		return true, nil
	}
	if row, err := askFor[ledger.FileProgress](ctx, j, ledger.FileQuery(key)); err != nil || row.Round > 0 {
		return err == nil, err
	}
	ctx, cancel := j.Cluster.WithPatience(ctx, j.Patience)
	defer cancel()
	owner := verify.Owner(j.Cluster.Name())
	sum := sha256.Sum256(append(claim, owner...))
	account, err := j.Cluster.Balance(ctx, binary.BigEndian.Uint64(sum[:])|1<<63, j.fresh)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return false, nil
	}
	return err == nil && account.Owner == owner, err
}

// attemptRow reads the row of this file's first attempt under a name or none, or of a retry of the lines that the one before refused.
func (j *Job) attemptRow(ctx context.Context, batch string, attempt uint32) (ledger.FileProgress, error) {
	key := earlierKey("attempt", j.commands[:], binary.BigEndian.AppendUint32(nil, attempt), []byte(batch))
	if attempt == 0 && batch == "" {
		key = ledger.Digest(j.commands[:])
	}
	return askFor[ledger.FileProgress](ctx, j, ledger.FileQuery(key))
}

// stillRefused gives the most lines that a first attempt and its retries have left refused, and the entry of the last.
func (j *Job) stillRefused(ctx context.Context, batch string, row ledger.FileProgress) (lines uint32, last uint64, _ error) {
	for attempt := uint32(1); row.Refused > 0; attempt++ {
		retry, err := j.attemptRow(ctx, batch, attempt)
		if err != nil || retry.Round == 0 || retry.Done < retry.Lines {
			return row.Refused - min(row.Refused, retry.Booked+retry.Repeated), row.Refusal, err
		}
		row = retry
	}
	return 0, 0, nil
}

// describeRest says what is left of this file, by its rows. Version 4 takes no more lines for those, so their counts are final.
func (j *Job) describeRest(ctx context.Context, batch string) (string, error) {
	const advice = "Put any that are still owed in a new file, under a new --batch name."
	row, err := j.attemptRow(ctx, batch, 0)
	switch {
	case err != nil, int(row.Lines) != j.File.Len():
		return "If it was interrupted, the accounts' histories show which lines are paid. " + advice, err
	case row.Done < row.Lines:
		return fmt.Sprintf("That run was interrupted: it never sent the lines from line %d on, and %d before them were refused. %s",
			j.File.Line(int(row.Done)).Row, row.Refused, advice), nil
	}
	if refused, last, err := j.stillRefused(ctx, batch, row); err != nil || refused > 0 {
		return fmt.Sprintf("Up to %d of its lines are still refused, the last in entry %d. %s", refused, last, advice), err
	}
	if batch == "" { // The rows of a named run cannot be found without its name.
		if named, err := askFor[bool](ctx, j, ledger.BoundFileQuery(ledger.Digest(j.commands[:]))); err != nil || named {
			return "It was also sent under a --batch name: give that one to see which lines are left.", err
		}
	}
	return "None of its lines is left to pay.", nil
}
