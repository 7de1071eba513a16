package conformance_test

import (
	"errors"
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
		d.connect(b.folderWith(map[string]any{"branches": []string{b.Voters[0].Address}})).close()
		// Notepad saves a byte order mark.
		file := filepath.Join(b.folderWith(nil), "connection.json")
		testkit.Must(t, os.WriteFile(file, append([]byte("\ufeff"), logtest.Must(os.ReadFile(file))...), 0o600))
		d.connect(file).close()
	})
}

// isAsked reports whether a new client puts a read or a follower's request to the liar.
func (l *liar) isAsked(d *driver, folder string) bool {
	alice := d.connectFor(folder, time.Second)
	defer alice.close()
	return len(l.overhear(func() { alice.balance(alices); alice.follow("", alices).next() })) > 0
}

// reissue replaces the credential in a node's folder by any that the root can make.
func (b *bank) reissue(n *testcluster.Node, request pki.Request) {
	root := logtest.Must(pki.OpenAuthority(b.Dir))
	defer root.Close()
	logtest.Must(root.Issue(request, filepath.Join(n.Dir, "credential.pem")))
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
		if l.isAsked(d, folder) {
			t.Error("the client has asked a revoked learner")
		}
		for _, role := range []pki.Roles{pki.Notary, pki.Client, pki.Viewer} {
			l, other := b.newLiar(), b.AddNode("for-"+role.String(), pki.Learner)
			b.reissue(other, pki.Request{Identity: pki.Identity{Name: role.String(), Roles: role}})
			if l.isAsked(d, b.folderWith(map[string]any{"learners": []string{l.serveAs(b, other.Dir, b.Voters[0].Address)}})) {
				t.Errorf("the client has asked a %v", role)
			}
		}
	})
}

func TestAKeyThatARenewalHasReplacedIsNotAsked(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		renewed, stolen := b.Voters[0], t.TempDir()
		for _, name := range []string{config.NodeFile, "credential.pem", "ca.pem", "genesis.json"} {
			copyFile(t, name, renewed.Dir, stolen)
		}
		l := b.newLiar()
		thief := map[string]any{"learners": []string{l.serveAs(b, stolen, b.Voters[1].Address)}}
		d.must(d.connect(b.folderWith(thief)).balance(alices))

		renewed.Stop()
		b.MustRun("credentials", "renew", renewed.Name, "--dir", b.Dir)
		renewed.Start()
		old := pki.Fingerprint(logtest.Must(pki.Load(filepath.Join(stolen, "credential.pem"), filepath.Join(stolen, "ca.pem"))).Certificate())
		b.Await(func() error {
			b.Run("credentials", "refresh", "--connection", b.UserDir("alice"))
			if _, alice := b.Party("alice"); !alice.Credentials.Trust().Revoked.WasReplaced(old) {
				return errors.New("the folder does not know of the renewal yet")
			}
			return nil
		})
		folder := b.folderWith(thief)
		copyFile(t, "trust.json", b.UserDir("alice"), folder)
		if l.isAsked(d, folder) {
			t.Error("the client has asked the holder of a voter's old key")
		}
		renewed.AwaitReady()
		folder = b.folderWith(map[string]any{"learners": []string{renewed.Address}})
		copyFile(t, "trust.json", b.UserDir("alice"), folder)
		d.must(d.connect(folder).balance(alices))
	})
}

// The renewal of an earlier release's certificate states a tenure that only means "go by my start".
func TestALaterHolderOfARevokedNameIsAsked(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		learner := b.AddNode("again", pki.Learner)
		b.MustRun("credentials", "revoke", learner.Name, "--dir", b.Dir)
		b.reissue(learner, pki.Request{Identity: pki.Identity{Name: learner.Name, Roles: pki.Learner}, Tenure: pki.DatedRenewal})
		folder := b.folderWith(map[string]any{"learners": []string{b.newLiar().serveAs(b, learner.Dir, b.Voters[0].Address)}})
		copyFile(t, "ca.pem", b.Dir, folder)
		d.must(d.connect(folder).balance(alices))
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
