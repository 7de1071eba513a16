package conformance_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// changeCA runs a credentials command, and waits until every voter has a certificate from a later issuing CA.
func (b *bank) changeCA(command ...string) {
	generationOf := func(n *testcluster.Node) int {
		block, _ := pem.Decode(logtest.Must(os.ReadFile(filepath.Join(n.Dir, config.CredentialFile))))
		return pki.Generation(logtest.Must(x509.ParseCertificate(block.Bytes)))
	}
	before := generationOf(b.Voters[0])
	b.MustRun(append(append([]string{"credentials"}, command...), "--dir", b.Dir)...)
	b.Await(func() error {
		for _, voter := range b.Voters {
			if generationOf(voter) <= before {
				return fmt.Errorf("%s has not renewed", voter.Name)
			}
		}
		return nil
	})
}

// Nobody refreshes the clients' folders.
func TestAClientLearnsNewCAsFromTheLog(t *testing.T) {
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.MustRun("credentials", "delegate", "--dir", b.Dir)
		// The Go client renews its key, so no two folders may share one.
		running := d.connect(b.folderWith(nil))
		unused := []string{b.JoinUser("alice+first", pki.Client), b.JoinUser("alice+second", pki.Client)}
		d.must(running.pay(rent("before")))
		for i, command := range [][]string{{"rotate-ca", "begin"}, {"delegate"}} {
			b.changeCA(command...)
			for _, voter := range b.Voters { // No earlier connection is left.
				voter.Stop()
				voter.Start()
				voter.AwaitReady()
			}
			d.must(running.pay(rent("running after " + command[0])))
			d.must(running.balance(alices))
			d.must(d.connect(unused[i]).pay(rent("started after " + command[0])))
		}
	})
}

// The learner's key stays listed and unrevoked, and the client's folder still has its CA.
func TestAClientLeavesANodeWhoseCAIsRetired(t *testing.T) {
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.MustRun("credentials", "delegate", "--dir", b.Dir)
		joined, l := b.JoinNode("joined", pki.Learner), b.newLiar()
		folder := b.folderWith(map[string]any{"learners": []string{l.serveAs(b, joined.Dir, b.Voters[0].Address)}})
		copyFile(t, "ca.pem", joined.Dir, folder)
		old := logtest.Must(os.ReadFile(filepath.Join(folder, "ca.pem")))
		alice := d.connectFor(folder, 2*time.Second)
		isAsked := func() bool { return len(l.overhear(func() { alice.balance(alices) })) > 0 }
		b.Await(func() error {
			if !isAsked() {
				return errors.New("the client does not ask its learner")
			}
			return nil
		})
		b.MustRun("credentials", "delegate", "--dir", b.Dir)
		b.MustRun("credentials", "rotate-ca", "finish", "--force", "--dir", b.Dir)
		b.Await(func() error {
			time.Sleep(time.Second)
			for range 2 { // The second would be on a new connection.
				if isAsked() {
					return errors.New("the client still asks a learner whose CA is retired")
				}
			}
			return nil
		})
		// The file changes, so that it is read again.
		testkit.Must(t, os.WriteFile(filepath.Join(folder, "ca.pem"), append(old, '\n'), 0o600))
		if isAsked() {
			t.Error("an old ca.pem has brought a retired CA back")
		}
	})
}
