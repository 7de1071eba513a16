package bulk

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tally/ledger"
)

// waiver is the equal payments that the user has said should not stop this file.
type waiver struct {
	// named is the index below which all is waived by its number, or was when a run of this very file began.
	// below is at least that, and takes in Again and Repeats.
	named, below uint64
	// repeated is the batch that Repeats names, whose own lines are waived too.
	repeated ledger.BatchState
	// suspects are the batches whose name the user may have meant. Again does not cover their lines.
	suspects []suspect
}

// searchFrom is the index below which no payment can stop a line that the ledger's notes let pass.
func (w waiver) searchFrom() uint64 {
	from := w.below
	for _, s := range w.suspects {
		if s.unlisted {
			from = min(from, max(w.named, s.Began))
		}
	}
	return from
}

type suspect struct {
	ledger.OpenBatch
	open     bool
	unlisted bool // it is closed, and lines of it are forgotten
}

func (s suspect) String() string {
	if s.open {
		return "the batch " + s.Name + ", which is unfinished"
	}
	return "the batch " + s.Name + ", which has nearly the same name"
}

func (j *Job) readWaiver(ctx context.Context, state standing, began uint64) (w waiver, err error) {
	if index := max(j.WaiveBefore, j.CheckedBefore); index > state.index {
		return w, fmt.Errorf("the index %d lies past the end of the log, which is at %d, and nothing was sent", index, state.index)
	}
	if w.named = j.WaiveBefore; j.sameFile(state) {
		w.named = max(w.named, state.Waived)
	}
	w.below = w.named
	if j.Repeats != "" {
		if w.repeated, err = j.readOther(ctx, j.Repeats); err != nil {
			return w, err
		} else if w.repeated.Began == 0 || w.repeated.Began >= began {
			return w, fmt.Errorf("--repeats %s names no earlier batch of yours, and nothing was sent", j.Repeats)
		}
		w.below = max(w.below, w.repeated.Began+1)
	}
	if j.Again {
		w.below = max(w.below, began)
		w.suspects, err = j.findSuspects(ctx, state)
	}
	return w, err
}

func (j *Job) readOther(ctx context.Context, batch string) (ledger.BatchState, error) {
	return askFor[ledger.BatchState](ctx, j, ledger.BatchQuery(batch, ledger.Digest{}))
}

func (j *Job) listBatches(ctx context.Context, query []byte) ([]ledger.OpenBatch, error) {
	answer, err := j.ask(ctx, query)
	if err != nil {
		return nil, err
	}
	return ledger.ParseOpenBatches(answer)
}

// findSuspects gives the other batches that are unfinished, or have all but this one's name.
func (j *Job) findSuspects(ctx context.Context, state standing) (suspects []suspect, _ error) {
	for after, more := uint64(0), true; more; {
		page, err := j.listBatches(ctx, ledger.OpenBatchesQuery(after))
		if err != nil {
			return nil, err
		}
		for _, b := range page {
			suspects, after = append(suspects, suspect{OpenBatch: b, open: true}), b.Began
		}
		more = len(page) == ledger.MaxOpenBatches
	}
	if state.marked {
		newest, err := j.listBatches(ctx, ledger.NewestBatchesQuery())
		if err != nil {
			return nil, err
		}
		for _, b := range newest {
			if b.Name != j.Batch && mistyped(b.Name, j.Batch) && !slices.Contains(suspects, suspect{OpenBatch: b, open: true}) {
				other, err := j.readOther(ctx, b.Name)
				if err != nil {
					return nil, err
				}
				suspects = append(suspects, suspect{OpenBatch: b, unlisted: other.Unlisted > 0})
			}
		}
	}
	return slices.DeleteFunc(suspects, func(s suspect) bool { return s.Name == j.Batch || s.Name == j.Repeats || s.Booked == 0 }), nil
}

var numbers, notLetters = regexp.MustCompile(`\d+`), regexp.MustCompile(`[^a-z]`)

// mistyped says that two names have the same numbers, and differ at most in case, punctuation, leading zeros, and
// a letter that is left out or has changed places with the next. A letter that is replaced may be the next in a series, as from jun to jul.
func mistyped(a, b string) bool {
	x, y := numbers.FindAllString(a, -1), numbers.FindAllString(b, -1)
	runTogether := strings.Join(x, "") == strings.Join(y, "")
	if !runTogether && !slices.EqualFunc(x, y, func(m, n string) bool { return ledger.Unpadded(m) == ledger.Unpadded(n) }) {
		return false
	}
	a, b = notLetters.ReplaceAllString(strings.ToLower(a), ""), notLetters.ReplaceAllString(strings.ToLower(b), "")
	if len(a) < len(b) {
		a, b = b, a
	}
	for b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	return a == "" || a[1:] == b || len(a) >= 2 && a[1:2]+a[:1]+a[2:] == b
}

// lists says whether an entry is among a batch's booked lines.
func lists(booked []ledger.BookedLine, entry uint64) bool {
	_, has := slices.BinarySearchFunc(booked, entry, func(line ledger.BookedLine, entry uint64) int { return cmp.Compare(line.Entry, entry) })
	return has
}

// excuseRepeats replaces each entry that is a line of the repeated batch by the newest equal payment that it hides, or zero.
func (j *Job) excuseRepeats(ctx context.Context, c *comparison, left []uint32, entries []uint64) (err error) {
	if c.repeatedLines, err = j.listBooked(ctx, j.Repeats, c.repeated); err != nil {
		return err
	}
	excused := func(entry uint64) bool { return entry < c.before.index && lists(c.repeatedLines, entry) }
	var places []uint32
	for i, entry := range entries {
		if excused(entry) {
			places, c.excused = append(places, left[i]), max(c.excused, entry+1)
		}
	}
	if places == nil {
		return nil
	}
	hidden, err := j.findEquals(ctx, j.Repeats, places)
	if err != nil {
		return err
	}
	// Those may be this batch's own lines, even ones that another sender has just booked.
	state, err := j.readState(ctx)
	if err != nil {
		return err
	}
	own, err := j.listBooked(ctx, j.Batch, state.BatchState)
	for i, entry := range entries {
		if !excused(entry) {
			continue
		}
		if entries[i], hidden = hidden[0], hidden[1:]; excused(entries[i]) || lists(own, entries[i]) {
			entries[i] = 0
		}
	}
	return err
}

// checkSuspects stops a file that repeats a batch which the user may have meant to finish. It names all such, since one flag must cover them.
func (j *Job) checkSuspects(ctx context.Context, w waiver, twin uint64, left []uint32, entries []uint64) error {
	var repeated []string
	var flag string
	stopping, newest := map[uint64]bool{}, max(twin, slices.Max(entries))
	for _, s := range w.suspects {
		if newest < max(s.Began, w.named) {
			continue
		}
		state, err := j.readOther(ctx, s.Name)
		if err != nil {
			return err
		}
		booked, err := j.listBooked(ctx, s.Name, state)
		if err != nil {
			return err
		}
		before := len(stopping)
		for _, entry := range append(slices.Clip(entries), twin) {
			unlisted := state.Unlisted > 0 && entry > s.Began && (len(booked) == 0 || entry < booked[0].Entry) // It may be among the forgotten lines.
			if w.named <= entry && entry < w.below && (entry == s.Began || unlisted || lists(booked, entry)) {
				stopping[entry] = true
			}
		}
		if len(stopping) > before {
			repeated, flag = append(repeated, s.String()), "--repeats "+s.Name
		}
	}
	if repeated == nil {
		return nil
	} else if len(repeated) > 1 || j.Repeats != "" {
		flag = fmt.Sprint("--waive-before ", slices.Max(slices.Collect(maps.Keys(stopping)))+1)
	}
	j.listOverlaps(left, entries, func(entry uint64) bool { return stopping[entry] })
	return fmt.Errorf("%s %w, and %s. It repeats %s, and --again does not cover that. If you meant such a batch, give its name. If these are further payments, add %s",
		j.File.Name, ErrOverlap, j.nothingSent(), strings.Join(repeated, ", and "), flag)
}
