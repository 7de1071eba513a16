package operator

import (
	"fmt"
	"slices"
	"strings"
)

func (c *Cluster) raise(node, code, detail, action string) {
	c.Alarms = append(c.Alarms, Alarm{Node: node, Code: code, Detail: detail, Action: action})
}

// raiseUnreachable judges a refusal from outside, since some other node has accepted the same credential.
// By a clock that is far out no certificate is valid, so its node can tell nobody.
func (c *Cluster) raiseUnreachable(node Node, code, action string) {
	if node.refuses {
		node.Detail = "it runs, and refuses a certificate that other nodes accept, so its clock is far out, or it lacks the newest CAs and keys"
		action = "Check the date on its host, and set it. It then rejoins by itself. If the date is right, its log has the cause: let it catch up, or copy the current ca.pem to it."
	}
	c.raise(node.Name, code, node.Detail, action)
}

// collectAlarms lists what only shows from outside, then every node's own alarms.
func (c *Cluster) collectAlarms() {
	c.checkVoters()
	c.checkNotaries()
	c.checkLearners()
	for _, node := range slices.Concat(c.Voters, c.Unseated, c.Notaries, c.Learners) {
		if node.Status == nil {
			continue
		}
		for _, alarm := range node.Status.GetAlarms() {
			if !c.repeats(alarm.GetCode()) {
				c.raise(node.Name, alarm.GetCode(), alarm.GetDetail(), alarm.GetAction())
			}
		}
	}
	c.checkTrust()
}

// repeats reports whether a node's alarm only says again that a voter, or its notary, is down.
func (c *Cluster) repeats(code string) bool {
	return slices.ContainsFunc(c.Voters, func(voter Node) bool {
		return voter.State == Unreachable && code == "voter_unreachable_"+voter.Seat || voter.notary().GetProblem() != "" && code == "voter_slow_disk_"+voter.Seat
	})
}

func (c *Cluster) checkVoters() {
	voting := 0
	for _, voter := range c.Voters {
		switch {
		case voter.State == Voting:
			voting++
		case voter.State == Unreachable:
			c.raiseUnreachable(voter, "voter_unreachable",
				fmt.Sprintf("Start it, or repair its network. If its machine is gone for good: tally replace %s --with ADDRESS", voter.Seat))
		case len(voter.Status.GetAlarms()) == 0:
			c.raise(voter.Name, "voter_not_voting", voter.Detail, "It rejoins by itself. If this lasts, read its log.")
		}
	}
	if voting < 2 && c.Unproven() >= 2 && !c.resumesItself() {
		c.raise("", "resume_needed", "two or three voters cannot prove that their disks are current, as at a first start or after a power cut, so new commands wait",
			"If you are certain that two of the voters' disks were never restored, and that no copy of them has run: tally resume --never-restored")
	}
	if voting < 2 && c.countVoters(func(n Node) bool { return n.notary().GetAway() }) > 0 {
		c.raise("", "notary_away", "a notary has been rebooted or out of touch, and has not heard from both other seats since, so new commands wait",
			"Bring back the seat that it names, with its notary. If that cannot come back, and both other disks were never restored: tally resume --never-restored --without SEAT")
	}
	if silent := c.countVoters(func(n Node) bool { return n.notarysSilence() != "" }); voting < 2 && silent >= 2 {
		c.raise("", "notaries_lost", fmt.Sprintf("the notaries of %d voters do not answer, so new commands wait", silent),
			`Start them, and the log goes on by itself. If two are lost for good, follow "Lose two notaries" in docs/runbooks.md.`)
	}
	if voting < 2 {
		c.Leader = ""
		c.raise("", "no_quorum", fmt.Sprintf("%d of %d voters can be seen voting, and saving a command takes 2", voting, len(c.Voters)),
			`Bring the voters back. If two are lost for good, follow "Lose two voters" in docs/runbooks.md.`)
	}
}

func someOf(names []string) string {
	const most = 10
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
