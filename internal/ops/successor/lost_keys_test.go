package successor_test

import (
	"crypto/x509"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// foundOnTheFirstVoter loses the others and their notaries, and follows the runbook. The first has been stopped.
func (d *drill) foundOnTheFirstVoter() {
	for _, n := range slices.Concat(d.Voters[1:], d.Notaries) {
		n.Kill()
	}
	d.succeedWithTheFirstVoter()
}

// succeedWithTheFirstVoter follows the runbook, once every node is down. That voter's notary survives, and so do those spared.
func (d *drill) succeedWithTheFirstVoter(spared ...*testcluster.Node) {
	d.fence(d.Voters[0])
	nodes := d.planVoters("d", "e")
	found := d.found(nodes...)
	for _, name := range []string{"d", "e"} {
		notary := d.PlanNotary(name)
		nodes, found = append(nodes, notary), append(found, "--notary", name+"="+notary.Address)
	}
	d.mustFound(found)
	d.begin(append(spared, d.Voters[0], d.Notaries[0]), nodes...)
	d.AwaitAlarm("", "resume_needed")
	d.Resume()
}

func credentialsIn(folder string) *pki.Credentials {
	return logtest.Must(pki.Load(filepath.Join(folder, config.CredentialFile), filepath.Join(folder, pki.CAFile)))
}

func (d *drill) awaitLoggedRevocation(n *testcluster.Node, certificate *x509.Certificate) {
	d.Await(func() error {
		if !credentialsIn(n.Dir).Logged().Revoked.Covers(certificate) {
			return errors.New(n.Name + " knows of no logged revocation")
		}
		return nil
	})
}

func TestANotaryGivesASuccessorTheRevocationThatTheLostVotersLogged(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	eve := d.issueEve()
	d.Voters[0].Stop()
	d.MustRun("credentials", "revoke", "eve", "--connection", d.copyAdmin())
	d.foundOnTheFirstVoter()
	if out := d.Run("submit", "she is back", "--connection", d.UserDir("eve"), "--timeout", "2s"); out.Code == 0 {
		t.Error("eve saves a command")
	}
	d.awaitLoggedRevocation(d.Voters[0], eve)
}

func TestALostVotersNotaryGivesASuccessorARevocationThatItAloneKnows(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	eve := d.issueEve()
	d.Voters[0].Stop()
	d.Notaries[0].Stop()
	d.revokeEveWithoutASeat(d.copyAdmin())
	d.awaitLoggedRevocation(d.Notaries[1], eve)
	for _, n := range slices.Concat(d.Voters[1:], d.Notaries[1:]) {
		n.Kill()
	}
	d.succeedWithTheFirstVoter(d.Notaries[1])
	d.awaitLoggedRevocation(d.Voters[0], eve)
}

func TestASuccessorTakesTheKeysWhoseRenewalsItHasLost(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	d.submit(pay(1), d.Voters...)
	d.Voters[0].Kill()
	d.MustRun("credentials", "rotate-ca", "begin", "--dir", d.Dir)
	for _, folder := range []string{d.Notaries[0].Dir, d.UserDir("admin")} {
		d.Await(func() error {
			if d.Run("credentials", "refresh"); pki.Generation(credentialsIn(folder).Certificate()) < 2 {
				return errors.New(folder + " has not renewed")
			}
			return nil
		})
	}
	d.foundOnTheFirstVoter()
	if got := d.balance(d.Voters[0], d.submit(pay(2))); got != 3 {
		t.Errorf("the balance is %d", got)
	}
}

func TestASuccessorsRotationRevokesOnlyTheLostVotersNotaries(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	d.MustRun("status", "--wait")
	d.submit(pay(1), d.Voters...)
	d.Voters[0].Stop()
	d.foundOnTheFirstVoter()
	d.MustRun("credentials", "rotate-ca", "begin", "--dir", d.Dir, "--timeout", "1m")
	out := d.Run("credentials", "rotate-ca", "finish", "--dir", d.Dir)
	if out.Code != 0 || strings.Count(out.Stderr, "It is revoked") != 2 || !strings.Contains(out.Stderr, "b-notary") || !strings.Contains(out.Stderr, "c-notary") {
		t.Fatalf("%+v", out)
	}
	d.submit(pay(2))
}
