package enrolment_test

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// keepOpening has a user's client open one account after another. The function that it returns stops it, and fails the test unless all were opened.
func (c cluster) keepOpening(folder string) (finish func()) {
	payer, ctx := c.clientOf(folder), c.Context()
	running, stop := context.WithCancel(ctx)
	var paying sync.WaitGroup
	paying.Go(func() {
		for account, last := uint64(1000), false; !last; account++ {
			last = !wait.Sleep(running, 20*time.Millisecond)
			receipt, err := payer.Submit(ctx, client.NewCommand(ledger.Open{Account: account}.Encode(), nil))
			if result, _ := ledger.ParseResult(receipt.Result); err != nil || result.Code != ledger.OK {
				c.t.Errorf("account %d: %v, %v", account, result.Code, err)
				return
			}
		}
	})
	return func() {
		stop()
		paying.Wait()
	}
}

// awaitEndOf waits until the nodes refuse the key in a folder. It renews nothing, and learns no revocation.
func (c cluster) awaitEndOf(folder string, nodes ...*testcluster.Node) {
	c.t.Helper()
	credentials := logtest.Must(pki.Load(filepath.Join(folder, config.CredentialFile), filepath.Join(folder, pki.CAFile)))
	caller := operator.New(transport.New(transport.Config{Credentials: credentials, Cluster: c.Genesis.ID().String()}), c.Genesis, nil, nil)
	defer caller.Close()
	for _, n := range nodes {
		c.Await(func() error {
			caller.Close()
			if err := caller.Probe(c.Context(), n.Address, operator.Live); !errors.Is(err, transport.ErrCredential) {
				return errors.Join(fmt.Errorf("%s has not refused the old key", n.Name), err)
			}
			return nil
		})
	}
}

func TestARenewalReplacesTheKeyAndDeniesNoCommand(t *testing.T) {
	c := start(t)
	alice, bob := c.JoinUser("alice", pki.Client), c.issue("bob")
	stolen := []string{c.copyOf(alice), bob}
	defer c.keepOpening(alice)()
	c.atBank("delegate")
	c.MustRun("credentials", "refresh", "--connection", alice)
	c.atBank("renew", "bob")
	c.MustRun("--connection", bob, "submit", "until the new key is used")
	c.MustRun("--connection", c.user("bob"), "submit", "with the new key")
	for _, folder := range stolen {
		c.awaitEndOf(folder, c.Voters...)
	}
	c.MustFail(exitUnavailable, []string{"credentials", "refresh", "--connection", stolen[0]}, "does not list")
	c.atBank("publish")
	c.mustBeShutOut(bob)
}

func TestProcessesThatShareAFolderEndUpWithOneListedKey(t *testing.T) {
	c := start(t)
	alice := c.JoinUser("alice", pki.Client)
	c.atBank("delegate")
	var renewing sync.WaitGroup
	for range 4 {
		renewing.Go(func() { c.Run("credentials", "refresh", "--connection", alice) })
	}
	renewing.Wait()
	c.MustRun("credentials", "refresh", "--connection", alice)
	c.MustRun("--connection", alice, "submit", "hello")
	if c.generation(alice) != 2 {
		t.Error("she has not renewed")
	}
}

func TestAClientTakesNoNodeThatAnIssuingKeyHasMinted(t *testing.T) {
	c := start(t)
	folder, key := c.JoinUser("thief", pki.Client), logtest.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	issuer := logtest.Must(pki.ParseIssuer(logtest.Must(os.ReadFile(filepath.Join(c.Voters[0].DataDir, "issuer-1.pem")))))
	minted := logtest.Must(issuer.Certify(pki.Request{Identity: pki.Identity{Name: "a", Roles: pki.Voter}}, key.Public(), nil, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)))
	path := filepath.Join(t.TempDir(), config.CredentialFile)
	testkit.Must(t, pki.WriteCredential(path, minted, key))
	impostor := transport.New(transport.Config{Credentials: logtest.Must(pki.Load(path, filepath.Join(folder, pki.CAFile))), Cluster: c.Genesis.ID().String()})
	impostor.Handle(transport.Read, func(*transport.Conn) { t.Error("the client has called the impostor") })
	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{pkitest.Serve(t, impostor, nil)}, true
	r := logtest.Must(client.NewReader(settings))
	defer r.Close()
	c.Await(func() error {
		if _, err := r.Certificate(c.Context(), client.Freshness{}); err == nil || !strings.Contains(err.Error(), "does not list") {
			return errors.Join(errors.New("the client has not refused it for its key"), err)
		}
		return nil
	})
}

func TestAVoterFromBeforeARoutineRenewalRejoinsByItself(t *testing.T) {
	c := start(t)
	a := c.Voters[0]
	c.atBank("rotate-ca", "begin")
	c.MustRun("credentials", "refresh")
	c.atBank("rotate-ca", "finish")
	before, file := certificateIn(a.Dir), filepath.Join(a.Dir, config.CredentialFile)
	copied := logtest.Must(os.ReadFile(file))
	c.atBank("delegate")
	c.awaitGeneration(3, c.Voters...)
	if !bytes.Equal(before.RawSubjectPublicKeyInfo, certificateIn(a.Dir).RawSubjectPublicKeyInfo) {
		t.Fatal("the key in every copy of its host is about to end")
	}
	a.Stop()
	testkit.Must(t, os.WriteFile(file, copied, 0o600))
	a.Start()
	c.AwaitVoting()
}

func TestAListedKeyOfARetiredRootIsNotRenewed(t *testing.T) {
	c := start(t)
	stolen := c.issue("alice")
	c.atBank("rotate-ca", "begin")
	c.MustRun("credentials", "refresh")
	c.atBank("renew", "alice")
	c.atBank("rotate-ca", "finish")
	c.AwaitFailure(exitUnavailable, []string{"credentials", "refresh", "--connection", stolen}, "refused: the certificate of alice")
	if c.generation(stolen) != 0 {
		t.Error("the old key has been renewed")
	}
	c.MustRun("--connection", c.user("alice"), "submit", "by the new key")
}
