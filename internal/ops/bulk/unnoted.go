package bulk

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// The ledger has no note of payments from before its version 4, nor of those that it has forgotten at a bound. They show only
// in histories, so the sender reads those (histories.go), and compares what it finds as the ledger would.

// unnoted is the owner's payments, outside the batch, that were found in a stretch of the log and that a line makes too.
type unnoted struct {
	*Job
	*comparison
	own     []ledger.BookedLine
	runs    []uint64                // of the repeated batch
	holds   map[ledger.HoldID]route // that the lines post
	amounts map[int64]bool          // of the lines
	numbers map[string]bool         // their references, as in sightings

	mu    sync.Mutex
	found map[payment]*sightings // It has a key for each payment of the lines.
}

type route struct{ from, to uint64 }

type payment struct {
	route
	amount int64
}

func paymentOf(t ledger.Transfer) payment { return payment{route{t.From, t.To}, t.Amount} }

// sightings are the newest entries that made one payment.
type sightings struct {
	newest uint64
	// under has them by their reference's text without leading zeros, which is empty for those that had none.
	// There is one for each spelling.
	under map[string][]sighting
}

type sighting struct {
	ledger.Reference
	entry uint64
	held  bool // it is a hold, which its own post does not repeat
}

// findUnnoted raises each line's entry to that of an equal payment from since up to, and without, until.
// It gives the other lines that it could not compare with all of those.
func (j *Job) findUnnoted(ctx context.Context, c *comparison, places []uint32, entries []uint64) (uncompared []Uncompared, err error) {
	if c.since >= c.until {
		return nil, nil
	}
	u := &unnoted{Job: j, comparison: c, amounts: map[int64]bool{}, numbers: map[string]bool{"": true}, found: map[payment]*sightings{}}
	if c.until > c.after.Began {
		if u.own, err = j.listBooked(ctx, j.Batch, c.after.BatchState); err != nil {
			return nil, err
		}
	}
	if u.holds, err = j.findHolds(ctx, places); err != nil {
		return nil, err
	}
	if u.runs, err = j.readRepeatedRuns(ctx, c); err != nil {
		return nil, err
	}
	routes := map[route]bool{}
	for _, place := range places {
		line := u.dueOf(place)
		u.numbers[ledger.Unpadded(line.Text)] = true
		for _, t := range line.payments {
			p := paymentOf(t)
			u.found[p], u.amounts[p.amount], routes[p.route] = nil, true, true
		}
	}
	read, err := u.readHistories(ctx, slices.SortedFunc(maps.Keys(routes), func(a, b route) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	}))
	if err != nil {
		return nil, err
	}
	for i, place := range places {
		due := u.dueOf(place)
		var why string
		for _, t := range due.payments {
			p := paymentOf(t)
			if entries[i] = max(entries[i], u.found[p].equal(due)); !u.notesSuffice(due, read.get(p.to)) {
				why = cmp.Or(why, read.lack(p.route))
			}
		}
		if line := j.line(place); why != "" && entries[i] < max(c.since, 1) {
			uncompared = append(uncompared, Uncompared{line.Row, why, ledger.Describe(line.Command())})
		}
	}
	return uncompared, nil
}

// notesSuffice says that a line cannot repeat what the ledger lacks, since that is only the posts and opens of version 4.
// Such a post had its hold's reference, which tells it from a line with another. The ledger has answered for its other spellings.
// Such an open credited an account that the sender may read, unless that is the issuer.
func (u *unnoted) notesSuffice(line due, credited *history) bool {
	return u.after.Forgotten == 0 && !u.after.Issuer && u.hiddenUntil <= u.since && line.Text != "" && credited.failure == denied
}

// ownHold leaves out the placer, since only that may post a hold.
func ownHold(id ledger.HoldID) ledger.HoldID {
	id.Placer = ""
	return id
}

// findHolds gives the accounts of the holds that some lines post, whether those stand or the lines place them.
func (j *Job) findHolds(ctx context.Context, places []uint32) (map[ledger.HoldID]route, error) {
	holds := j.holdsAmong(places)
	var posted []ledger.HoldID
	for _, place := range places {
		plain, _ := ledger.Unwrap(j.line(place).Command())
		if post, is := plain.(ledger.Post); is {
			posted = append(posted, ownHold(post.Hold))
		}
	}
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(overlapQueries)
	for _, id := range posted {
		asking.Go(func() error {
			hold, stands, err := j.findHold(ctx, id)
			if stands {
				mu.Lock()
				defer mu.Unlock()
				holds[id] = hold
			}
			return err
		})
	}
	return holds, asking.Wait()
}

// due is the payments by which a line could repeat another, and the reference under which they are compared.
type due struct {
	ledger.Reference
	payments []ledger.Transfer
	posts    bool
}

func (u *unnoted) dueOf(place uint32) (line due) {
	var plain ledger.Command
	plain, line.Reference = ledger.Unwrap(u.line(place).Command())
	if post, is := plain.(ledger.Post); is {
		if hold, placed := u.holds[ownHold(post.Hold)]; placed {
			plain, line.Text = post.Payment(hold.from, hold.to, line.Text)
			line.posts = true
		}
	}
	if ledger.MayRepeat(plain) {
		line.payments = ledger.PaymentsOf(plain)
	}
	return line
}

// post is one whose accounts are not known until its hold is found, further back in the same history.
type post struct {
	ledger.Post
	sighting
}

// note takes the next older movement of a history.
func (u *unnoted) note(h *history, m client.Movement) {
	if m.Step.Command == nil || verify.Owner(m.Entry.Submitter) != verify.Owner(u.Cluster.Name()) {
		return
	}
	plain, reference := ledger.Unwrap(m.Step.Command)
	hold, held := plain.(ledger.Hold)
	if held {
		for _, id := range []ledger.HoldID{{Index: m.Index}, {Reference: reference.Text}} {
			if p, posted := h.posts[id]; posted {
				paid, text := p.Payment(hold.From, hold.To, p.Text)
				if p.Text != "" {
					u.see(paid, p.sighting) // A line may have the post's own reference, as well as its hold's.
				}
				if text != p.Text {
					p.Reference = reference
				}
				u.see(paid, p.sighting)
				delete(h.posts, id)
			}
		}
	}
	if m.Index < u.since || m.Index >= u.until || lists(u.own, m.Index) || u.isRepeated(m) {
		return
	}
	if _, posted := u.holds[ledger.HoldID{Index: m.Index}]; held && posted { // A post does not repeat its hold.
		return
	}
	switch c := plain.(type) {
	case ledger.Post:
		if u.amounts[c.Amount] {
			h.posts[ownHold(c.Hold)] = post{c, sighting{Reference: reference, entry: m.Index}}
		}
	case ledger.Open:
		if c.From != h.query.Account { // Each of its many accounts has this entry.
			plain = ledger.Transfer{From: c.From, To: h.query.Account, Amount: c.Amount}
		}
	}
	for _, t := range ledger.PaymentsOf(plain) {
		u.see(t, sighting{reference, m.Index, held})
	}
}

// isRepeated says that a movement is a line of the batch that Repeats names.
func (u *unnoted) isRepeated(m client.Movement) bool {
	if listed := lists(u.repeatedLines, m.Index); listed || u.repeated.Unlisted == 0 {
		return listed
	}
	command, _ := ledger.ParseCommand(m.Entry.Command)
	line, is := command.(ledger.RunLine)
	return is && slices.Contains(u.runs, line.Run)
}

func (u *unnoted) see(t ledger.Transfer, seen sighting) {
	u.mu.Lock()
	defer u.mu.Unlock()
	s, wanted := u.found[paymentOf(t)]
	if !wanted {
		return
	} else if s == nil {
		s = &sightings{under: map[string][]sighting{}}
		u.found[paymentOf(t)] = s
	}
	if number := ledger.Unpadded(seen.Text); u.numbers[number] {
		if i := slices.IndexFunc(s.under[number], func(other sighting) bool { return other.Text == seen.Text }); i < 0 {
			s.under[number] = append(s.under[number], seen)
		} else if seen.entry > s.under[number][i].entry {
			s.under[number][i] = seen
		}
	}
	s.newest = max(s.newest, seen.entry)
}

// equal gives the newest entry that a line's reference does not tell apart from the line, or zero.
func (s *sightings) equal(line due) (newest uint64) {
	if s == nil {
		return 0
	} else if line.Text == "" {
		return s.newest
	}
	for _, booked := range slices.Concat(s.under[ledger.Unpadded(line.Text)], s.under[""]) {
		switch {
		case booked.Text == line.Text && line.posts && booked.held:
		case booked.Text == line.Text && !line.posts && booked.Date.Equal(line.Date):
			return 0 // The ledger will not book that reference again.
		default:
			newest = max(newest, booked.entry)
		}
	}
	return newest
}
