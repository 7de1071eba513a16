package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"tally/internal/base/wait"
	"tally/internal/retention"
	"tally/internal/storage/store"
	"tally/verify"
)

// holder is a [retention.Holder], here or behind a node's service.
type holder interface {
	Copies(ctx context.Context, quick bool) ([]retention.Copy, error)
	Check(context.Context, retention.Question) (retention.Answer, error)
	Read(context.Context, retention.Reading) (retention.Read, error)
	Volume(context.Context) (retention.Volume, error)
}

// Release asks whether a node's disk may go.
type Release struct {
	Node string // a name, or the address of a running node
	// Patience bounds each step. There is one for every few packs that are read from the archive.
	Patience time.Duration
	// Progress, if set, hears how far a copy has been compared.
	Progress func(done, total uint64)
}

// Released is the answer. The disk may go only if it has nothing to keep.
type Released struct {
	Node string `json:"node"`
	Keep []Kept `json:"keep"`
	// SharedWith names the voters that run on one disk with the node and the archive. Then only its data folder may go.
	SharedWith []string `json:"shared_with,omitempty"`
	// UnseenArchive is the voters' folder, to which this learner has no access. Then too only its data folder may go.
	UnseenArchive string `json:"unseen_archive,omitempty"`
}

// Kept is a part of a data folder that must not be deleted.
type Kept struct {
	Folder string `json:"folder"` // within the data folder, or the archive's; empty for the log itself
	// LastCopy is false if others hold its indexes, and it only cannot be compared with them.
	LastCopy bool   `json:"last_copy"`
	Why      string `json:"why"`

	givenUp bool
	stays   bool // no wait and no repair of the archive lets it go
}

func (k Kept) Error() string { return cmp.Or(k.Folder, "its log") + " " + k.Why }

// Release has a running node compare all that it holds with the other voters and the archive.
func (o *Operator) Release(ctx context.Context, r Release) (Released, error) {
	var c Cluster
	var node Node
	err := within(ctx, r.Patience, func(ctx context.Context) (err error) {
		c, node, err = o.find(ctx, r.Node)
		return err
	})
	if err != nil {
		return Released{}, err
	}
	r.Node = node.Name
	done, err := o.release(ctx, r, o.holderAt(node.Name, node.Address), c.seats())
	if err != nil || len(done.Keep) > 0 || node.Seat == "" {
		return done, err
	}
	// A voter goes on signing, so what it saves from now on needs the other two.
	others := newCarriers()
	err = within(ctx, r.Patience, func(ctx context.Context) error {
		c, err := o.SurveyVoters(ctx)
		if err != nil {
			return unlessSilent(err)
		}
		if err := others.check(slices.DeleteFunc(c.Voters, func(n Node) bool { return n.Name == node.Name })); err != nil {
			return notVoting(node.Name, err)
		}
		return nil
	})
	return done, err
}

func notVoting(voter string, why error) error {
	return fmt.Errorf("keep the disk of %s until both other voters vote: %w: %w", voter, ErrUnreachable, why)
}

// find looks for a running node by its name or address.
func (o *Operator) find(ctx context.Context, name string) (Cluster, Node, error) {
	var also []string
	if _, _, err := net.SplitHostPort(name); err == nil {
		also = append(also, name)
	}
	c, err := o.SurveyVoters(ctx, also...)
	for _, m := range c.Memberships { // No node leads to a retired voter.
		for _, seat := range m.GetSeats() {
			if seat.GetIdentity() == name {
				also = append(also, seat.GetAddress())
			}
		}
	}
	if err == nil {
		c, err = o.describe(o.crawl(ctx, slices.Concat(o.voters, o.learners, also), neighbours))
	}
	if err != nil {
		return c, Node{}, unlessSilent(err)
	}
	for _, n := range slices.Concat(c.Voters, c.Unseated, c.Learners) {
		if n.Status != nil && (n.Name == name || n.Address == name) {
			return c, n, nil
		}
	}
	return c, Node{}, finalError{fmt.Errorf("%w from a node called %q; give its address, or if it is stopped run tally release --config on its host", ErrUnreachable, name)}
}

// ReleaseStopped is Release for a data folder on this machine. known is the newest membership in its log.
func (o *Operator) ReleaseStopped(ctx context.Context, r Release, folder retention.Holder, known verify.Membership) (Released, error) {
	asking, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	if c, err := o.SurveyVoters(asking); err == nil { // A node's own credential may not ask that.
		known = c.seats()
	}
	done, err := o.release(ctx, r, folder, known)
	if _, seated := known.SeatOf(r.Node); err != nil || len(done.Keep) > 0 || !seated {
		return done, err
	}
	// Its journal may hold a vote that one other voter needs to finish a slot.
	ctx, cancel = context.WithTimeout(ctx, r.Patience)
	defer cancel()
	if err := o.AwaitOthersVoting(ctx, known, r.Node); err != nil {
		return done, notVoting(r.Node, err)
	}
	return done, nil
}

// seats says who holds each seat, and where that voter answers.
func (c Cluster) seats() (m verify.Membership) {
	for i, voter := range c.Voters[:min(len(c.Voters), len(m.Seats))] {
		m.Seats[i] = verify.Seat{Name: voter.Seat, Identity: voter.Name, Address: voter.Address}
	}
	return m
}

func (o *Operator) release(ctx context.Context, r Release, h holder, voters verify.Membership) (Released, error) {
	done := Released{Node: r.Node, Keep: []Kept{}}
	listing, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	copies, err := h.Copies(listing, false)
	if err != nil {
		return done, fmt.Errorf("%s: %w", r.Node, err)
	}
	for _, held := range copies {
		if strings.HasPrefix(held.Folder, store.AbandonedPrefix) { // No voter or archive is meant to have it.
			done.Keep = append(done.Keep, Kept{Folder: held.Folder, LastCopy: true, stays: true,
				Why: "has entries that a successor dropped, and may be the only record of them. Move it to another disk"})
			continue
		}
		from, unheld := o.AwaitHolders(ctx, voters, r.Node, held.Wanted(), r.Patience)
		kept, err := r.compare(ctx, h, retention.Question{Copy: held, From: held.First, VotersFrom: from})
		if err != nil {
			return done, fmt.Errorf("%s: %w", r.Node, err)
		} else if kept != nil && kept.LastCopy && unheld != nil {
			kept.Why += "; and of the voters: " + unheld.Error()
		}
		if kept != nil {
			done.Keep = append(done.Keep, *kept)
		}
	}
	if len(copies) == 0 {
		return done, fmt.Errorf("%s lists no log", r.Node)
	} else if err := o.checkVolume(ctx, r, h, seatsWithout(voters, r.Node), copies[0].First, &done); err != nil {
		return done, fmt.Errorf("%s: %w", r.Node, err)
	}
	return done, nil
}

// checkDeleted makes sure that a holder no longer has a folder about which it cannot answer. It has then deleted that by the same rule.
func (r Release) checkDeleted(ctx context.Context, h holder, q retention.Question) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	copies, err := h.Copies(ctx, q.Quick)
	if err == nil && slices.ContainsFunc(copies, func(held retention.Copy) bool { return held.Folder == q.Folder }) {
		return fmt.Errorf("its data folder changed while %s was compared; run this again", q.Folder)
	}
	return err
}

// compare puts a question to a holder until that has answered for the whole copy. It gives nil if the copy may go.
func (r Release) compare(ctx context.Context, h holder, q retention.Question) (*Kept, error) {
	for {
		step, cancel := context.WithTimeout(ctx, r.Patience)
		answer, err := h.Check(step, q)
		cancel()
		switch {
		case errors.Is(err, retention.ErrNoSuchCopy) && q.Folder != "":
			return nil, r.checkDeleted(ctx, h, q)
		case err != nil:
			return nil, err
		case answer.Verdict == retention.Keep:
			why := fmt.Sprintf("may have the last copy of entries from index %d up to %d, which two other voters do not hold: %s", q.From, answer.Next, answer.Why)
			if q.From >= q.End && !q.Damaged {
				why = fmt.Sprintf("ends at index %d, and its journal may have the last copy of later entries, which two other voters do not hold: %s", q.End, answer.Why)
			}
			if q.Unmoved {
				q.Folder, why = "", fmt.Sprintf("%s; keep the whole data folder, since %s gets its last files only once the log starts at index %d", why, q.Folder, q.End)
			}
			return &Kept{Folder: q.Folder, LastCopy: true, Why: why, givenUp: answer.GivenUp}, nil
		case answer.Done && answer.Verdict == retention.Delete:
			return nil, nil //nolint:nilnil // Nothing is to be kept.
		case answer.Done:
			return &Kept{Folder: q.Folder, Why: "cannot be compared to its end. Others hold those indexes, so delete it unless the log has forked, or a successor was founded since"}, nil
		case answer.Next <= q.From:
			return nil, fmt.Errorf("its answer does not go on from index %d", q.From)
		}
		if q.From = answer.Next; r.Progress != nil {
			r.Progress(q.From-q.First, max(q.From, min(q.End, q.VotersFrom))-q.First)
		}
	}
}

// lastCopyPause spares the archive while a command waits for a node to save what it holds.
const lastCopyPause = 500 * time.Millisecond

// checkLastCopies fails if a voter holds entries that another lacks, and does not find them in the archive.
// A voter that came back from a snapshot or a pruned copy cannot know that, so the holders are asked.
func (o *Operator) checkLastCopies(ctx context.Context, voters []Node) error {
	for _, voter := range voters {
		q := retention.Question{Quick: true}
		for _, other := range voters {
			if other.Name != voter.Name {
				q.VotersFrom = max(q.VotersFrom, other.Status.GetStorage().GetFirstIndex())
			}
		}
		if q.VotersFrom == 0 {
			continue
		}
		if err := o.checkQuickly(ctx, voter, q); err != nil {
			wait.Sleep(ctx, lastCopyPause)
			return fmt.Errorf("take no voter's data away: %s: %w", voter.Name, err)
		}
	}
	return nil
}

func (o *Operator) checkQuickly(ctx context.Context, voter Node, q retention.Question) error {
	h := o.holderAt(voter.Name, voter.Address)
	copies, err := h.Copies(ctx, true)
	for _, q.Copy = range copies {
		q.From = q.First
		if kept, err := (Release{Patience: time.Hour}).compare(ctx, h, q); err != nil {
			return err
		} else if kept != nil {
			return *kept
		}
	}
	return err
}

// findInArchive has one of some voters look quickly for a range of the log. It fails only if none finds it.
func (o *Operator) findInArchive(ctx context.Context, voters []Node, from, to uint64) (failure error) {
	q := retention.Question{Copy: retention.Copy{First: from, End: to}, From: from, VotersFrom: to, Quick: true}
	for _, voter := range voters {
		switch kept, err := (Release{Patience: answerTimeout(ctx)}).compare(ctx, o.holderAt(voter.Name, voter.Address), q); {
		case kept != nil:
			failure = *kept
		case err == nil:
			return nil
		default:
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}
