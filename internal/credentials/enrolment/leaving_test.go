package enrolment_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAClientClosesItsConnectionToARevokedLearner(t *testing.T) {
	c := start(t)
	settings, learner := c.ClientConfig("admin"), c.learner("branch")
	_, party := c.Party("admin")
	settings.Credentials, settings.Nodes = party.Credentials, []string{learner.Address}
	r := logtest.Must(client.NewReader(settings))
	defer r.Close()
	logtest.Must(r.Certificate(c.Context(), client.Freshness{}))
	c.MustRun("credentials", "revoke", "branch")
	c.Await(func() error {
		if err := party.Keeper.Refresh(c.Context()); err != nil { // as the client does every 30 s
			return err
		}
		if _, err := r.Certificate(c.Context(), client.Freshness{}); err == nil {
			return errors.New("it still reads from the revoked learner")
		}
		return nil
	})
}

func TestAFolderFromBeforeDelegationLearnsOfARevokedLearner(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Clients: []string{"alice"}})
	alice, learner := t.TempDir(), c.Learners[0]
	testkit.Must(t, os.CopyFS(alice, os.DirFS(c.UserDir("alice"))))
	for _, file := range logtest.Must(filepath.Glob(filepath.Join(alice, "*"))) {
		testkit.Must(t, os.Chmod(file, 0o600))
	}
	c.MustRun("health", learner.Address, "--live", "--connection", alice)
	c.MustRun("credentials", "delegate", "--dir", c.Dir)
	c.MustRun("credentials", "revoke", learner.Name)
	c.Await(func() error {
		for _, file := range logtest.Must(filepath.Glob(filepath.Join(alice, "*"))) {
			testkit.Must(t, os.Chtimes(file, time.Time{}, time.Now().Add(-2*time.Hour)))
		}
		if c.Run("health", learner.Address, "--live", "--connection", alice).Code == 0 {
			return errors.New("the command still believes the revoked learner")
		}
		return nil
	})
}
