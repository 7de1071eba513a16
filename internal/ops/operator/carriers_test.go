package operator

import (
	"strings"
	"testing"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/references"
	"tally/verify"
)

// lookAtVoters gives three voters that sync, at some second of their clocks.
func lookAtVoters(second int64, holdings func() *tallyv1.Holdings) (voters []Node) {
	for _, name := range []string{"a", "b", "c"} {
		voters = append(voters, Node{Name: name, State: Voting, Status: &tallyv1.NodeStatus{
			StartedMs: 1, ClockMs: 1000 * second, VerifiedIndex: 100, State: &tallyv1.StateStatus{Rules: verify.SixthRules},
			Voter: &tallyv1.VoterStatus{Syncs: 10 * uint64(second), Holdings: holdings()},
		}})
	}
	return voters
}

func TestAnEarlierReleasesReadinessIsNoYes(t *testing.T) {
	for reason, change := range map[string]func(c *tallyv1.NodeStatus){
		"":                 func(*tallyv1.NodeStatus) {},
		"has 7 of the 100": func(c *tallyv1.NodeStatus) { c.VerifiedIndex = 7 },
		"lacks runs": func(c *tallyv1.NodeStatus) {
			c.Alarms = []*tallyv1.Alarm{{Code: references.AlarmMissing, Detail: "lacks runs"}}
		},
		"has a gap": func(c *tallyv1.NodeStatus) {
			c.Alarms = []*tallyv1.Alarm{{Code: "voter_applying_behind", Detail: "has a gap"}}
		},
		"not been watched for l": func(c *tallyv1.NodeStatus) { c.StartedMs = c.GetClockMs() - 500 },
	} {
		var err error
		c := newCarriers()
		for second := int64(1); second <= 4; second++ {
			voters := lookAtVoters(second, func() *tallyv1.Holdings { return nil })
			change(voters[2].Status)
			if err = c.check(voters); err == nil && second <= 2 {
				t.Errorf("%q: it passes before an alarm could have come", reason)
			}
		}
		if (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v, want %q", err, reason)
		}
	}
}

func TestAShortfallCountsUnlessNoWaitOrVoterCanMendIt(t *testing.T) {
	for _, c := range []struct {
		lacking, leaving int // the first voters, and the last
		inVain, passes   bool
	}{{1, 0, true, false}, {3, 0, false, false}, {3, 0, true, true}, {2, 1, false, false}, {2, 1, true, false}, {3, 1, false, true}} {
		var err error
		judge := newCarriers()
		for second := range int64(2) {
			voters := lookAtVoters(second, func() *tallyv1.Holdings { return &tallyv1.Holdings{} })
			for _, n := range voters[:c.lacking] {
				n.Status.Voter.Holdings.Shortfalls = []*tallyv1.Shortfall{{Part: admin.PartRoots, SoughtInVain: c.inVain}}
			}
			err = judge.check(voters[:3-c.leaving], voters[3-c.leaving:]...)
		}
		if (err == nil) != c.passes {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
