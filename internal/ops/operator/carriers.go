package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/references"
	"tally/verify"
)

// holding is what one voter holds.
type holding struct {
	name string
	size uint64 // of its log
	*tallyv1.Holdings
	inferred bool // it runs an earlier release, and may lack more
}

func (h holding) lacks(part string) bool {
	return slices.ContainsFunc(h.GetShortfalls(), func(s *tallyv1.Shortfall) bool { return s.GetPart() == part })
}

// carriers judges whether voters could carry the log without another. Every command that lets a voter stop, or its data go, asks it.
// It is asked again and again, since some of that shows only in time.
type carriers struct {
	syncs syncWatch
	goal  *uint64          // the most that any voter had certified, when the last shortfall had ended
	ready map[string]int64 // by its own clock, since when a voter of an earlier release has been seen to vote
}

func newCarriers() *carriers { return &carriers{syncs: syncWatch{}, ready: map[string]int64{}} }

// check fails unless some voters sign, and hold all that they need. A shortfall that the leaving voter has too is no reason to keep that.
func (c *carriers) check(voters []Node, leaving ...Node) error {
	signing := c.syncs.check(voters...)
	of := func(nodes []Node) (all []holding) {
		for _, n := range nodes {
			all = append(all, c.holdingOf(n))
		}
		return all
	}
	holding := c.judge(of(voters), of(leaving))
	if signing != nil {
		return signing
	}
	return holding
}

// judge also has each log reach what any of the voters had certified. That needs nobody's word on a gap, or on what waits in a journal.
func (c *carriers) judge(voters, leaving []holding) error {
	var most uint64
	for _, h := range voters {
		for _, s := range h.GetShortfalls() {
			has := func(other holding) bool { return other.Holdings != nil && !other.inferred && !other.lacks(s.GetPart()) }
			if slices.ContainsFunc(leaving, func(other holding) bool { return other.lacks(s.GetPart()) }) ||
				s.GetSoughtInVain() && !slices.ContainsFunc(slices.Concat(voters, leaving), has) {
				continue
			}
			c.goal = nil
			return fmt.Errorf("%s: %s", h.name, s.GetReason())
		}
	}
	for _, h := range slices.Concat(voters, leaving) {
		most = max(most, h.size, h.GetCertifiedSize())
	}
	if c.goal == nil || most < *c.goal { // A crash takes back a certificate that was not yet synced.
		c.goal = &most
	}
	for _, h := range voters {
		if h.size < *c.goal {
			return fmt.Errorf("%s has %d of the %d entries", h.name, h.size, *c.goal)
		}
	}
	return nil
}

// alarmsAfter is how long a voter of an earlier release may be ready before it raises the alarm that it lacks runs.
const alarmsAfter = 2 * time.Second

// holdingOf takes no earlier release's readiness for a yes. Such a voter is judged by its alarms, once it has had time to raise them.
func (c *carriers) holdingOf(n Node) holding {
	s := n.Status
	h := holding{name: n.Name, size: s.GetVerifiedIndex(), Holdings: s.GetVoter().GetHoldings()}
	if h.Holdings != nil {
		return h
	}
	h.Holdings, h.inferred = &tallyv1.Holdings{}, true
	add := func(part, reason string) {
		h.Shortfalls = append(h.Shortfalls, &tallyv1.Shortfall{Part: part, Reason: reason})
	}
	if since, seen := c.ready[n.Name]; !seen || n.State != Voting || since < s.GetStartedMs() || since > s.GetClockMs() {
		c.ready[n.Name] = s.GetClockMs()
	}
	if n.State != Voting {
		add(admin.PartVotes, n.Detail)
	}
	for _, alarm := range s.GetAlarms() {
		switch alarm.GetCode() {
		case references.AlarmMissing:
			add(admin.PartRuns, alarm.GetDetail())
		case "voter_applying_behind":
			add(admin.PartJournal, alarm.GetDetail())
		}
	}
	if s.GetState().GetRules() >= verify.SixthRules && s.GetClockMs()-c.ready[n.Name] < alarmsAfter.Milliseconds() {
		add("alarms of "+n.Name, "it runs an earlier release, and has not been watched for long enough") // No other voter can share this part.
	}
	return h
}

// AwaitOthersVoting waits until the two seats that a stopped voter does not hold could carry the log, and have signed a certificate since the call.
// It takes the role of a voter or a watcher.
func (o *Operator) AwaitOthersVoting(ctx context.Context, membership verify.Membership, voter string) error {
	var first *verify.Certificate
	c := newCarriers()
	return Await(ctx, func() error {
		var failures []error
		var newest Witness
		var others []holding
		for _, seat := range seatsWithout(membership, voter) {
			w, held := o.askHolding(ctx, seat)
			if w.Err != nil {
				failures = append(failures, w.Err)
				continue
			} else if w.Certificate != nil && (newest.Certificate == nil || w.Certificate.After(newest.Certificate.Tail)) {
				newest = w
			}
			others = append(others, held)
		}
		if len(others) < verify.Seats-1 {
			return errors.Join(failures...)
		}
		if first == nil {
			first = newest.Certificate
		}
		if err := c.judge(others, nil); err != nil {
			return err
		} else if first == nil || !newest.signedSince(*first, voter) {
			return fmt.Errorf("%w: the other two voters have signed nothing since this command began", ErrUnreachable)
		}
		return nil
	})
}

// askHolding needs no role that a voter lacks. An earlier release shows only that it is ready, and where its log ends.
func (o *Operator) askHolding(ctx context.Context, seat verify.Seat) (w Witness, h holding) {
	w, h = Witness{Address: seat.Address}, holding{name: seat.Identity}
	if w.Err = o.probe(ctx, seat.Address, Ready, seat.Identity); w.Err != nil {
		return w, h
	}
	t, err := o.askVoter(ctx, seat.Address)
	switch w.Err = err; {
	case err != nil:
	case t.name != seat.Identity:
		w.Err = fmt.Errorf("%s answers at %s, and not voter %s", t.name, seat.Address, seat.Identity)
	case t.history != nil:
		w.Certificate, w.history, h.size, h.Holdings = &t.certificate, t.history, t.certificate.Size, t.GetHoldings()
	}
	return w, h
}

// testimony is a voter's newest certificate, which has been verified, and its holdings.
type testimony struct {
	*tallyv1.TestifyResponse
	name        string
	certificate verify.Certificate
	history     *verify.History // nil if it has no certificate
}

func (o *Operator) askVoter(ctx context.Context, address string) (t testimony, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	known, err := verify.NewHistory(o.genesis)
	if err != nil {
		return t, err
	}
	client := &witness{http: o.http}
	if t.TestifyResponse, err = service(client, address).Testify(ctx, &tallyv1.TestifyRequest{KnownEpoch: uint64(known.Membership().Epoch), Holdings: true}); err != nil {
		return t, explain(address, err)
	}
	if t.name = client.peer.Name; len(t.GetCertificate()) == 0 {
		return t, nil
	}
	if t.certificate, t.history, err = admin.CheckCertificateReport(t.TestifyResponse, known); err != nil {
		return t, fmt.Errorf("%s: %w", t.name, err)
	}
	return t, nil
}
