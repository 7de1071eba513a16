package successor_test

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func (d *drill) issueEve() *x509.Certificate {
	d.MustRun("credentials", "issue", "eve", "--role", "client", "--dir", d.Dir)
	return logtest.Must(pki.ReadCertificate(filepath.Join(site.UserDir(d.Dir, "eve"), config.CredentialFile)))
}

// copyAdmin gives the admin's settings on another host.
func (d *drill) copyAdmin() string {
	folder := d.t.TempDir()
	testkit.Must(d.t, os.CopyFS(folder, os.DirFS(site.UserDir(d.Dir, site.Admin))))
	testkit.Must(d.t, os.Chmod(filepath.Join(folder, config.CredentialFile), 0o600))
	return folder
}

// revokeEveWithoutASeat leaves the revocation in force, and with the command's warning.
func (d *drill) revokeEveWithoutASeat(settings string) {
	d.t.Helper()
	d.AwaitFailure(3, []string{"credentials", "revoke", "eve", "--connection", settings, "--timeout", "4s"}, "in force, but a successor could lose it", "seat a")
}

func TestARevocationThatOneSeatLacksIsNotCalledDoneAndThenOutlivesTheOthers(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	a, eve, settings := d.Voters[0], d.issueEve(), d.copyAdmin()
	a.Stop()
	d.revokeEveWithoutASeat(settings)
	a.Start()
	d.MustRun("credentials", "revoke", "eve", "--connection", settings)
	for _, n := range d.Voters {
		n.Kill()
	}
	d.fence(a)
	d.mustFound(d.found(d.planVoters("d", "e")...))
	if !logtest.Must(pki.ReadCAFile(filepath.Join(d.Dir, pki.CAFile))).Revoked.Covers(eve) {
		t.Error("eve's credential is valid again")
	}
}

func TestASuccessorKeepsARevocationWhoseEntryIsLost(t *testing.T) {
	for _, knower := range []string{"a survivor", "the admin's settings", "the folder's admin"} {
		t.Run(knower, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, testcluster.Options{NoNotaries: true})
			a, admin := d.Voters[0], site.UserDir(d.Dir, site.Admin)
			eve, own, other := d.issueEve(), d.copyAdmin(), d.copyAdmin()
			revoker := map[string]string{"a survivor": other, "the admin's settings": own, "the folder's admin": admin}[knower]
			a.Stop()
			for range 8 { // The command waits only so long for the proof, which a busy machine may not give in time.
				d.revokeEveWithoutASeat(revoker)
				if c, err := pki.Load(filepath.Join(revoker, config.CredentialFile), filepath.Join(revoker, pki.CAFile)); err == nil && c.Trust().Revoked.Covers(eve) {
					break
				}
			}
			if knower == "a survivor" { // As after a restore, it knows more than its log.
				kept := filepath.Join(logtest.Must(config.ReadNode(d.Voters[1].Dir)).Data, pki.KeptFile)
				d.Await(func() error {
					c := logtest.Must(pki.Load(filepath.Join(a.Dir, config.CredentialFile), filepath.Join(a.Dir, pki.CAFile)))
					testkit.Must(t, c.KeepIn(filepath.Dir(kept)))
					if !c.Trust().Revoked.Covers(eve) {
						return os.ErrNotExist
					}
					return nil
				})
				testkit.Must(t, os.WriteFile(filepath.Join(logtest.Must(config.ReadNode(a.Dir)).Data, pki.KeptFile), logtest.Must(os.ReadFile(kept)), 0o600))
			}
			d.Voters[1].Kill()
			d.Voters[2].Kill()
			d.fence(a)
			voters := d.planVoters("d", "e")
			revokes := func(dir string) bool {
				return logtest.Must(pki.ReadCAFile(filepath.Join(dir, pki.CAFile))).Revoked.Covers(eve)
			}
			if d.MustRun(append(d.found(voters...), "--dry-run", "--connection", own)...); revokes(d.Dir) {
				t.Error("a dry run has changed the CA file")
			}
			f := d.mustFound(d.found(voters...), "--connection", own)
			if !slices.Equal(f.Revoked, []string{"eve"}) || !revokes(d.Dir) || !revokes(voters[0].Dir) {
				t.Errorf("eve is not revoked in the successor's CA file; found names %q", f.Revoked)
			}
		})
	}
}

func TestASurvivorsRevocationsReachNoLaterCertificate(t *testing.T) {
	now := time.Now()
	claimed := pki.Revocations{"no serial": 5, "-1f": 5}.RevokeName("eve", now.Add(1000*time.Hour))
	if taken := claimed.Until(now); len(taken) != 1 || taken.TimeOf("eve") != now.Unix() {
		t.Errorf("of %v it takes %v", claimed, taken)
	}
}

func TestALearnerThatWasInvitedAgainCanBeTheSource(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	old := d.Learners[0]
	old.Stop()
	revoked := logtest.Must(pki.ReadCertificate(filepath.Join(old.Dir, config.CredentialFile)))
	d.MustRun("credentials", "revoke", old.Name)
	caFile := filepath.Join(old.Dir, pki.CAFile)
	onItsHost := logtest.Must(os.ReadFile(caFile))
	again := d.JoinNode(old.Name, pki.Learner) // This takes the operator's folder, which learns of the revocation.
	testkit.Must(t, os.WriteFile(caFile, onItsHost, 0o600))
	again.Start()
	d.submit(pay(5), again)
	for _, v := range d.Voters {
		v.Kill()
	}
	voters := d.planVoters("d", "e", "f")
	d.fenceAnew(again)
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); !s.Revoked.Covers(revoked) {
		t.Fatal("the learner does not know that its name was revoked")
	}
	if f := d.mustFound(d.found(voters...), "--dry-run"); f.Source != again.Name || len(f.Revoked) > 0 {
		t.Errorf("the source is %s, and %q are called revoked", f.Source, f.Revoked)
	}
	d.files = nil
	d.fence(old)
	d.MustFail(1, d.found(voters...), "it is revoked")
}

func TestFoundRefusesSettingsWhoseRevocationsItCannotTake(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fenceAnew(d.Voters[0])
	found := d.found(d.planVoters("d", "e")...)
	other := filepath.Join(t.TempDir(), "other")
	d.MustRun("init", other, "--voter", "a=127.0.0.1:7401", "--voter", "b=127.0.0.1:7402", "--voter", "c=127.0.0.1:7403",
		"--notary", "a=127.0.0.1:7404,b=127.0.0.1:7405,c=127.0.0.1:7406")
	for _, settings := range []string{filepath.Join(d.Dir, "misspelt"), site.UserDir(other, site.Admin)} {
		d.MustFail(1, slices.Concat(found, []string{"--connection", settings}), "cannot take over the revocations")
	}
	d.mustFound(found, "--connection", d.copyAdmin())
}

func TestSettingsOutsideTheFolderKeepWhatTheyRevokedInIt(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	own := d.copyAdmin()
	for _, name := range []string{"eve", "fay", "gil", "hal"} { // A busy machine may not give the proof in time.
		d.MustRun("credentials", "issue", name, "--role", "client", "--dir", d.Dir)
		held := logtest.Must(pki.ReadCertificate(filepath.Join(site.UserDir(d.Dir, name), config.CredentialFile)))
		d.MustRun("credentials", "revoke", name, "--dir", d.Dir, "--connection", own)
		if logtest.Must(pki.Load(filepath.Join(own, config.CredentialFile), filepath.Join(own, pki.CAFile))).Trust().Revoked.Covers(held) {
			return
		}
	}
	t.Error("the settings have kept none of their revocations")
}

func TestARevokedLearnerThatWasEnrolledCannotBeTheSource(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	d.MustRun("credentials", "delegate", "--dir", d.Dir)
	enrolled := d.JoinNode("branch", pki.Learner)
	enrolled.Start()
	d.submit(pay(5), enrolled)
	d.fenceAnew(enrolled)
	found := append(d.found(d.planVoters("d", "e", "f")...), "--dry-run")
	d.MustRun(found...)
	d.MustRun("credentials", "revoke", enrolled.Name, "--dir", d.Dir)
	d.MustFail(1, found, "it is revoked")
}

func TestNoSurvivorsListLocksOutAVoterThatKeepsItsSeat(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Learners: 1})
	a, learner := d.Voters[0], d.Learners[0]
	a.Stop()
	d.submit(pay(5), learner)
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	learner.Stop()
	d.fence(a, learner)
	s := logtest.Must(successor.ReadSurvivor(d.files[1]))
	s.Revoked = s.Revoked.RevokeName(a.Name, time.Now())
	testkit.Must(t, jsonfile.Write(d.files[1], s, 0o600))
	voters := d.planVoters("d", "e")
	d.MustFail(1, d.found(voters...), "would keep its seat, but a survivor says that it is revoked")
	s.Revoked = nil
	testkit.Must(t, jsonfile.Write(d.files[1], s, 0o600))
	if f := d.mustFound(d.found(voters...)); len(f.Revoked) > 0 {
		t.Errorf("the refused founding has revoked %q", f.Revoked)
	}
	d.begin([]*testcluster.Node{a, learner}, voters...)
	d.balance(a, d.submit(pay(1)))
}

func TestAFinishedFoundingIsNotReportedToSettingsThatKnowAnotherRevocation(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	eve, revoker := d.issueEve(), d.copyAdmin()
	d.Voters[0].Stop()
	d.Await(func() error {
		d.revokeEveWithoutASeat(revoker)
		if c := logtest.Must(pki.Load(filepath.Join(revoker, config.CredentialFile), filepath.Join(revoker, pki.CAFile))); !c.Trust().Revoked.Covers(eve) {
			return os.ErrNotExist
		}
		return nil
	})
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	found := d.found(d.planVoters("d", "e")...)
	d.mustFound(found)
	d.MustFail(1, slices.Concat(found, []string{"--connection", revoker}), "founded already")
	again := slices.Concat(d.found(d.planVoters("f", "g")...), []string{"--connection", revoker, "--last-voters-off"})
	if f := d.mustFound(again); !slices.Equal(f.Revoked, []string{"eve"}) {
		t.Errorf("founding again revokes %q", f.Revoked)
	}
	d.mustFound(again)
}

func TestAnAdminGivesASuccessorTheRevocationThatOnlyItsSettingsKnow(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
	eve, revoker := d.issueEve(), d.copyAdmin()
	d.Voters[0].Stop()
	d.revokeEveWithoutASeat(revoker)
	d.Await(func() error { // The command waits only so long for the proof.
		d.Run("credentials", "refresh", "--connection", revoker)
		if !logtest.Must(pki.Load(filepath.Join(revoker, config.CredentialFile), filepath.Join(revoker, pki.CAFile))).Trust().Revoked.Covers(eve) {
			return os.ErrNotExist
		}
		return nil
	})
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	d.MustRun("submit", "she is back", "--connection", d.UserDir("eve"))

	testkit.Must(t, os.WriteFile(filepath.Join(revoker, config.GenesisFile), logtest.Must(os.ReadFile(filepath.Join(d.Dir, config.GenesisFile))), 0o600))
	d.MustRun("credentials", "publish", "--connection", revoker)
	if holders := d.MustRun("credentials", "holders"); strings.Contains(holders, pki.Serial(eve)) {
		t.Errorf("eve's key is still listed:\n%s", holders)
	}
}
