package enrolment_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// send copies a file from the bank's folder of a holder to the one in use.
func (c cluster) send(kind, name, file string) {
	data := logtest.Must(os.ReadFile(filepath.Join(c.bank, kind, name, file)))
	testkit.Must(c.t, os.WriteFile(filepath.Join(c.Dir, kind, name, file), data, 0o600))
}

func editJSON[T any](t *testing.T, path string, edit func(*T)) {
	var settings T
	testkit.Must(t, jsonfile.Read(path, &settings))
	edit(&settings)
	testkit.Must(t, jsonfile.Write(path, settings, 0o600))
}

func TestAnOldCopyOfTheFolderBeginsNoSecondRotation(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := startPlain(t)
		old := cluster{c.Cluster, t, c.copyOf(c.bank)}
		c.atBank("rotate-ca", "begin")
		before := logtest.Must(os.ReadFile(filepath.Join(old.bank, pki.AuthorityFile)))
		old.failsAtBank(exitFailed, "rotate-ca begin", "newest copy")
		if !bytes.Equal(before, logtest.Must(os.ReadFile(filepath.Join(old.bank, pki.AuthorityFile)))) {
			t.Error("the copy has changed")
		}
		// Nor is a root logged that the copy has made while it could not ask.
		c.MustRun("credentials", "--dir", old.bank, "--connection", "nowhere", "rotate-ca", "begin")
		old.failsAtBank(exitFailed, "publish", "newest copy")
	})
}

func TestARotationIsNotFinishedWhileAVoterUsesTheOldRoot(t *testing.T) {
	c := startWith(t, testcluster.Options{NoNotaries: true})
	c.atBank("rotate-ca", "begin")
	c.atBank("renew", "--all")
	c.send("users", "admin", pki.CAFile)
	for _, n := range c.Voters {
		c.send("nodes", n.Name, pki.CAFile)
	}
	c.send("users", "admin", config.CredentialFile)
	c.send("nodes", "a", config.CredentialFile)
	c.Await(func() error {
		out := c.Run("credentials", "--dir", c.bank, "rotate-ca", "finish", "--force", "--timeout", "4s")
		if out.Code == 0 {
			t.Fatal("the rotation was finished")
		}
		if !strings.Contains(out.Stderr, "old CA: b, c;") {
			return errors.New(out.Stderr)
		}
		return nil
	})
	c.send("nodes", "b", config.CredentialFile)
	c.send("nodes", "c", config.CredentialFile)
	c.atBank("rotate-ca", "finish")
	c.MustRun("submit", "after")
}

func TestARotationOnlineLeavesNoDeadCredentialToCopy(t *testing.T) {
	c := start(t)
	kept := filepath.Join(c.bank, "nodes", "a")
	testkit.Must(t, os.MkdirAll(kept, 0o700))
	testkit.Must(t, os.WriteFile(filepath.Join(kept, config.CredentialFile), logtest.Must(os.ReadFile(filepath.Join(c.Voters[0].Dir, config.CredentialFile))), 0o600))
	c.atBank("rotate-ca", "begin")
	c.atBank("rotate-ca", "finish")
	if _, err := os.Stat(filepath.Join(kept, config.CredentialFile)); err == nil {
		t.Error("the credential from the retired root is still there")
	}
	c.failsAtBank(exitFailed, "renew --all", "no credential to renew", "credentials issue")
}

func TestDelegatingOftenLeavesRoomInTheLog(t *testing.T) {
	c := start(t)
	learner := c.learner("branch")
	// The folder is as 28 runs would leave it.
	authority := logtest.Must(pki.OpenAuthority(c.bank))
	trust := logtest.Must(authority.Trust())
	for generation := 2; generation <= 28; generation++ {
		for _, n := range c.Voters {
			trust.Issuers = append(trust.Issuers, logtest.Must(pki.ParseIssuer(logtest.Must(trust.NewIssuer(n.Name, generation)))).Certificate)
		}
	}
	testkit.Must(t, authority.SetIssuers(trust.Issuers))
	authority.Close()
	c.atBank("delegate")
	c.awaitGeneration(29, learner)
}

func TestAVoterThatMissedAForcedRotationRenewsWithNoQuorum(t *testing.T) {
	c := start(t)
	c.atBank("rotate-ca", "begin")
	c.atBank("rotate-ca", "finish")
	away := c.Voters[2]
	away.Stop()
	c.atBank("rotate-ca", "begin")
	c.atBank("rotate-ca", "finish", "--force")
	for _, n := range c.Voters[:2] {
		if c.generation(n.Dir) != 3 {
			t.Errorf("the rotation was finished before %s had renewed", n.Name)
		}
	}
	c.Voters[1].Kill()
	away.Start()
	c.awaitGeneration(3, away)
	c.Await(func() error {
		if out := c.Run("credentials", "holders"); out.Code != 0 || strings.Contains(out.Stdout, "behind") {
			return fmt.Errorf("the holders are %+v", out)
		}
		return nil
	})
}

func TestTheAdviceToAnExpiredVoterBringsItBack(t *testing.T) {
	c := start(t)
	n := c.JoinNode("b2", pki.Voter)
	n.Start()
	c.MustRun("replace", "b", "--with", n.Address)
	n.Stop()
	issuer := logtest.Must(pki.ParseIssuer(logtest.Must(os.ReadFile(filepath.Join(c.Voters[0].DataDir, "issuer-1.pem")))))
	own := certificateIn(n.Dir)
	expired := logtest.Must(issuer.Certify(pki.Request{Identity: pki.Identity{Name: n.Name, Roles: pki.Voter}}, own.PublicKey, nil, own.NotBefore, own.NotBefore))
	_, advice, found := strings.Cut(logtest.Must(pki.ReadCAFile(filepath.Join(n.Dir, pki.CAFile))).Check(expired).Error(), "tally credentials issue")
	if !found {
		t.Fatal("the advice needs the log, which may need this voter")
	}
	c.MustRun(strings.Fields("credentials issue" + strings.NewReplacer("HOST:PORT", n.Address, "FOLDER", c.bank).Replace(advice))...)
	data := logtest.Must(os.ReadFile(filepath.Join(c.bank, "nodes", n.Name, config.CredentialFile)))
	testkit.Must(t, os.WriteFile(filepath.Join(n.Dir, config.CredentialFile), data, 0o600))
	n.Start()
	n.AwaitReady()
}

// moveAll gives each voter an address on another host, one at a time.
func (c cluster) moveAll() {
	for _, n := range c.Voters {
		c.move(n)
	}
}

func (c cluster) move(n *testcluster.Node) {
	_, port, _ := net.SplitHostPort(n.Address)
	n.Stop()
	n.Address = net.JoinHostPort(testcluster.Loopback(), port)
	editJSON(c.t, filepath.Join(n.Dir, config.NodeFile), func(settings *config.Node) { settings.Address = n.Address })
	n.Start()
	c.MustRun("move", n.Name+"="+n.Address, "--timeout", "2m")
}

func namesHost(folder string, n *testcluster.Node) error {
	host, _, _ := net.SplitHostPort(n.Address)
	return certificateIn(folder).VerifyHostname(host)
}

func TestTheOperatorAndNewNodesFindVotersThatHaveAllMoved(t *testing.T) {
	c := startPlain(t)
	c.moveAll()
	c.MustRun("submit", "after the moves")
	c.atBank("issue", "branch", "--role", "learner", "--address", "branch.example:7400")
	if peers := logtest.Must(config.ReadNode(filepath.Join(c.bank, "nodes", "branch"))).Peers; !slices.Contains(peers, c.Voters[0].Address) {
		t.Errorf("a new node's peers are %v", peers)
	}
}

func TestARenewalNamesTheHostToWhichAVoterHasMoved(t *testing.T) {
	c := startPlain(t)
	c.moveAll()
	editJSON(t, filepath.Join(c.UserDir("admin"), config.ConnectionFile), func(settings *config.Connection) { settings.Voters = []string{c.Voters[0].Address} })
	c.atBank("renew", "a")
	testkit.Must(t, namesHost(filepath.Join(c.bank, "nodes", "a"), c.Voters[0]))
	c.atBank("delegate")
	for _, n := range c.Voters {
		c.Await(func() error { return namesHost(n.Dir, n) })
	}
}

func TestAnAdminFindsTheVotersByALearner(t *testing.T) {
	c := start(t)
	learner := c.learner("branch")
	c.moveAll()
	editJSON(t, filepath.Join(c.UserDir("admin"), config.ConnectionFile), func(settings *config.Connection) {
		settings.Voters, settings.Learners = nil, []string{learner.Address}
	})
	c.Await(func() error {
		if out := c.Run("credentials", "holders"); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
}
