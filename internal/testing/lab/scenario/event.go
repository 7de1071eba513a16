package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Action is what an event does.
type Action string

// The actions; contributing/lab.md says what each does.
const (
	Kill     Action = "kill"
	Pause    Action = "pause"
	PowerCut Action = "power_cut"
	Isolate  Action = "isolate"
	Cut      Action = "cut"
	Slow     Action = "slow"
	Stall    Action = "stall"
	SlowDisk Action = "slow_disk"
	Backup   Action = "backup"
	Restore  Action = "restore"
	Rollback Action = "rollback"
	Wipe     Action = "wipe"
	Corrupt  Action = "corrupt"
	Replace  Action = "replace"
	Hold     Action = "hold"
	Lie      Action = "lie"
	Withhold Action = "withhold"
)

// LosesData reports whether a node comes back from the action without some of what it had synced.
func (a Action) LosesData() bool { return a == Restore || a == Rollback || a == Wipe || a == Corrupt }

// Restarts reports whether the action stops a node's process and starts another.
func (a Action) Restarts() bool { return a == Kill || a == PowerCut || a.LosesData() }

// Event is one fault or operator's action.
type Event struct {
	At     Duration `json:"at"`
	Do     Action   `json:"do"`
	Target Target   `json:"target,omitzero"`
	// For is how long the fault lasts, or the downtime of an action that restarts a node.
	// A pause or a fault of the network or disk that has none lasts until the load ends.
	For Duration `json:"for,omitempty"`
	// Between names the two regions of a cut or a stall, or of a slow that affects only their link.
	Between []Region `json:"between,omitempty"`
	OneWay  bool     `json:"one_way,omitempty"`
	Delay   Duration `json:"delay,omitempty"`
	Name    string   `json:"name,omitempty"`
	Behind  uint64   `json:"behind,omitempty"`
	// WhileHeld fails the run unless a swap is logged among the entries that a hold keeps from the learners.
	WhileHeld bool `json:"while_held,omitempty"`
	// Percent of the target's time, or else of each processor's, is withheld, in turns whose shortest and longest are given.
	Percent float64    `json:"percent,omitempty"`
	Turns   []Duration `json:"turns,omitempty"`
	// Every repeats the event, picking its target anew each time, while the time is before Until
	// (by default the end of the load).
	Every Duration `json:"every,omitempty"`
	Until Duration `json:"until,omitempty"`
}

// Subject is what the report shows as the event's target: the target as written, or the link, such as "a-b".
func (e Event) Subject() string {
	if len(e.Between) == 2 {
		return string(e.Between[0] + "-" + e.Between[1])
	}
	if e.Do == Withhold {
		return strings.TrimSuffix(fmt.Sprint(e.Percent, "% of ", e.Target), " of ")
	}
	return e.Target.String()
}

func (e Event) String() string { return fmt.Sprintf("%s %s at %s", e.Do, e.Subject(), e.At) }

// Timeline lists every event in the order of firing, with repeats spelt out.
// Events with one time keep the order in which they were written.
func (s *Scenario) Timeline() []Event {
	var timeline []Event
	for _, event := range s.Events {
		every, times := event.Every, event.times(s.Duration)
		event.Every, event.Until = 0, 0
		for range times {
			timeline = append(timeline, event)
			event.At += every
		}
	}
	slices.SortStableFunc(timeline, func(x, y Event) int { return cmp.Compare(x.At, y.At) })
	return timeline
}

// times counts how often the event fires in a load of the given duration.
func (e Event) times(duration Duration) int64 {
	until := min(cmp.Or(e.Until, duration), duration)
	if e.Every == 0 || until <= e.At {
		return 1
	}
	return int64((until-e.At-1)/e.Every) + 1
}

// actionFields lists, for each action, the fields that it must have and those that it may have.
// A field that an action would ignore is an error, since its author expected an effect.
var actionFields = map[Action]struct{ must, may []string }{
	Kill:     {[]string{"target"}, []string{"for"}},
	Pause:    {[]string{"target"}, []string{"for"}},
	PowerCut: {[]string{"target"}, []string{"for"}},
	Isolate:  {[]string{"target"}, []string{"for"}},
	Cut:      {[]string{"between"}, []string{"for", "one_way", "target"}},
	Slow:     {[]string{"delay"}, []string{"for", "target", "between", "one_way"}},
	Stall:    {[]string{"between", "for"}, nil},
	SlowDisk: {[]string{"target", "delay"}, []string{"for"}},
	Backup:   {[]string{"target", "name"}, []string{"for"}},
	Restore:  {[]string{"target", "name"}, []string{"for"}},
	Rollback: {[]string{"target", "name"}, []string{"for"}},
	Wipe:     {[]string{"target"}, []string{"for"}},
	Corrupt:  {[]string{"target"}, []string{"for"}},
	Replace:  {[]string{"target"}, []string{"for", "while_held"}},
	Hold:     {[]string{"target", "behind"}, []string{"for"}},
	Lie:      {[]string{"target"}, []string{"for"}},
	Withhold: {[]string{"percent"}, []string{"for", "target", "turns"}},
}

var notaryActions = []Action{Kill, Pause, PowerCut, Isolate, Slow, SlowDisk, Wipe, Withhold}

func (e Event) checkFields() error {
	fields, known := actionFields[e.Do]
	if !known {
		return fmt.Errorf("unknown action %q: use one of %v", e.Do, slices.Sorted(maps.Keys(actionFields)))
	}
	present := map[string]bool{
		"target": e.Target.Kind != NoTarget, "for": e.For != 0, "between": len(e.Between) > 0, "one_way": e.OneWay,
		"delay": e.Delay != 0, "name": e.Name != "", "behind": e.Behind != 0, "while_held": e.WhileHeld, "percent": e.Percent != 0, "turns": len(e.Turns) > 0,
	}
	for _, field := range slices.Sorted(maps.Keys(present)) {
		needed := slices.Contains(fields.must, field)
		if needed && !present[field] {
			return fmt.Errorf("%s needs %q", e.Do, field)
		}
		if present[field] && !needed && !slices.Contains(fields.may, field) {
			return fmt.Errorf("%s takes no %q", e.Do, field)
		}
	}
	return nil
}

func (e Event) check(s *Scenario) error {
	if err := e.checkFields(); err != nil {
		return err
	}
	link := len(e.Between) > 0
	switch {
	case e.At > s.Duration:
		return fmt.Errorf("at %s is after the load ends at %s", e.At, s.Duration)
	case e.Until != 0 && (e.Every == 0 || e.Until <= e.At):
		return errors.New(`"until" needs "every", and a time after "at"`)
	case link && (len(e.Between) != 2 || e.Between[0].Index() < 0 || e.Between[1].Index() < 0 || e.Between[0] == e.Between[1]):
		return errors.New(`"between" needs two different regions, such as ["a", "b"]`)
	case e.Do == Slow && link == (e.Target.Kind != NoTarget):
		return errors.New(`slow needs either "target" or "between"`)
	case e.OneWay && !link:
		return errors.New(`"one_way" needs "between"`)
	case e.Target.OnLearners() && s.AllLearners() == 0:
		return fmt.Errorf("the target is %s, but the scenario has no learners", e.Target)
	case (e.Do == Hold || e.Do == Lie) && !e.Target.OnLearners():
		return fmt.Errorf("%s acts on learners, not on %s", e.Do, e.Target)
	case e.Target.OnNotaries() && s.NoNotaries:
		return fmt.Errorf("the target is %s, but the scenario has no notaries", e.Target)
	case e.Target.OnNotaries() && !slices.Contains(notaryActions, e.Do):
		return fmt.Errorf("%s does not act on notaries: use one of %v", e.Do, notaryActions)
	case e.Percent < 0 || e.Percent > 90 || e.Percent > 50 && e.Target.Kind == NoTarget:
		return errors.New(`"percent" must be above 0, and at most 50, or 90 with a "target"`)
	case len(e.Turns) > 0 && (len(e.Turns) != 2 || e.Turns[0] <= 0 || e.Turns[1] < e.Turns[0] || e.Turns[1].D() > time.Second):
		return errors.New(`"turns" needs the shortest and the longest, up to a second, such as ["5ms", "30ms"]`)
	case e.Do == Replace && e.Target.OnLearners():
		return fmt.Errorf("replace acts on voters, not on %s", e.Target)
	}
	return nil
}

// NeedsLabBuild reports whether the scenario reaches inside a node, which a released binary does not allow.
func (s *Scenario) NeedsLabBuild() bool {
	return s.VoterDiskMiB > 0 || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do == PowerCut || e.Do == SlowDisk || e.Do == Lie })
}

// DisturbsNotaries reports whether a fault may befall a notary, other than its disk, or its link to its voter.
func (s *Scenario) DisturbsNotaries() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool {
		onVoter := slices.Contains([]TargetKind{Seat, Fastest, Follower, Voters}, e.Target.Kind)
		return e.Target.OnNotaries() && e.Do != SlowDisk || onVoter && (e.Do == Isolate || e.Do == Slow)
	})
}
