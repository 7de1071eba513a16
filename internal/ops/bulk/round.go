package bulk

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// round is one pass through a file whose progress the ledger keeps. Lines count from 1, whatever their place in the text.
type round struct {
	*Job
	number   uint32
	choice   ledger.OverlapChoice
	contents []ledger.Digest // of each line, or zero if it is not known by them
	paid     []uint64        // for each line, the entry that booked it from another file, or zero
	refusals map[uint64]refusal
}

// refusal is a refused line with the link to the one before.
type refusal struct {
	Refusal
	before uint64
}

func (j *Job) askProgress(ctx context.Context) (ledger.FileProgress, error) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	p, _, err := client.AskLedger[ledger.FileProgress](ctx, j.Client.Reader, ledger.FileQuery(j.digest), client.Freshness{Barrier: true})
	return p, err
}

func (j *Job) sendRound(ctx context.Context, p ledger.FileProgress, s *Summary) error {
	r := &round{Job: j, number: p.Round, choice: j.Choice, contents: contentsOf(j.File.lines), paid: make([]uint64, len(j.File.lines)), refusals: map[uint64]refusal{}}
	unreported := j.marked(p.Round) && cmp.Or(j.Choice, p.Overlap) == p.Overlap
	switch finished := p.Round > 0 && p.Done == p.Lines; {
	case finished && (j.Choice == ledger.RefuseOverlap || unreported):
		r.summarize(ctx, p, s)
		s.Earlier = s.Done
		if unreported {
			return nil
		}
		return fmt.Errorf("%s %w, from entry %d on, and this run has sent nothing. "+
			"To send only the lines that were not booked, add --skip-paid. To pay it a second time, add --again", j.File.path, ErrSentBefore, p.Began)
	case finished || p.Round == 0:
		r.number, p = p.Round+1, ledger.FileProgress{Forgotten: p.Forgotten, Unseen: p.Forgotten != 0}
	default:
		r.choice = cmp.Or(j.Choice, p.Overlap)
	}
	if r.choice != ledger.PayAgain && r.number == 1 {
		if err := j.checkUnclaimed(ctx); err != nil {
			return err
		}
	}
	if r.choice != ledger.PayAgain {
		if err := r.checkOverlap(ctx, p, s); err != nil {
			return err
		}
	}
	done, err := r.begin(ctx, s)
	if err != nil {
		return err
	}
	s.Earlier = int(done)
	done, err = r.sendLines(ctx, done)
	if err != nil {
		// The counts matter most after an interruption, but the user should not have to wait long for them.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), min(j.Patience, 2*time.Second))
		defer cancel()
	}
	p, unread := j.askProgress(ctx)
	if unread != nil || p.Round != r.number {
		return cmp.Or(err, fmt.Errorf("%d lines are done, but their outcome cannot be read: %w", done, cmp.Or(unread, ErrSentBefore)))
	}
	r.summarize(ctx, p, s)
	return err
}

// contentsOf tells equal lines of one file apart by counting them, so that a file may pay the same amount twice.
// The memo is left out: mending it must not make a payment new.
func contentsOf(lines []line) []ledger.Digest {
	contents, seen := make([]ledger.Digest, len(lines)), map[ledger.Digest]uint32{}
	var b []byte
	for i, l := range lines {
		if !l.anonymous() {
			continue
		}
		b = ledger.AppendContents(b[:0], l.parsed())
		sum := sha256.Sum256(b)
		first := ledger.Digest(sum[:])
		sum = sha256.Sum256(binary.BigEndian.AppendUint32(append(b[:0], first[:]...), seen[first]))
		contents[i] = ledger.Digest(sum[:])
		seen[first]++
	}
	return contents
}

// checkOverlap finds which of the lines that are left were booked from another file, and stops unless the user has chosen.
// The ledger checks each line again in its turn, so a race with another run pays nothing twice.
func (r *round) checkOverlap(ctx context.Context, p ledger.FileProgress, s *Summary) error {
	var asked []int
	for i := int(p.Done); i < len(r.contents); i++ {
		if r.contents[i] != (ledger.Digest{}) {
			asked = append(asked, i)
		}
	}
	if len(asked) == 0 {
		return nil
	}
	if err := r.findPaid(ctx, asked); err != nil {
		return err
	}
	// Lines that an interrupted run had on their way may have been booked meanwhile, and those are no overlap.
	now, err := r.askProgress(ctx)
	if err != nil {
		return err
	}
	if now.Round == r.number {
		clear(r.paid[:min(int(now.Done), len(r.paid))])
	}
	for i, entry := range r.paid {
		if entry != 0 {
			s.Overlaps = append(s.Overlaps, Overlap{r.File.lines[i].number, entry, ledger.Describe(r.File.lines[i].parsed())})
		}
	}
	switch {
	case len(s.Overlaps) > 0 && r.choice == ledger.RefuseOverlap:
		return fmt.Errorf("%s %w in %d of its %d lines, and this run has sent nothing. To leave those lines out, add --skip-paid. To pay them a second time, add --again",
			r.File.path, ErrOverlap, len(s.Overlaps), len(r.paid))
	case (p.Unseen || now.Forgotten != p.Forgotten && p.Round == 0) && !r.New:
		return r.unseen("the ledger no longer knows the lines that you sent up to " + time.UnixMilli(now.Forgotten).UTC().Format(time.RFC3339))
	}
	return nil
}

func (r *round) findPaid(ctx context.Context, lines []int) error {
	barrier, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	fresh, err := r.Client.Barrier(barrier)
	if err != nil {
		return err
	}
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(4) // so that a far voter does not cost a round trip for each part
	for part := range slices.Chunk(lines, ledger.MaxLinesQuery) {
		asking.Go(func() error {
			contents := make([]ledger.Digest, len(part))
			for i, line := range part {
				contents[i] = r.contents[line]
			}
			entries, err := r.askLines(ctx, contents, fresh)
			for i, entry := range entries {
				r.paid[part[i]] = entry
			}
			return err
		})
	}
	return asking.Wait()
}

func (r *round) askLines(ctx context.Context, contents []ledger.Digest, fresh client.Freshness) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	answer, err := r.Client.Query(ctx, ledger.LinesQuery(contents), fresh)
	if err != nil {
		return nil, err
	}
	return ledger.ParseLines(answer.Data, len(contents))
}

// begin starts the round, or joins it, and returns how far it has got.
func (r *round) begin(ctx context.Context, s *Summary) (done uint32, _ error) {
	if err := r.mark(r.number); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	booking, err := r.Client.Book(ctx, ledger.BeginFile{File: r.digest, Round: r.number, Lines: uint32(len(r.paid)), Overlap: r.choice}, "")
	if err != nil {
		return 0, err
	}
	if code := booking.Outcome.Code; code != ledger.OK {
		r.Reported()
		return 0, fmt.Errorf("%w: the ledger refused to begin the file, and nothing was sent: %v (%s)", ErrStuck, code, code.Meaning())
	}
	s.Started = true
	return booking.Outcome.Done, nil
}

// summarize takes the counts from the ledger, since other runs may have done some of the lines.
func (r *round) summarize(ctx context.Context, p ledger.FileProgress, s *Summary) {
	s.Started, s.Done, s.Booked, s.RefusedCount = true, int(p.Done), int(p.Booked), int(p.Refused)
	s.BookedBefore = s.Done - s.Booked - s.RefusedCount
	for index := p.Refusal; index != 0; {
		found, known := r.refusals[index]
		if !known {
			found, known = r.readRefusal(ctx, index)
		}
		if !known || found.before >= index {
			break
		}
		s.Refused, index = append(s.Refused, found.Refusal), found.before
	}
	slices.Reverse(s.Refused)
}

func (r *round) readRefusal(ctx context.Context, index uint64) (refusal, bool) {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	found, err := r.Client.Entry(ctx, index, client.Freshness{MinIndex: index + 1})
	if err != nil {
		return refusal{}, false
	}
	result, err := ledger.ParseResult(found.Result)
	if err != nil || result.Done == 0 || int(result.Done) > len(r.paid) {
		return refusal{}, false
	}
	return r.refusalOf(index, result), true
}

func (r *round) refusalOf(index uint64, result ledger.Result) refusal {
	return refusal{Refusal{r.File.lines[result.Done-1].number, index, result.Code.String()}, result.Refusal}
}
