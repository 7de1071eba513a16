package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/verify"
)

// Limits keep a mistyped figure from taking the machine down.
const (
	maxDuration = 24 * time.Hour
	maxLearners = 10_000
	maxSpares   = 10
	maxClients  = 100_000
	maxAccounts = 1_000_000_000
	maxRate     = 10_000_000
	maxEvents   = 10_000
)

func (s *Scenario) fillDefaults() {
	s.Patience = cmp.Or(s.Patience, Duration(time.Minute))
	load := &s.Load
	load.Arrivals = cmp.Or(load.Arrivals, Poisson)
	load.Clients = cmp.Or(load.Clients, 30)
	load.Accounts = cmp.Or(load.Accounts, 1000)
	if len(load.Regions) == 0 {
		load.Regions = map[Region]float64{"a": 1, "b": 1, "c": 1}
	}
	if len(load.SizeBytes) == 0 {
		load.SizeBytes = []SizeClass{{Weight: 1, Min: 900, Max: 1100}}
	}
	slices.SortStableFunc(load.Rate, func(x, y RateStep) int { return cmp.Compare(x.At, y.At) })
	if s.Reads.Mix == (ReadMix{}) {
		s.Reads.Mix.Balance = 1
	}
}

func (s *Scenario) check() error {
	switch {
	case s.Duration <= 0 || s.Warmup < 0 || max(s.Duration, s.Patience).D() > maxDuration:
		return fmt.Errorf("duration must be above zero, and neither it nor patience above %s", maxDuration)
	case s.Warmup >= s.Duration:
		return fmt.Errorf("warmup %s is part of the duration %s, so it must be shorter", s.Warmup, s.Duration)
	}
	return cmp.Or(
		within("learners", s.Learners, 0, maxLearners),
		within("spares", s.Spares, 0, maxSpares),
		within("thin_learners", s.ThinLearners, 0, maxLearners),
		within("voter_disk_mib", s.VoterDiskMiB, 0, 1e6),
		s.Network.check(), s.Load.check(), s.Reads.check(), s.checkBranches(), s.checkEvents())
}

func within[T int | float64](field string, value, least, most T) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %v; it must be from %.0f to %.0f", field, value, float64(least), float64(most))
	}
	return nil
}

func checkWeights(field string, weights ...float64) error {
	if slices.Min(weights) < 0 || slices.Max(weights) == 0 || slices.Max(weights) > 1e12 {
		return fmt.Errorf("%s needs weights from 0 to 1e12, not all zero", field)
	}
	return nil
}

func (t Traffic) check() error {
	switch {
	case len(t.Rate) == 0:
		return errors.New(`load.rate needs a step, such as {"at": "0s", "per_second": 1000}`)
	case t.Arrivals != Poisson && t.Arrivals != Uniform && t.Arrivals != Bursts:
		return fmt.Errorf("unknown load.arrivals %q: use poisson, uniform or bursts", t.Arrivals)
	case t.Arrivals == Bursts && (t.Burst.Every == 0 || t.Burst.Size <= 0):
		return errors.New(`arrivals "bursts" needs load.burst, such as {"every": "1s", "size": 5000}`)
	case t.Arrivals != Bursts && t.Burst != (Burst{}):
		return errors.New(`load.burst needs arrivals "bursts"`)
	}
	problems := []error{
		within("load.burst.size", t.Burst.Size, 0, maxRate),
		within("load.clients", t.Clients, 1, maxClients),
		within("load.accounts", t.Accounts, 2, maxAccounts),
		within("load.zipf", t.Zipf, 0, 100),
		within("load.resend_fraction", t.ResendFraction, 0, 1),
		within("load.overdraft_fraction", t.OverdraftFraction, 0, 1),
		within("load.reference_fraction", t.ReferenceFraction, 0, 1),
	}
	for _, step := range t.Rate {
		problems = append(problems, within("load.rate per_second", step.PerSecond, 0, maxRate))
	}
	for region := range t.Regions {
		if region.Index() < 0 {
			return fmt.Errorf("load.regions has the unknown region %q: use a, b and c", region)
		}
	}
	var sizeWeights []float64
	for _, class := range t.SizeBytes {
		sizeWeights = append(sizeWeights, class.Weight)
		problems = append(problems, within("load.size_bytes min", class.Min, 0, class.Max),
			within("load.size_bytes max", class.Max, 0, verify.MaxPayload))
	}
	return cmp.Or(append(problems,
		checkWeights("load.regions", t.Regions["a"], t.Regions["b"], t.Regions["c"]),
		checkWeights("load.size_bytes", sizeWeights...))...)
}

func (r Reads) check() error {
	return cmp.Or(
		within("reads.per_second", r.PerSecond, 0, maxRate),
		within("reads.after_own_write_fraction", r.AfterOwnWriteFraction, 0, 1),
		checkWeights("reads.mix", r.Mix.Balance, r.Mix.Entry, r.Mix.History, r.Mix.Proof))
}

func (s *Scenario) checkEvents() error {
	var count int64
	for i, event := range s.Events {
		if err := event.check(s); err != nil {
			return fmt.Errorf("event %d: %w", i+1, err)
		}
		if count += event.times(s.Duration); count > maxEvents {
			return fmt.Errorf("there are more than %d events, counting repeats", maxEvents)
		}
	}
	backups := map[string]bool{}
	for _, event := range s.Timeline() {
		if event.Do == Backup {
			backups[event.Name] = true
		} else if event.Name != "" && !backups[event.Name] {
			return fmt.Errorf("%s: no earlier backup is named %q", event, event.Name)
		}
	}
	return nil
}
