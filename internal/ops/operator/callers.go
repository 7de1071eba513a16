package operator

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// hearsay is what the voters have heard from learners, whether or not their disks list them.
type hearsay struct {
	callers   map[string]*tallyv1.Caller // by name
	kept      []Witness                  // the newest certificate that each voter was ever shown
	gathering bool                       // a named voter has only just started
	asked     time.Time
}

func (r *resumption) askForCallers(ctx context.Context, voters []Node) (hearsay, error) {
	h := hearsay{callers: map[string]*tallyv1.Caller{}, asked: time.Now()}
	for _, voter := range voters {
		if voter.Status == nil {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
		list, err := service(r.http, voter.Address).ListCallers(asking, &tallyv1.ListCallersRequest{})
		cancel()
		named := voter.Seat != r.Without
		if err != nil && named && connect.CodeOf(err) != connect.CodeUnimplemented {
			return h, explain(voter.Address, err)
		}
		h.gathering = h.gathering || named && list.GetGathering()
		for _, c := range list.GetCallers() {
			h.add(c)
		}
		if list.GetKept() == nil {
			continue
		}
		history, err := verify.NewHistory(r.genesis)
		if err != nil {
			return h, err
		}
		certificate, history, err := admin.CheckCertificateReport(list.GetKept(), history)
		if err != nil {
			return h, fmt.Errorf("what voter %s has kept of a witness: %w", voter.Name, err)
		}
		h.kept = append(h.kept, Witness{Name: "a witness that " + voter.Name + " has heard", Certificate: &certificate, history: history})
	}
	return h, nil
}

// add joins what two voters have heard of one learner.
func (h hearsay) add(c *tallyv1.Caller) {
	other := h.callers[c.GetName()]
	h.callers[c.GetName()] = c
	c.Address, c.VerifiedIndex = cmp.Or(c.GetAddress(), other.GetAddress()), max(c.GetVerifiedIndex(), other.GetVerifiedIndex())
	c.Refused = c.GetRefused() && (other == nil || other.GetRefused()) // A voter that is behind refuses some that the others know.
	if other.GetTestimony() != nil && (c.GetTestimony() == nil || other.GetTestimonyAgeMs() < c.GetTestimonyAgeMs()) {
		c.Testimony, c.TestimonyAgeMs = other.GetTestimony(), other.GetTestimonyAgeMs()
	}
}

// complete adds to a roll the learners that it lacks, and to each what is known of it by other ways than a call.
// What a learner showed a voter before the command began can object, but does not say that the learner is there.
func (h hearsay) complete(roll Roll, known learnerFile, began time.Time) []Witness {
	names := map[string]string{} // by address
	for name, address := range known.Addresses {
		names[address] = name
	}
	for name, c := range h.callers {
		names[c.GetAddress()] = name
	}
	all := map[string]Witness{}
	for _, w := range roll.Witnesses {
		if w.Name == w.Address {
			w.Name = cmp.Or(names[w.Address], w.Name)
		}
		if all[w.Name].Status == nil {
			all[w.Name] = w
		}
	}
	for _, name := range slices.Concat(slices.Collect(maps.Keys(h.callers)), slices.Collect(maps.Keys(known.Unheard))) {
		if _, listed := all[name]; !listed {
			all[name] = Witness{Name: name, Err: ErrUnreachable}
		}
	}
	rows, learners := roll.Cluster.reportedSizes(), make([]Witness, 0, len(all))
	for _, name := range slices.Sorted(maps.Keys(all)) {
		w, c := all[name], h.callers[name]
		// The voter has verified it, and keeps the handovers of the newest.
		if certificate, err := verify.ParseCertificate(c.GetTestimony().GetCertificate()); err == nil && w.Err != nil {
			w.Certificate, w.CopiedMS = &certificate, c.GetTestimony().GetCopiedMs()
			if c.GetTestimonyAgeMs() < h.asked.Sub(began).Milliseconds() {
				w.Err = nil
			}
		}
		earlier := known.Unheard[name]
		if earlier.Epoch < roll.Cluster.Epoch {
			earlier = rumour{}
		}
		w.rumour = rumour{Epoch: roll.Cluster.Epoch, Size: max(w.Status.GetVerifiedIndex(), c.GetVerifiedIndex(), rows[name], earlier.Size)}
		w.rumour.Refused = w.Err != nil && (c.GetRefused() || earlier.Refused && c == nil)
		learners = append(learners, w)
	}
	return learners
}

// reportedSizes gives the most that each learner has reported to any voter.
func (c *Cluster) reportedSizes() map[string]uint64 {
	sizes := map[string]uint64{}
	for _, voter := range c.Voters {
		for _, f := range followers(voter.Status) {
			sizes[f.GetName()] = max(sizes[f.GetName()], f.GetVerifiedIndex())
		}
	}
	return sizes
}

// keepNewest gives the newest certificate to the folder and to the voters, so that a veto does not depend on its witness's answering again.
func (r *resumption) keepNewest(ctx context.Context, witnesses []Witness, voters []Node) error {
	var newest *Witness
	for i, w := range witnesses {
		if w.history != nil && w.Certificate.Cluster == r.genesis.ID() && (newest == nil || w.Certificate.After(newest.Certificate.Tail)) {
			newest = &witnesses[i]
		}
	}
	if newest == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	for _, voter := range voters {
		if voter.Status != nil { // One that fails this, or is too old for it, leaves the folder's copy.
			report := admin.CertificateReport(*newest.Certificate, newest.history, newestMembership(voter.Status).GetEpoch())
			_, _ = service(r.http, voter.Address).Depose(ctx, &tallyv1.DeposeRequest{Testimony: report})
		}
	}
	return r.Folder.Remember(*newest.Certificate, newest.history)
}
