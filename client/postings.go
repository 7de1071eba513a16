package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/base/pipeline"
	"tally/ledger"
	"tally/verify"
)

// PostedEntry is an entry of a ledger with what it did to accounts.
type PostedEntry struct {
	Index uint64
	// Hidden is as in a [Movement]. Such an entry has only its Index, Time and Postings.
	Hidden bool
	Entry  verify.Entry
	Result []byte
	// Time is zero before the switch, and for a barrier, membership, checkpoint or state hash.
	Time time.Time
	// Command is nil if the entry is no ledger command.
	Command  ledger.Command
	Postings []ledger.Posting
}

// PostedBatch has all entries that the reader may see from the batch before up to an index. There may be none.
type PostedBatch struct {
	Entries []PostedEntry
	// Next is that index, where to resume.
	Next uint64
	// End is how far the log is known to go.
	End uint64
}

// Postings is [Reader.Tail] for a ledger, with each entry's postings decoded from proved data.
// Without the reader role it yields only the entries that touched the owner's accounts, with the postings of those accounts.
func (r *Reader) Postings(ctx context.Context, query TailQuery) iter.Seq2[PostedBatch, error] {
	return func(yield func(PostedBatch, error) bool) {
		stream := r.ownPostings
		if r.readsAll() {
			stream = r.allPostings
		}
		err := r.requireLedger()
		if err == nil {
			err = stream(r.keepingProofs(ctx), query, func(b PostedBatch) bool { return yield(b, nil) })
		}
		if err != nil {
			yield(PostedBatch{}, err)
		}
	}
}

func (r *Reader) allPostings(ctx context.Context, query TailQuery, yield func(PostedBatch) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	d := &poster{Reader: r, known: assets{}}
	jobs := func(yield func(pipeline.Job[PostedBatch]) bool) {
		for batch, err := range r.Tail(ctx, query) {
			if !yield(pipeline.Task(func() (PostedBatch, error) { return d.post(ctx, batch, err) })) {
				return
			}
		}
	}
	for posted, err := range pipeline.InOrder(ctx, readsAhead, jobs) {
		if err != nil || !yield(posted) {
			cancel() // The loop waits for the tail, which may have nothing to send.
			return err
		}
	}
	return nil
}

// poster decodes the batches of a tail, several at once.
type poster struct {
	*Reader
	mu    sync.RWMutex
	known assets
}

func (d *poster) post(ctx context.Context, batch Batch, err error) (PostedBatch, error) {
	if err != nil {
		return PostedBatch{}, err
	}
	entries, learnt := make([]PostedEntry, len(batch.Outcomes)), assets{}
	for i, outcome := range batch.Outcomes {
		entries[i] = postedEntry(batch.First+uint64(i), batch.Entries.Entry(i), verify.ParseOutcome(outcome))
		if len(learnt) < knownAssets/readsAhead {
			learnt.noteOpen(entries[i])
		}
	}
	d.mu.RLock()
	lacking := learnt.fill(d.known.fill(linedPostings(entries)))
	d.mu.RUnlock()
	posted := PostedBatch{entries, batch.First + uint64(len(entries)), batch.Certificate.Size}
	if err := d.fetchAssets(ctx, learnt, lacking, Freshness{MinIndex: posted.postedUntil()}); err != nil {
		return PostedBatch{}, err
	}
	learnt.fill(lacking)
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.known) > knownAssets {
		clear(d.known)
	}
	maps.Copy(d.known, learnt)
	return posted, nil
}

// postedUntil is the index after the last entry that has postings. No state hash may have passed the later ones.
func (b PostedBatch) postedUntil() uint64 {
	for _, e := range slices.Backward(b.Entries) {
		if len(e.Postings) > 0 {
			return e.Index + 1
		}
	}
	return 0
}

func postedEntry(index uint64, entry verify.Entry, outcome verify.Outcome) PostedEntry {
	e := PostedEntry{Index: index, Entry: entry, Result: outcome.Result}
	if outcome.Stamped && (entry.Kind.AwaitsStateHash() || len(outcome.Lines) > 0) {
		e.Time = time.UnixMilli(outcome.Time).UTC()
	}
	if entry.Kind == verify.KindCommand {
		e.Command, _ = ledger.ParseCommand(entry.Command) // What is no command has no postings.
	}
	e.Postings = ledger.Postings(e.Command, outcome)
	return e
}

// assets are those of accounts, which never change.
type assets map[uint64]unique.Handle[string]

// knownAssets is how many a stream of the whole log remembers, in about 75 MB.
const knownAssets = 3 << 20

func (known assets) noteOpen(e PostedEntry) {
	plain, _ := ledger.Unwrap(e.Command)
	open, opens := plain.(ledger.Open)
	for i := 0; opens && i < len(e.Postings); i++ {
		if p, asset := e.Postings[i], unique.Make(open.Asset); p.Account == open.Account {
			for n := range uint64(p.More) + 1 {
				known[p.Account+n] = asset
			}
		}
	}
}

// linedPostings leaves out those from before the switch, which are of the unnamed asset.
func linedPostings(entries []PostedEntry) (postings []*ledger.Posting) {
	for i := range entries {
		for j := range entries[i].Postings {
			if p := &entries[i].Postings[j]; p.Lined {
				postings = append(postings, p)
			}
		}
	}
	return postings
}

// fill gives postings their assets, and returns those whose accounts it does not know.
func (known assets) fill(postings []*ledger.Posting) []*ledger.Posting {
	return slices.DeleteFunc(postings, func(p *ledger.Posting) bool {
		asset, has := known[p.Account]
		if has {
			p.Asset = asset.Value()
		}
		return has
	})
}

// fetchAssets has a node prove those of the postings' accounts.
func (r *Reader) fetchAssets(ctx context.Context, known assets, postings []*ledger.Posting, fresh Freshness) error {
	lacking := make([]uint64, len(postings))
	for i, p := range postings {
		lacking[i] = p.Account
	}
	slices.Sort(lacking)
	for numbers := range slices.Chunk(slices.Compact(lacking), proofpb.MaxListed) {
		page, err := r.accountsPage(ctx, &tallyv1.ListAccountsRequest{Numbers: numbers}, fresh)
		if err != nil {
			return err
		}
		for _, a := range page.Accounts {
			known[a.Number] = unique.Make(a.Asset)
		}
	}
	return nil
}
