package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"tally/client"
	"tally/ledger"
)

// record is what the ledger knows of a file: a row for its first attempt, and one for each retry. A retry sends
// exactly the lines that the attempt before it refused, so no line is booked by two. Rows are never forgotten.
type record []ledger.FileProgress

func finished(p ledger.FileProgress) bool { return p.Round > 0 && p.Done == p.Lines }

func keyOf(purpose string, parts ...[]byte) ledger.Digest {
	sum := sha256.Sum256(slices.Concat(append([][]byte{[]byte("tally bulk " + purpose + "\n")}, parts...)...))
	return ledger.Digest(sum[:])
}

// key names the row of an attempt, counted from 0.
func (j *Job) key(attempt int) ledger.Digest {
	if attempt == 0 && j.Batch == "" {
		return ledger.Digest(j.commands[:])
	}
	return keyOf("attempt", j.commands[:], binary.BigEndian.AppendUint32(nil, uint32(attempt)), []byte(j.Batch))
}

func (j *Job) askProgress(ctx context.Context, key ledger.Digest) (ledger.FileProgress, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	p, _, err := client.AskLedger[ledger.FileProgress](ctx, j.Client.Reader, ledger.FileQuery(key), client.Freshness{Barrier: true})
	return p, err
}

func (j *Job) readRecord(ctx context.Context) (rows record, _ error) {
	for {
		p, err := j.askProgress(ctx, j.key(len(rows)))
		if err != nil || p.Round == 0 {
			return rows, err
		}
		if rows = append(rows, p); !retriable(p) {
			return rows, nil
		}
	}
}

// retriable is false for a later round of an earlier release, whose refusals need not be all that is unpaid.
func retriable(p ledger.FileProgress) bool { return finished(p) && p.Refused > 0 && p.Round == 1 }

// bindBatch ties a batch's name to the file's commands, so that a mended file is not paid under it once more.
// It begins a row that never gets a line, and whose count of lines is 31 bits of the digest.
func (j *Job) bindBatch(ctx context.Context) error {
	unnamed, err := j.askProgress(ctx, ledger.Digest(j.commands[:]))
	if err != nil {
		return err
	}
	if unnamed.Round > 0 && !finished(unnamed) && unnamed.Overlap != ledger.SkipOverlap {
		return fmt.Errorf("%s %w without --batch, and that run is not finished. Nothing was sent. Finish it first: run this without --batch. "+
			"But if you have paid its other lines from a new file, leave it unfinished: change a memo in it, and send it with --batch", j.File.path, ErrSentBefore)
	}
	result, err := j.book(ctx, ledger.BeginFile{File: keyOf("batch", []byte(j.Batch)), Round: 1, Lines: binary.BigEndian.Uint32(j.commands[:]) | 1})
	if err == nil && result.Code == ledger.Invalid {
		return fmt.Errorf("the batch %s %w, with other commands, and this run has sent nothing. Another payment needs another name. "+
			"A mended file needs one too, and must hold only lines that are not booked", j.Batch, ErrSentBefore)
	}
	return refusedToBegin(result, err)
}

func (j *Job) book(ctx context.Context, begin ledger.BeginFile) (ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	booking, err := j.Client.Book(ctx, begin, "")
	return booking.Outcome, err
}

func refusedToBegin(result ledger.Result, err error) error {
	if code := result.Code; err == nil && code != ledger.OK {
		return fmt.Errorf("%w: the ledger refused to begin the file, and nothing was sent: %v (%s)", ErrStuck, code, code.Meaning())
	}
	return err
}

// refusal is the entry of a line that was not booked.
type refusal struct {
	index  uint64
	result ledger.Result
}

// place is that of its line among the file's commands.
func (r refusal) place() int { return int(r.result.Done) - 1 }

// refusalsOf follows a row's chain of refusals as far as its entries can be read, and gives them oldest first.
// It keeps the results that it reads in known.
func (j *Job) refusalsOf(ctx context.Context, p ledger.FileProgress, known map[uint64]ledger.Result) (chain []refusal, err error) {
	for index := p.Refusal; index != 0; {
		result, have := known[index]
		if !have {
			if result, err = j.readRefusal(ctx, index); err != nil {
				break
			}
			known[index] = result
		}
		chain, index = append(chain, refusal{index, result}), result.Refusal
	}
	slices.Reverse(chain)
	if err == nil && len(chain) != int(p.Refused) {
		err = fmt.Errorf("%w: %d refusals are linked, and %d counted", client.ErrUnverified, len(chain), p.Refused)
	}
	return chain, err
}

func (j *Job) readRefusal(ctx context.Context, index uint64) (ledger.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	found, err := j.Client.Entry(ctx, index, client.Freshness{MinIndex: index + 1})
	if err != nil {
		return ledger.Result{}, err
	}
	result, err := ledger.ParseResult(found.Result)
	if err != nil || result.Code.Booked() || result.Done == 0 || int(result.Done) > len(j.File.lines) || result.Refusal >= index {
		return result, fmt.Errorf("%w: entry %d is no refusal of a line of this file", client.ErrUnverified, index)
	}
	return result, nil
}

// summarize takes the counts from the ledger, since other runs may have done some of the lines.
func (j *Job) summarize(ctx context.Context, rows record, known map[uint64]ledger.Result, s *Summary) {
	first, last := rows[0], rows[len(rows)-1]
	s.Started, s.Done, s.Booked, s.RefusedCount = true, int(first.Done), int(first.Booked), int(first.Refused)
	for _, retry := range rows[1:] {
		s.Booked, s.RefusedCount = s.Booked+int(retry.Booked), s.RefusedCount-int(retry.Booked+retry.Repeated)
	}
	s.BookedBefore = s.Done - s.Booked - s.RefusedCount
	chain, _ := j.refusalsOf(ctx, last, known) // The count shows that some are missing.
	if len(rows) > 1 && !finished(last) {
		before, _ := j.refusalsOf(ctx, rows[len(rows)-2], known)
		chain = append(chain, slices.DeleteFunc(before, func(r refusal) bool { return r.result.Done <= last.Done })...)
	}
	for _, r := range chain {
		s.Refused = append(s.Refused, Refusal{j.File.lines[r.place()].number, r.index, r.result.Code.String()})
	}
}
