package keeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/references"
	"tally/machine"
	"tally/verify"
)

// How long pages may take to come from the disk. A batch's other commands wait for its search, and a peer's link for a check.
const (
	searchPatience = 50 * time.Millisecond
	checkPatience  = 10 * time.Millisecond
	queryPatience  = 2 * time.Second
)

const (
	// leastLifeMS is the least time that a search must have left for its batch to be ordered in.
	leastLifeMS = 1000
	// safePrefixes keep a search within an entry's limit, though each prefix finds a payment and its returns.
	safePrefixes = 8192
	// maxUnstored bounds the rows that wait in every node's memory for two voters to write them.
	maxUnstored = 1 << 24
)

// Why a command is left out of a batch. Its sender tries again, or tries another voter.
var (
	errNotWhole = errors.New("this voter cannot look up old references until it has all its runs; send the command to another, under the same id")
	errUnread   = errors.New("this voter could not look up the command's reference just now; send it again under the same id")
	errUnstored = errors.New("no two voters have written the newest runs of references, so no further ones are taken; send the command again under the same id")
)

// need is the prefixes of one entry: those up to end that no earlier one has.
type need struct{ entry, end int }

// Search implements voter.Searcher.
func (k *Keeper) Search(entries []byte) (search []byte, refused []error) {
	view := k.cfg.View()
	c := view.Runs
	if c == nil {
		return nil, nil
	}
	count, needs, prefixes := needsOf(c.Keys, entries)
	if len(needs) == 0 {
		return nil, nil
	}
	refuse := func(n need, why error) {
		if refused == nil {
			refused = make([]error, count)
		}
		refused[n.entry] = why
	}
	if unstored(c) > maxUnstored {
		for _, n := range needs {
			refuse(n, errUnstored)
		}
		return nil, refused
	}
	s, why := k.folder.Search(c.First, slices.Clone(prefixes), searchPatience), errUnread
	if s.Size() > verify.MaxPayload {
		s = k.folder.Search(c.First, slices.Clone(prefixes[:min(len(prefixes), safePrefixes)]), searchPatience)
	}
	if s.Until = c.KeptUntil(s.Next, view.Time, view.EntryTime); s.Until < view.Time+leastLifeMS {
		// What is left is commands of owners that have nothing in any sealed run.
		s, why = references.Search{Until: c.KeptUntil(c.Next(), view.Time, view.EntryTime)}, errNotWhole
	}
	start := 0
	for _, n := range needs {
		if slices.ContainsFunc(prefixes[start:n.end], func(p references.Prefix) bool { return !s.Lists(p) }) {
			refuse(n, why)
		}
		start = n.end
	}
	return s.Append(nil), refused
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

// Refutes implements voter.Searcher. What this voter lacks, or cannot read in time, it takes on the other's word:
// otherwise one wiped voter and one that is down would stop the log. It checks those later.
func (k *Keeper) Refutes(seat string, search []byte) bool {
	var s references.Search
	if s.Parse(search) != nil {
		return false // The ledger takes it for no search at all.
	}
	whole, err := k.folder.Verify(&s, checkPatience)
	if err != nil {
		k.dispute.Store(&dispute{seat: seat, search: s, cause: err, at: time.Now(), outcome: "ignores that batch"})
	} else if !whole {
		k.unchecked.add(uncheckedSearch{seat, s})
	}
	return err != nil
}

// Searched gives a query with all that the runs have for it. A node that lacks them needs two voters that find the same:
// a client takes two voters' equal answers for true, and both must not come from one disk.
func (k *Keeper) Searched(ctx context.Context, caller machine.Caller, query []byte) ([]byte, error) {
	view := k.cfg.View()
	c := view.Runs
	if c == nil {
		return query, nil
	}
	wanted := references.Search{First: c.First, Next: c.Resident, Prefixes: c.Keys.OfQuery(nil, caller, query)}
	for wanted.Next < c.Next() && c.Runs[wanted.Next-c.First].Stored() && c.Runs[wanted.Next-c.First].Until < view.Time+leastLifeMS {
		wanted.Next++ // It may leave memory before the ledger is asked.
	}
	if len(wanted.Prefixes) == 0 || wanted.Next == wanted.First {
		return query, nil
	}
	slices.Sort(wanted.Prefixes)
	wanted.Prefixes = slices.Compact(wanted.Prefixes)
	ctx, cancel := context.WithTimeout(ctx, queryPatience+time.Second)
	defer cancel()
	var s references.Search
	k.asReader(ctx, func() {
		if s = k.folder.Search(wanted.First, slices.Clone(wanted.Prefixes), queryPatience); !answers(&s, &wanted) {
			s = k.searchByTwo(ctx, &wanted)
		}
	})
	if !answers(&s, &wanted) {
		return nil, errors.New("older references are on the voters' disks, and no two voters could search them and agree just now")
	}
	return c.Keys.Searched(query, &s), nil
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
