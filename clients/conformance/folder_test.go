package conformance_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/net/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func copyFile(t *testing.T, name, from, to string) {
	testkit.Must(t, os.WriteFile(filepath.Join(to, name), logtest.Must(os.ReadFile(filepath.Join(from, name))), 0o600))
}

func TestAFolderThatIsWrongIsRefusedAtOnce(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := &bank{Cluster: testcluster.New(t, testcluster.Options{Clients: []string{"alice"}}), t: t}
		folders := map[string]string{
			"an empty folder":  t.TempDir(),
			"a misspelt field": b.folderWith(map[string]any{"learner": []string{}}),
			"a later version":  b.folderWith(map[string]any{"version": 2}),
			"a missing file":   b.folderWith(map[string]any{"genesis": "elsewhere.json"}),
			"no key":           b.folderWith(map[string]any{"credential": "ca.pem"}),
			"an HTTP proxy":    b.folderWith(map[string]any{"proxy": "http://" + b.Voters[0].Address}),
			"a port too high":  b.folderWith(map[string]any{"learners": []string{"127.0.0.1:74000"}}),
			"one learner bare": b.folderWith(map[string]any{"learners": b.Voters[0].Address}),
		}
		for _, name := range []string{"connection.json", "credential.pem", "ca.pem", "genesis.json"} {
			folders["a short "+name] = b.folderWith(nil)
			testkit.Must(t, os.Truncate(filepath.Join(folders["a short "+name], name), 40))
		}
		for name, folder := range folders {
			d.wantError(name, d.do(request{Op: "connect", Folder: folder, TimeoutMS: 1000}), invalid, "")
		}
		// Notepad saves a byte order mark.
		file := filepath.Join(b.folderWith(nil), "connection.json")
		testkit.Must(t, os.WriteFile(file, append([]byte("\ufeff"), logtest.Must(os.ReadFile(file))...), 0o600))
		d.connect(file).close()
	})
}

func TestOnlyNodesInGoodStandingAreAsked(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		l, folder, _ := b.lyingLearner()
		before := d.connect(folder)
		d.must(before.balance(alices))
		before.close()
		b.MustRun("credentials", "revoke", "liar", "--dir", b.Dir)
		copyFile(t, "ca.pem", b.Dir, folder)
		alice := d.connectFor(folder, time.Second)
		if heard := l.overhear(func() { alice.balance(alices); alice.follow("", alices).next() }); len(heard) > 0 {
			t.Error("the client has asked a revoked learner")
		}
		notary := l.serveAs(b, b.AddNode("notary", pki.Notary), b.Voters[0].Address)
		alice = d.connectFor(b.folderWith(map[string]any{"learners": []string{notary}}), time.Second)
		if heard := l.overhear(func() { alice.balance(alices) }); len(heard) > 0 {
			t.Error("the client has asked a notary for a balance")
		}
	})
}

func TestAClientOutlivesARotationOfTheCA(t *testing.T) {
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.MustRun("credentials", "delegate", "--dir", b.Dir)
		folder := filepath.Join(t.TempDir(), "payroll")
		b.MustRun("join", b.Invite("alice+payroll", "--role", "client", "--dir", b.Dir), folder)
		payroll := d.connect(folder)
		d.must(payroll.pay(rent("before")))
		for _, step := range []string{"begin", "finish"} {
			for _, user := range []string{"admin", "alice", "bob"} {
				b.MustRun("credentials", "refresh", "--connection", b.UserDir(user))
			}
			b.MustRun("credentials", "rotate-ca", step, "--dir", b.Dir)
			b.MustRun("credentials", "refresh", "--connection", folder)
		}
		for _, voter := range b.Voters {
			voter.Stop()
			voter.Start()
			voter.AwaitReady()
		}
		d.must(payroll.pay(rent("after")))
		d.must(payroll.balance(alices))
	})
}
