package operator

import (
	"strings"
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/transport"
)

// By a clock that is a year ahead, every certificate has expired.
func TestANodeThatAloneRefusesACertificateHasItsClockQuestioned(t *testing.T) {
	t.Parallel()
	members := &tallyv1.Membership{}
	for _, name := range []string{"a", "b", "c"} {
		members.Seats = append(members.Seats, &tallyv1.Seat{Name: name, Identity: name, Address: name})
	}
	for _, faulty := range []string{"c", "learner"} {
		answers := map[string]answer{}
		for _, name := range []string{"a", "b", "c", "learner"} {
			s := &tallyv1.NodeStatus{Name: name, Memberships: []*tallyv1.Membership{members}}
			if name != "learner" {
				s.Voter = &tallyv1.VoterStatus{State: tallyv1.VoterState_VOTER_STATE_VOTING}
			}
			answers[name] = answer{status: s}
		}
		answers[faulty] = answer{err: explain(faulty, transport.ErrCredential)}
		c, err := (&Operator{learners: []string{"learner"}}).describe(answers)
		if err != nil || len(c.Alarms) != 1 {
			t.Fatal(c.Alarms, err)
		}
		if a := c.Alarms[0]; a.Node != faulty || !strings.Contains(a.Detail, "its clock") || !strings.HasPrefix(a.Action, "Check the date") {
			t.Errorf("the alarm is %+v", a)
		}
	}
}
