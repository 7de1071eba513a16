package scenario

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"tally/internal/node/config"
)

// Duration is a non-negative time.Duration written as a Go duration string.
type Duration time.Duration

// D converts to the standard type.
func (d Duration) D() time.Duration { return time.Duration(d) }

func (d Duration) String() string { return d.D().String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 {
		return fmt.Errorf(`%q is not a duration: write one such as "250ms" or "1m30s", not below zero`, text)
	}
	*d = Duration(parsed)
	return nil
}

// Size is a number of bytes, written as a number or with a unit, such as "2GiB".
type Size uint64

// UnmarshalJSON implements json.Unmarshaler.
func (s *Size) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, (*uint64)(s)) == nil && *s <= math.MaxInt64 {
		return nil
	}
	return (*config.Size)(s).Set(strings.Trim(string(data), `"`))
}

// TargetKind is the way in which a Target picks nodes.
type TargetKind int

// The kinds of target.
const (
	NoTarget      TargetKind = iota
	Seat                     // voter:a, whoever holds that seat when the event fires
	Fastest                  // voter:fastest, the leader when the event fires
	Follower                 // voter:follower, a seeded one of the two that do not lead
	Voters                   // voters
	LearnerShare             // learners:25%, a seeded share
	Relays                   // learners:relays, those that feed another learner when the event fires
	RegionMembers            // region:a, its voter and its clients
	Notary                   // notary:a, the notary of that seat's holders
	Notaries                 // notaries
)

// Target names the nodes that an event acts on.
type Target struct {
	Kind    TargetKind
	Region  Region  // for Seat, RegionMembers and Notary
	Percent float64 // for LearnerShare
}

var fixedTargets = map[string]TargetKind{
	"": NoTarget, "voter:fastest": Fastest, "voter:follower": Follower, "voters": Voters, "learners:relays": Relays, "notaries": Notaries,
}

// OnLearners reports whether the target picks learners.
func (t Target) OnLearners() bool { return t.Kind == LearnerShare || t.Kind == Relays }

// OnNotaries reports whether the target picks notaries.
func (t Target) OnNotaries() bool { return t.Kind == Notary || t.Kind == Notaries }

// String gives the target as a scenario writes it.
func (t Target) String() string {
	switch t.Kind {
	case Seat:
		return "voter:" + string(t.Region)
	case RegionMembers:
		return "region:" + string(t.Region)
	case Notary:
		return "notary:" + string(t.Region)
	case LearnerShare:
		return "learners:" + strconv.FormatFloat(t.Percent, 'f', -1, 64) + "%"
	default:
		for text, kind := range fixedTargets {
			if kind == t.Kind {
				return text
			}
		}
		return ""
	}
}

// MarshalText implements encoding.TextMarshaler.
func (t Target) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Target) UnmarshalText(text []byte) error {
	if kind, ok := fixedTargets[string(text)]; ok {
		*t = Target{Kind: kind}
		return nil
	}
	group, which, _ := strings.Cut(string(text), ":")
	number, isShare := strings.CutSuffix(which, "%")
	percent, err := strconv.ParseFloat(number, 64)
	switch region := Region(which); {
	case group == "voter" && region.Index() >= 0:
		*t = Target{Kind: Seat, Region: region}
	case group == "region" && region.Index() >= 0:
		*t = Target{Kind: RegionMembers, Region: region}
	case group == "notary" && region.Index() >= 0:
		*t = Target{Kind: Notary, Region: region}
	case group == "learners" && isShare && err == nil && percent > 0 && percent <= 100:
		*t = Target{Kind: LearnerShare, Percent: percent}
	default:
		return fmt.Errorf("unknown target %q: use voter:a (or b, c), voter:fastest, voter:follower, voters, notary:a (or b, c), notaries, "+
			"learners:N%% with N above 0 and up to 100, learners:relays or region:a (or b, c)", text)
	}
	return nil
}
