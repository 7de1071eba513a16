//go:build knownbugs

package successor_test

import (
	"errors"
	"strings"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestASuccessorKeepsAThinLearnersEntryWhoseAttachmentIsLost(t *testing.T) {
	d := newDrill(t, testcluster.Options{Learners: 1})
	a, thin := d.Voters[0], d.Learners[0]
	thin.Stop()
	d.edit(thin, func(settings *config.Node) { settings.Thin = true })
	thin.Start()
	a.Stop()
	d.submit(pay(70), thin)
	thin.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a, thin)
	if out := d.Run(d.found(d.planVoters("d", "e")...)...); strings.Contains(out.Stderr, "--give-up") {
		knownbugs.Show(t, "a payment that the learner holds must be given up: %s", out.Stderr)
	}
}

func TestASuccessorStartsThoughALearnerThatOnlyDialsOutIsFarAhead(t *testing.T) {
	d := newDrill(t, testcluster.Options{Learners: 1})
	a, learner := d.Voters[0], d.Learners[0]
	a.Stop()
	d.Fill(12, 512<<10)
	d.submit(pay(5), learner)
	d.fenceAnew(learner)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(a)
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.MustRun(d.join(learner)...)
	learner.Start("--listen", testcluster.Loopback()+":7400")
	d.begin(d.Voters[:1], voters...)
	d.Await(func() error {
		switch status := d.Run("status", "--json", "--timeout", "2s"); {
		case strings.Contains(status.Stdout, "inheritance_missing"):
			knownbugs.Show(t, "the voters cannot get the log")
		case status.Code != 0:
			return errors.New("the successor has not started")
		}
		return nil
	})
}

func TestARetiredVoterIsNotPreferredToALearnerWithALongerLog(t *testing.T) {
	d := newDrill(t, testcluster.Options{Learners: 1})
	a, learner, next := d.Voters[0], d.Learners[0], d.AddNode("next", pki.Voter)
	a.Stop()
	next.Start()
	next.Status()
	d.MustRun("replace", a.Name, "--with", next.Address)
	d.submit(pay(5), learner)
	d.fenceAnew(learner)
	for _, n := range []*testcluster.Node{d.Voters[1], d.Voters[2], next} {
		n.Kill()
	}
	d.fence(a)
	if f := d.mustFound(d.found(d.planVoters("d", "e", "f")...)); f.Source == a.Name {
		knownbugs.Show(t, "the voters are to copy the log from the retired %s", f.Source)
	}
}
