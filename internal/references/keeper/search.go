package keeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/references"
	"tally/internal/replica"
	"tally/machine"
	"tally/verify"
)

// How long pages may take to come from the disk. A batch's other commands wait for its search, and a peer's link for a check.
const (
	searchPatience = 50 * time.Millisecond
	checkPatience  = 10 * time.Millisecond
	queryPatience  = 2 * time.Second
	askPatience    = queryPatience + time.Second // for another voter's
)

const (
	// leastLifeMS is the least time that a search must have left for its batch to be ordered in.
	leastLifeMS = 1000
	// usualLifeMS is what a search is given if this voter has the runs for it. The rest of a run's grace lets the others index it.
	usualLifeMS = 2 * leastLifeMS
	// safePrefixes keep a search within an entry's limit, though each prefix finds a payment and its returns.
	safePrefixes = 8192
	// maxUnstored bounds the rows that wait in every node's memory for two voters to write them.
	maxUnstored = 1 << 24
)

// Why a command is left out of a batch. Its sender tries again, or tries another voter.
var (
	errNotWhole = errors.New("this voter cannot look up old references until it has all its runs; send the command to another, under the same id")
	errUnread   = errors.New("this voter could not look up the command's reference just now; send it again under the same id")
	errNoSecond = errors.New("no second voter can look up old references just now; send the command again under the same id")
	errUnstored = errors.New("no two voters have written the newest runs of references, so no further ones are taken; send the command again under the same id")
)

// need is the prefixes of one entry: those up to end that no earlier one has.
type need struct{ entry, end int }

// draft is a search, and the entries that it is for.
type draft struct {
	references.Search
	made     bool
	count    int
	needs    []need
	prefixes []references.Prefix
	why      error // an entry is left out whose prefixes the search does not list
}

// Search implements voter.Searcher.
func (k *Keeper) Search(entries []byte) (search []byte, refused []error) {
	d := k.draft(entries)
	return d.finish()
}

func (k *Keeper) draft(entries []byte) (d draft) {
	view := k.cfg.View()
	c := view.Runs
	if c == nil {
		return d
	}
	if d.count, d.needs, d.prefixes = needsOf(c.Keys, entries); len(d.needs) == 0 {
		return d
	}
	if unstored(c) > maxUnstored {
		d.why = errUnstored
		return d
	}
	next := k.sharedReach(needed(view, usualLifeMS))
	d.Search, d.made, d.why = k.folder.SearchBefore(c.First, next, slices.Clone(d.prefixes), searchPatience), true, errUnread
	if d.Size() > verify.MaxPayload {
		d.Search = k.folder.SearchBefore(c.First, next, slices.Clone(d.prefixes[:min(len(d.prefixes), safePrefixes)]), searchPatience)
	}
	if d.date(view, d.Next); d.shortLived(view) {
		// What is left is commands of owners that have nothing in any sealed run.
		d.Search, d.why = references.Search{}, errNotWhole
		d.date(view, c.Next())
	}
	return d
}

// date has the search expire before a run may leave memory.
func (d *draft) date(view *replica.View, number uint64) {
	run, _ := view.Runs.Run(number)
	d.Until, d.IfClaimed = view.Runs.KeptUntil(number, view.Time, view.EntryTime), !run.Stored() && view.Facts.Rules() >= verify.SeventhRules
}

func (d *draft) shortLived(now *replica.View) bool { return d.Until < now.Time+leastLifeMS }

func (d *draft) finish() (search []byte, refused []error) {
	start := 0
	for _, n := range d.needs {
		if !d.made || slices.ContainsFunc(d.prefixes[start:n.end], func(p references.Prefix) bool { return !d.Lists(p) }) {
			if refused == nil {
				refused = make([]error, d.count)
			}
			refused[n.entry] = d.why
		}
		start = n.end
	}
	if !d.made {
		return nil, refused
	}
	return d.Append(nil), refused
}

// needed is the first run that stays in memory for some time after a view. A search must have all before it.
func needed(view *replica.View, lifeMS int64) uint64 {
	c := view.Runs
	next := c.Resident
	for next < c.Next() && c.Runs[next-c.First].Stored() && c.Runs[next-c.First].Until < view.Time+lifeMS {
		next++
	}
	return next
}

func needsOf(keys references.Keys, entries []byte) (count int, needs []need, prefixes []references.Prefix) {
	for ; len(entries) > 0; count++ {
		kind, submitter, command, rest, err := verify.CutEntry(entries)
		if err != nil {
			return 0, nil, nil // The voter makes no batch of these bytes.
		}
		if entries = rest; kind == verify.KindCommand && references.Concerns(command) {
			prefixes = keys.OfCommand(prefixes, verify.Owner(string(submitter)), command)
			needs = append(needs, need{count, len(prefixes)})
		}
	}
	return count, needs, prefixes
}

func unstored(c *references.Catalog) (rows int) {
	for _, run := range c.Runs[c.Resident-c.First:] {
		if !run.Stored() {
			rows += run.Rows
		}
	}
	return rows
}

// Searched gives a query with all that the runs have for it. A node that lacks them needs two voters that find the same:
// a client takes two voters' equal answers for true, and both must not come from one disk.
func (k *Keeper) Searched(ctx context.Context, caller machine.Caller, query []byte) ([]byte, error) {
	searched, next := query, uint64(0)
	// A slow search may outlast a run's last second in memory, and is then made again.
	for view := k.cfg.View(); view.Runs != nil && needed(view, leastLifeMS) > next; view = k.cfg.View() {
		c := view.Runs
		wanted := references.Search{First: c.First, Next: needed(view, leastLifeMS), Prefixes: c.Keys.OfQuery(nil, caller, query)}
		if len(wanted.Prefixes) == 0 || wanted.Next == wanted.First {
			break
		}
		slices.Sort(wanted.Prefixes)
		wanted.Prefixes = slices.Compact(wanted.Prefixes)
		s := k.searchForReader(ctx, &wanted)
		if !answers(&s, &wanted) {
			return nil, errors.New("older references are on the voters' disks, and no two voters could search them and agree just now")
		}
		searched, next = c.Keys.Searched(query, &s), s.Next
	}
	return searched, nil
}

func (k *Keeper) searchForReader(ctx context.Context, wanted *references.Search) (s references.Search) {
	ctx, cancel := context.WithTimeout(ctx, askPatience)
	defer cancel()
	k.asReader(ctx, func() {
		if s = k.folder.Search(wanted.First, slices.Clone(wanted.Prefixes), queryPatience); !answers(&s, wanted) {
			s = k.searchByTwo(ctx, wanted)
		}
	})
	return s
}

// asReader makes a reader's search, unless ctx ends first. Few are under way at once, so that readers take little of a voter's disk or connections.
func (k *Keeper) asReader(ctx context.Context, search func()) {
	select {
	case k.queries <- struct{}{}:
		defer func() { <-k.queries }()
		search()
	case <-ctx.Done():
	}
}

func answers(s, wanted *references.Search) bool {
	return s.First == wanted.First && s.Next >= wanted.Next && slices.Equal(s.Prefixes, wanted.Prefixes)
}
