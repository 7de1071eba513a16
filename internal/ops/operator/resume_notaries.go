package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// errRehearsed ends a dry run before the first change to a notary.
var errRehearsed = errors.New("nothing speaks against it")

// replaceLostNotaries fails, for now, until the voters have the notaries that the resumption names.
// Their keys under those are new, so only a permit lets the log go on.
func (r *resumption) replaceLostNotaries(ctx context.Context, cluster Cluster) error {
	if r.Notaries[r.Without] != "" {
		return fmt.Errorf("seat %s is left out, so it can take no notary", r.Without)
	}
	lacking := maps.Clone(r.Notaries)
	for _, voter := range cluster.Voters {
		if voter.calls(lacking[voter.Seat]) {
			delete(lacking, voter.Seat)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	if r.goesOn(cluster) {
		return errors.New("the log is going on, so nothing was changed; replace a notary with: tally notary replace SEAT --with ADDRESS")
	}
	for _, voter := range cluster.Voters {
		if _, err := cluster.holderOf(voter.Seat); err != nil && voter.Seat != r.Without {
			return fmt.Errorf("new notaries are installed with all three voters, unless --without leaves one out: %w", err)
		}
		// One that answers may know that its voter has gone back, and a new one would not.
		if link := voter.notary(); lacking[voter.Seat] != "" && link != nil && voter.notarysSilence() == "" {
			return fmt.Errorf("%w: %w: the notary of %s still answers, so leave that seat out of --notary", ErrVetoed, ErrUnreachable, voter.Name)
		}
	}
	if err := r.checkEach(ctx, cluster, lacking); err != nil {
		return err
	}
	if err := r.checkBeforeNewNotaries(ctx, cluster, lacking); err != nil {
		return err
	}
	plan, err := r.planReplacement(ctx, cluster, lacking)
	if err != nil {
		return err
	}
	if r.DryRun {
		r.found.Needed, r.found.NewNotaries = true, lacking
		return errRehearsed
	}
	if err := r.shutOutSilentNotaries(ctx, cluster, lacking, plan.warned); err != nil {
		return err
	}
	voter, _ := cluster.holderOf(plan.seat) // checkEach has found it.
	r.appointed = true
	return r.appoint(ctx, voter, &tallyv1.AppointNotaryRequest{Address: lacking[plan.seat], ForPermit: true})
}

// goesOn reports that two voters sign. A voter's state shows only later that its notary is silent, or is a new one that lacks its record.
func (r *resumption) goesOn(cluster Cluster) bool {
	return cluster.countVoters(func(n Node) bool {
		return n.State == Voting && n.notary().GetProblem() == "" && (r.Notaries[n.Seat] == "" || n.notary().GetVouches())
	}) >= verify.Seats-1
}

// checkBeforeNewNotaries calls the roll before anything is changed, since the old notaries' return ends the outage only until then.
func (r *resumption) checkBeforeNewNotaries(ctx context.Context, cluster Cluster, lacking map[string]string) error {
	if r.appointed {
		return nil
	}
	for seat, address := range lacking {
		if voter, _ := cluster.holderOf(seat); voter.judgesUnstarted() {
			if _, err := r.examine(ctx, voter, &tallyv1.ExamineRequest{Notary: address}); err != nil {
				return err
			}
		}
	}
	staying := cluster
	staying.Voters = slices.DeleteFunc(slices.Clone(cluster.Voters), func(n Node) bool { return lacking[n.Seat] != "" })
	if err := r.checkNotariesAnswer(staying); err != nil {
		return err
	}
	r.beforehand = true
	defer func() { r.beforehand = false }()
	if slices.ContainsFunc(cluster.Voters, func(n Node) bool { return n.Seat != r.Without && !n.judgesUnstarted() }) {
		if _, err := r.examineAll(ctx, cluster, nil); err != nil {
			return r.checkAttendanceAlone(ctx, cluster)
		}
	}
	_, _, err := r.judgeDisks(ctx, cluster)
	return err
}

// judgesUnstarted is false for a voter of the fifth release, which cannot be examined while its start waits for its notary.
func (n Node) judgesUnstarted() bool {
	return n.Status.GetState().GetNewestRules() >= verify.FifthRules
}

// checkAttendanceAlone is as much of a roll call as can be had without examining the disks.
func (r *resumption) checkAttendanceAlone(ctx context.Context, cluster Cluster) error {
	learners, _, err := r.gatherWitnesses(ctx, cluster)
	if err != nil {
		return err
	}
	var disks []Disk
	for _, voter := range cluster.Voters {
		disks = append(disks, Disk{Size: voter.Status.GetVerifiedIndex(), found: &tallyv1.ExamineResponse{LogTimeMs: voter.Status.GetLogTimeMs()}})
	}
	tip, err := r.Folder.witnessTip(cluster.ID, endOf(disks))
	if err != nil {
		return err
	}
	r.found.Disks = disks
	defer func() { r.found.Disks = nil }() // They have not been judged, so they are not shown.
	r.countLearners(learners, tip)
	return cmp.Or(r.checkUnheard(learners, disks), r.checkAttendance())
}

// checkNotariesAnswer fails, for now, while a permit could not help. To leave a seat out, both other voters' notaries must answer, and they or the marks must vouch for the disks.
// A notary that the resumption names need not, since the word is then that the last one is lost for good.
func (r *resumption) checkNotariesAnswer(cluster Cluster) error {
	var silent []string
	for _, voter := range cluster.Voters {
		link := voter.notary()
		shown := link.GetVouches() || link.GetMarked()
		if r.Without != "" && voter.Seat != r.Without && link != nil && r.Notaries[voter.Seat] == "" && (!shown || voter.notarysSilence() != "") {
			return fmt.Errorf("%w: %w from a notary that vouches for the disk of %s, so no seat can be left out: %s\n"+
				"Bring that notary back, or else seat %s. If it is lost for good, start it again under its name after tally notary reset, and add --notary %s=ADDRESS",
				ErrVetoed, ErrUnreachable, voter.Name, cmp.Or(voter.notarysSilence(), "it is new, or has lost its data, or knows that this disk has"), r.Without, voter.Seat)
		}
		if problem := voter.notarysSilence(); problem != "" && voter.Seat != r.Without {
			silent = append(silent, fmt.Sprintf("\n  %s: %s", voter.Name, problem))
		}
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w from the notaries of:%s\nStart them. For each that is lost for good, start it on a fresh host after tally notary reset, and add --notary SEAT=ADDRESS", ErrUnreachable, strings.Join(silent, ""))
	}
	return nil
}
