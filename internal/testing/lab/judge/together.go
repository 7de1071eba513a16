package judge

import (
	"cmp"
	"fmt"
	"slices"

	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// Together gives the verdict on a run. It adds up what each machine found, and makes the
// checks that need several machines' parts or the run's events.
func Together(sc *scenario.Scenario, parts []*record.Part, events []record.Event) record.Findings {
	var f record.Findings
	for _, check := range record.Checks {
		f.Count(check, 0)
	}
	for _, part := range parts {
		f.Merge(part.Findings)
	}
	// That something is missing from the records is a violation only if they are whole.
	noneLost := !slices.ContainsFunc(parts, func(p *record.Part) bool { return p.Lost })
	whole := noneLost && !slices.ContainsFunc(parts, func(p *record.Part) bool { return p.Partial })
	driver := record.JoinDrivers(parts)
	if driver == nil {
		f.Doubt(noneLost, record.Saved, "the checks could not run: there is no record of a machine that sent commands")
		return f
	}
	drivers := slices.DeleteFunc(slices.Clone(parts), func(p *record.Part) bool { return p.Driver == nil })
	furthest := slices.MaxFunc(drivers, func(x, y *record.Part) int { return cmp.Compare(x.LogSize, y.LogSize) })
	wholeLog := slices.ContainsFunc(drivers, func(p *record.Part) bool { return !p.Partial })
	checkSameLog(&f, furthest, wholeLog, parts)
	checkCatchUp(&f, sc, driver, noneLost, parts)
	for _, event := range events {
		checkSeatChange(&f, driver.Epochs, wholeLog, event)
	}
	checkSwapsWhileHeld(&f, sc.Timeline(), noneLost, events)
	for _, check := range record.Checks {
		if f.Cases[check] == 0 && exercises(sc, driver, events, check) {
			f.Doubt(whole, check, "the scenario exercises this promise, but the check judged no case")
		}
	}
	return f
}

// checkSwapsWhileHeld fails a run that was to make learners catch up across a change of membership, and did not.
func checkSwapsWhileHeld(f *record.Findings, timeline []scenario.Event, noneLost bool, events []record.Event) {
	for i, planned := range timeline {
		if planned.WhileHeld && !slices.ContainsFunc(events, func(hold record.Event) bool {
			index := events[i].Index
			return index != nil && hold.HeldFrom != nil && *hold.HeldFrom <= *index && *index < *hold.HeldTo
		}) {
			f.Doubt(noneLost, record.Membership, "%s was not logged while learners were held, so the run does not show what it is for: %s", planned, whyLate(events[i]))
		}
	}
}

func whyLate(swap record.Event) string {
	tries := 1
	for _, setback := range swap.Setbacks {
		tries += setback.Tries
	}
	switch {
	case swap.Index != nil:
		return fmt.Sprintf("it was logged at index %d, and its command took %d tries", *swap.Index, tries)
	case len(swap.Setbacks) > 0:
		return swap.Setbacks[0].Reason
	}
	return "no record shows a try"
}

// checkSameLog makes sure that all machines judged their records against one history.
func checkSameLog(f *record.Findings, driver *record.Part, wholeLog bool, parts []*record.Part) {
	for _, part := range parts {
		if part == driver || len(part.Learners) == 0 && part.Driver == nil {
			continue
		}
		name, compared := "a machine with clients", int64(0)
		if len(part.Learners) > 0 {
			name = part.Learners[0].Learner
		}
		for size, root := range part.Roots {
			if want, common := driver.Roots[size]; common {
				compared++
				if root != want {
					f.Fail(record.OneHistory, "%s and the voters hold different logs of size %d", name, size)
				}
			}
		}
		f.Count(record.OneHistory, compared)
		if compared == 0 {
			f.Doubt(wholeLog && !part.Partial, record.OneHistory, "the log of %s (size %d) could not be compared with the voters' (size %d)", name, part.LogSize, driver.LogSize)
		}
	}
}

func checkCatchUp(f *record.Findings, sc *scenario.Scenario, driver *record.Driver, noneLost bool, parts []*record.Part) {
	watched := map[string]bool{}
	for _, part := range parts {
		for _, learner := range part.Learners {
			watched[learner.Learner] = true
			f.Count(record.CatchUp, 1)
			if learner.Size < driver.Receipted {
				f.Doubt(!learner.CutShort, record.CatchUp, "%s stopped at size %d, short of the %d entries that have receipts", learner.Learner, learner.Size, driver.Receipted)
			}
		}
	}
	if len(watched) != sc.AllLearners() {
		f.Doubt(noneLost, record.CatchUp, "there are records of %d learners, and the scenario has %d", len(watched), sc.AllLearners())
	}
}

// losesPromises reports whether a voter comes back from the action without votes that it
// had cast. Flipped bytes may land where they can be rebuilt, so they do not count.
func losesPromises(event record.Event) bool {
	return len(event.Seats) > 0 && event.Do.LosesData() && event.Do != scenario.Corrupt
}

// checkSeatChange demands that the log shows the change of membership that an event calls
// for: a new holder after a swap (P4), and a new generation after a loss of data (P6). The
// certificates themselves were checked against the log where they were recorded.
func checkSeatChange(f *record.Findings, epochs []record.Epoch, wholeLog bool, event record.Event) {
	if len(epochs) == 0 {
		return
	}
	before := 0
	for i, epoch := range epochs {
		if epoch.Seen != nil && *epoch.Seen <= event.At {
			before = i
		}
	}
	for seat, old := range epochs[before].Seats {
		if !slices.Contains(event.Seats, old.Name) {
			continue
		}
		last := epochs[len(epochs)-1].Seats[seat]
		switch {
		case event.Do == scenario.Replace:
			f.Count(record.Membership, 1)
			if last.Identity == old.Identity {
				f.Doubt(wholeLog, record.Membership, "seat %s was replaced at %v, but the log still gives it to %s", old.Name, event.At, old.Identity)
			}
		case losesPromises(event):
			f.Count(record.Restore, 1)
			if last.Identity == old.Identity && last.Generation <= old.Generation {
				f.Doubt(wholeLog, record.Restore, "seat %s lost data to %s at %v, but the log never moves it on from generation %d", old.Name, event.Do, event.At, old.Generation)
			}
			checkSignedSince(f, epochs[before:], seat)
		}
	}
}

// checkSignedSince judges what a seat signed in the epoch in which it lost data, and later.
func checkSignedSince(f *record.Findings, epochs []record.Epoch, seat int) {
	for _, epoch := range epochs {
		f.Count(record.Restore, epoch.Signed[seat])
		if holder := epoch.Seats[seat]; epoch.Conflicting[seat] > 0 {
			f.Fail(record.Restore, "seat %s lost data, and %d certificates that it signed in generation %d conflict with the log",
				holder.Name, epoch.Conflicting[seat], holder.Generation)
		}
	}
}

// exercises reports whether the run should have given a check something to judge.
func exercises(sc *scenario.Scenario, driver *record.Driver, events []record.Event, check record.Check) bool {
	switch check {
	case record.Saved, record.Once, record.RealTime, record.Ledger:
		return driver.Timing.Submitted > 0
	case record.Prefix, record.NeverWrong, record.CatchUp:
		return sc.AllLearners() > 0
	case record.Restore:
		return slices.ContainsFunc(events, losesPromises)
	default:
		return true
	}
}
