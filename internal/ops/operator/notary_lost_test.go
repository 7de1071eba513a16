package operator_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

// Voter c cannot be admitted without b, and tally notary replace gives b no notary without c.
func TestALostNotaryAndAnotherVotersPowerCutAreEndedByAResume(t *testing.T) {
	t.Parallel()
	for name, leaveOut := range map[string]bool{"that installs a notary": false, "that leaves its seat out": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{Learners: 1})
			c.Learners[0].AwaitWitness()
			c.Notaries[1].Kill()
			receipt := mustSave(t, c, "pay Alice", c.Learners...)
			cutPower(t, c.Voters[2:])
			c.AwaitAlarm("b", "notary_unreachable")
			c.AwaitAlarm("c", "voter_unproven")
			mustBeStopped(t, c)
			next := spareNotary(c, "b-notary-2")
			replace := []string{"notary", "replace", "b", "--with", next.Address}
			c.AwaitFailure(exitUnavailable, append(replace, "--timeout", "2s"), "nothing was changed", "tally resume")
			if leaveOut {
				c.MustFail(exitUnhealthy, []string{"status"}, "--without SEAT")
				c.MustRun(resume("--without", "b")...)
				c.MustRun(replace...)
			} else {
				c.AwaitFailure(exitUnavailable, resume("--timeout", "2s"), "add --notary")
				c.MustRun(resume("--notary", "b="+next.Address)...)
			}
			c.MustRun("status", "--wait")
			mustUse(t, c.Voters[1], next)
			mustSave(t, c, "pay Bob", c.Learners...)
			each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}
