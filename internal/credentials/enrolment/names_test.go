package enrolment_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/ops/site"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestANameWithAPlusActsForItsOwnerAndTakesTheRootKey(t *testing.T) {
	c := start(t)
	alice, payroll := c.issue("alice"), c.issue("alice+payroll")
	treasury := filepath.Join(t.TempDir(), "treasury")
	c.MustRun("join", c.Invite("alice+treasury", "--role", "client"), treasury)
	c.MustRun("--connection", payroll, "open", "100")
	c.MustRun("credentials", "revoke", "alice+payroll")
	c.awaitEndOf(payroll, c.Voters...)
	for _, user := range []string{alice, treasury} {
		c.MustRun("--connection", user, "mandate", "100", "admin", "5")
		c.MustRun("--connection", user, "balance", "100")
	}

	c.issue("bob+tills")
	c.Invite("carol+tills", "--role", "client")
	for _, name := range []string{"alice+thief", "bob", "carol"} {
		c.MustFail(exitFailed, []string{"credentials", "invite", name, "--role", "client", "--same-holder"}, "takes the root key")
	}
	c.failsAtBank(exitFailed, "issue alice+boss --role admin", "its one role is client")
}

func TestNoNameHasAPlusWhileEarlierReleasesMayRun(t *testing.T) {
	c := startWith(t, testcluster.Options{FourthRules: true})
	c.atBank("delegate")
	for _, verb := range []string{"issue", "invite"} {
		c.failsAtBank(exitFailed, verb+" alice+payroll --role client", "upgrade finish")
	}
}

func TestACertificateAlsoNamesABalancerThroughItsRenewals(t *testing.T) {
	c := start(t)
	const node = " --role learner --address 127.0.0.1:7400 --also-named balancer.test,127.0.9.9"
	c.atBank(strings.Fields("issue issued" + node)...)
	c.atBank("renew", "issued", "--also-named", "second.test")
	issued, joined := site.NodeDir(c.bank, "issued"), filepath.Join(t.TempDir(), "joined")
	c.MustRun("join", c.Invite("joined", strings.Fields(node)...), joined)
	for _, folder := range []string{issued, joined} {
		for _, host := range []string{"balancer.test", "127.0.9.9", "127.0.0.1"} {
			testkit.Must(t, certificateIn(folder).VerifyHostname(host))
		}
	}
	testkit.Must(t, certificateIn(issued).VerifyHostname("second.test"))
	c.failsAtBank(exitFailed, "renew issued --also-named balancer.test:7400", "with no port")
}

func TestANewClusterTakesAnOwnerAfterItsNameWithAPlus(t *testing.T) {
	c := startWith(t, testcluster.Options{Clients: []string{"al+tills", "al"}})
	c.MustRun("--connection", c.UserDir("al+tills"), "open", "100")
	c.MustRun("--connection", c.UserDir("al"), "mandate", "100", "admin", "5")
}

func TestATokenForAnUnusedNameEndsWhenANameWithAPlusActsForIt(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		for owner, verb := range map[string]string{"fay": "issue", "gus": "invite"} {
			token := c.Invite(owner, "--role", "client")
			c.atBank(verb, owner+"+x", "--role", "client")
			c.MustFail(exitFailed, []string{"join", token, filepath.Join(t.TempDir(), owner)}, "--same-holder")
			token = c.Invite(owner, "--role", "client", "--same-holder")
			c.atBank("issue", owner+"+y", "--role", "client")
			c.MustRun("join", token, filepath.Join(t.TempDir(), owner))
		}
	})
}

func TestAFormerOwnersAccountsGoOnlyToTheSameHolderUnderANameWithAPlus(t *testing.T) {
	c := start(t)
	for _, verb := range []string{"issue", "invite"} {
		for _, label := range []string{"", "+old"} {
			owner := verb + strings.TrimPrefix(label, "+")
			c.issue(owner + label)
			c.atBank("revoke", owner+label)
			c.failsAtBank(exitFailed, verb+" "+owner+"+new --role client", "--same-holder")
			c.atBank(verb, owner+"+new", "--role", "client", "--same-holder")
			c.atBank(verb, owner+"+next", "--role", "client")
		}
	}
}

func TestAnOwnerThatOnlyTheLogKnowsHasLeftHoweverItWasRevoked(t *testing.T) {
	c := start(t)
	for _, verb := range []string{"issue", "invite"} {
		for _, former := range []struct{ by, label string }{{"serial", ""}, {"serial", "+old"}, {"name", "+old"}} {
			owner, folder := verb+former.by+strings.TrimPrefix(former.label, "+"), filepath.Join(t.TempDir(), "former")
			name := owner + former.label
			c.MustRun("join", c.Invite(name, "--role", "client"), folder)
			c.atBank("revoke", map[string]string{"name": name, "serial": pki.Serial(certificateIn(folder))}[former.by])
			c.failsAtBank(exitFailed, verb+" "+owner+"+new --role client", owner+" had a credential before")
			c.atBank(verb, owner+"+new", "--role", "client", "--same-holder")
			c.atBank(verb, owner+"+next", "--role", "client")
		}
		owner := verb + "stays"
		c.MustRun("join", c.Invite(owner, "--role", "client"), filepath.Join(t.TempDir(), owner))
		c.atBank(verb, owner+"+new", "--role", "client")
	}
}
