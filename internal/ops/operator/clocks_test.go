package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/transport"
)

func TestAClockThatIsFarOutIsNamedUntilItIsSet(t *testing.T) {
	t.Parallel()
	now, members := time.Now(), &tallyv1.Membership{}
	for _, name := range []string{"a", "b", "c"} {
		members.Seats = append(members.Seats, &tallyv1.Seat{Name: name, Identity: name, Address: name})
	}
	alarms := func(faulty string, ahead time.Duration, refusal error) (text string) {
		answers := map[string]answer{}
		for _, name := range []string{"a", "b", "c", "learner"} {
			s := &tallyv1.NodeStatus{Name: name, ClockMs: now.UnixMilli(), Memberships: []*tallyv1.Membership{members}}
			if name != "learner" {
				s.Voter = &tallyv1.VoterStatus{State: tallyv1.VoterState_VOTER_STATE_VOTING}
			}
			answers[name] = answer{status: s, at: now.Add(time.Hour)} // The operator's own clock counts for nothing.
		}
		if answers[faulty].status.ClockMs += ahead.Milliseconds(); refusal != nil {
			answers[faulty] = answer{err: explain(faulty, refusal)}
		}
		c, _ := (&Operator{learners: []string{"learner"}}).describe(answers)
		for _, a := range c.Alarms {
			text += fmt.Sprintln(a.Node, a.Code)
		}
		return strings.TrimSpace(text)
	}
	for want, got := range map[string]string{
		"c clock_or_ca_wrong":       alarms("c", 0, transport.ErrCredential),
		"learner clock_or_ca_wrong": alarms("learner", 0, transport.ErrCredential),
		"learner clock_wrong":       alarms("learner", -time.Hour, nil),
		"":                          alarms("learner", time.Second, nil),
	} {
		if got != want {
			t.Errorf("the alarms are %q, want %q", got, want)
		}
	}
}
