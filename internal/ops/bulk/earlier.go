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

// checkEarlierReleases refuses a name that an earlier release has used, and without Again or Repeats a file that one has sent.
func (j *Job) checkEarlierReleases(ctx context.Context, state standing) error {
	commands := j.commands
	used, err := j.findTrace(ctx, earlierKey("batch", []byte(j.Batch)), []byte("tally batch\n"+j.Batch+"\n"), j.File.Name+"."+j.Batch)
	if err != nil {
		return err
	}
	if used {
		rest, err := j.describeRest(ctx, j.Batch)
		return errors.Join(err, fmt.Errorf("the batch %s %w, by an earlier release, and nothing was sent. %s Another payment needs another name", j.Batch, ErrSentBefore, rest))
	}
	if j.Again || j.Repeats != "" {
		return j.checkInterrupted(ctx, state)
	}
	sent, err := j.findTrace(ctx, ledger.Digest(commands[:]), slices.Concat([]byte("tally bulk\n"), commands[:]), j.File.Name)
	if err == nil && !sent {
		sent, err = askFor[bool](ctx, j, ledger.BoundFileQuery(ledger.Digest(commands[:])))
	}
	if err != nil || !sent {
		return err
	}
	rest, err := j.describeRest(ctx, "")
	if _, err := os.Stat(j.File.Name + ".progress"); err == nil {
		rest += fmt.Sprintf(" If %s.progress is left from another file of this name, delete it.", j.File.Name)
	}
	return errors.Join(err, fmt.Errorf("%s %w, by an earlier release, and nothing was sent. %s To pay every line once more, add --again", j.File.Name, ErrSentBefore, rest))
}

// checkInterrupted refuses a file that an earlier release left half paid, unless that is waived by its index or a batch has sent the file since.
func (j *Job) checkInterrupted(ctx context.Context, state standing) error {
	row, err := j.attemptRow(ctx, "", 0)
	if err != nil || row.Done == 0 || row.Began < j.WaiveBefore || state.Twin != 0 {
		return err
	}
	if row.Done >= row.Lines {
		if refused, _, err := j.stillRefused(ctx, "", row); err != nil || refused == 0 {
			return err
		}
	}
	rest, err := j.describeRest(ctx, "")
	return errors.Join(err, fmt.Errorf("%s %w, by an earlier release, and nothing was sent. %s To pay every line once more, add --waive-before %d", j.File.Name, ErrSentBefore, rest, row.Began+1))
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
	sum := sha256.Sum256(append(claim, j.Cluster.Name()...))
	account, err := j.Cluster.Balance(ctx, binary.BigEndian.Uint64(sum[:])|1<<63, j.fresh)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrDenied) {
		return false, nil
	}
	return err == nil && account.Owner == j.Cluster.Name(), err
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
