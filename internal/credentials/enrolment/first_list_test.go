package enrolment_test

import (
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/ops/site"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

const exitRefused = 4

func TestAnUpgradeListsTheKeysThatItsOperatorApproves(t *testing.T) {
	c := startWith(t, testcluster.Options{FourthRules: true, Clients: []string{"idle"}})
	other := cluster{c.Cluster, t, c.copyOf(c.bank)}
	c.atBank("delegate")
	joined, users := c.JoinUser("joined", pki.Client), map[string]string{}
	for _, name := range []string{"kept", "dropped", "unseen", "backdated"} {
		other.offline("issue", name, "--role", "client", "--same-holder")
		users[name] = other.user(name)
		other.redate(users[name], func(certificate *x509.Certificate) { // as an earlier release makes it
			certificate.RawSubject, certificate.Subject.SerialNumber = nil, ""
			if name == "backdated" { // It is due, so it gets itself listed.
				certificate.NotBefore, certificate.NotAfter = certificate.NotBefore.AddDate(0, -11, 0), certificate.NotAfter.AddDate(0, -11, 0)
			}
		})
	}
	c.MustRun("--connection", users["kept"], "submit", "hello")
	c.MustRun("--connection", users["dropped"], "submit", "hello")
	c.MustRun("--connection", users["backdated"], "credentials", "refresh")
	if c.generation(users["backdated"]) != 1 {
		t.Fatal("the backdated key is not listed")
	}

	finish := []string{"upgrade", "finish", "--dir", c.bank}
	c.MustFail(exitFailed, finish[:2], "needs --dir")
	c.atBank("renew", "idle")
	c.MustFail(exitRefused, finish, pki.Serial(certificateIn(users["kept"])), "dropped", "backdated")
	c.MustFail(exitRefused, append(finish, "--dry-run"), "which has renewed it")
	c.MustFail(exitFailed, append(finish, "--keep", "kpet"), "kpet")
	c.MustFail(exitFailed, append(finish, "--drop", "kept,dropped,backdated,admin"), "cannot revoke itself")
	c.MustRun(append(finish, "--keep", "kept", "--drop", "dropped,backdated")...)
	for i, folder := range []string{joined, users["kept"], c.UserDir("idle")} {
		c.MustRun("--connection", folder, "open", fmt.Sprint(100+i))
	}
	for _, name := range []string{"dropped", "unseen", "backdated"} {
		c.mustBeShutOut(users[name])
	}
}

// forgetTenures leaves the folder's records as an earlier release writes them, with every start some seconds earlier.
func (c cluster) forgetTenures(earlier time.Duration) {
	var state map[string]any
	path := filepath.Join(c.bank, pki.AuthorityFile)
	testkit.Must(c.t, json.Unmarshal(logtest.Must(os.ReadFile(path)), &state))
	for _, record := range state["issued"].([]any) {
		issued := record.(map[string]any)
		delete(issued, "tenure")
		issued["start"] = logtest.Must(time.Parse(time.RFC3339, issued["start"].(string))).Add(-earlier)
	}
	testkit.Must(c.t, os.WriteFile(path, logtest.Must(json.Marshal(state)), 0o600))
}

func TestRenewingAnEarlierReleasesKeyGivesNobodyAnothersName(t *testing.T) {
	c := startWith(t, testcluster.Options{FourthRules: true})
	other := cluster{c.Cluster, t, c.copyOf(c.bank)}
	other.offline("issue", "alice", "--role", "client", "--same-holder")
	other.forgetTenures(time.Minute)
	c.issue("alice")
	c.forgetTenures(0)
	c.MustRun("upgrade", "finish", "--dir", c.bank)
	asking := cluster{c.Cluster, t, c.copyOf(other.bank)}
	asking.failsAtBank(exitFailed, "renew alice", "another holder")
	other.offline("renew", "alice")
	c.mustBeShutOut(other.user("alice"))
	c.offline("renew", "alice")
	c.MustRun("--connection", c.user("alice"), "open", "100")
}

func TestTheFirstListPutsARenewedKeyBeforeItsRenewal(t *testing.T) {
	c := startWith(t, testcluster.Options{FourthRules: true})
	superseded := c.issue("alice")
	c.atBank("renew", "alice")
	current := c.user("alice")
	c.atBank("delegate")
	c.atBank("rotate-ca", "begin")
	c.MustRun("credentials", "refresh", "--connection", current)
	c.awaitGeneration(2, c.Voters...)
	c.MustRun("upgrade", "finish", "--dir", c.bank)
	for _, holder := range logtest.Must(site.Holders(c.Context(), c.Operator)).GetHolders() {
		var serials []string
		for _, key := range holder.GetKeys() {
			serials = append(serials, key.GetSerial())
		}
		if slices.Equal(serials, []string{pki.Serial(certificateIn(superseded)), pki.Serial(certificateIn(current))}) && holder.GetGeneration() == 2 {
			return
		}
	}
	t.Errorf("alice's superseded key outranks the one in use:\n%s", c.MustRun("credentials", "holders"))
}
