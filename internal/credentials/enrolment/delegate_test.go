package enrolment_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// Until they have renewed, the command cannot believe the nodes that a revoked voter has certified.
func TestDelegatingRightAfterAVoterIsRevokedWaitsForRenewals(t *testing.T) {
	c := start(t)
	c.atBank("rotate-ca", "begin")
	c.atBank("rotate-ca", "finish")
	var certifier *testcluster.Node
	for _, n := range c.Voters {
		certificate, err := pki.ReadCertificate(filepath.Join(n.Dir, config.CredentialFile))
		testkit.Must(t, err)
		if certifier = c.Node(certificate.Issuer.CommonName); certifier != n {
			break
		}
	}
	next := c.JoinNode("next", pki.Voter)
	next.Start()
	c.MustRun("replace", certifier.Name, "--with", next.Address)
	certifier.Stop()
	c.MustRun("credentials", "revoke", certifier.Name)
	c.Await(func() error {
		c.Run("credentials", "refresh")
		_, admin := c.Party("admin")
		if trust := admin.Credentials.Trust(); !slices.ContainsFunc(trust.Issuers, trust.Revoked.Covers) {
			return errors.New("the admin has not learnt of the revocation")
		}
		return nil
	})
	c.atBank("delegate")
	c.awaitGeneration(3, next)
}

func TestAClientTakesAListedServerWhoseIssuerIsRevoked(t *testing.T) {
	c := start(t)
	survivor := c.learner("branch")
	admin := c.Client("admin", survivor)
	saved := logtest.Must(admin.Submit(c.Context(), client.NewCommand(nil, nil)))
	logtest.Must(admin.AwaitResult(c.Context(), saved.Index))
	for _, n := range c.Voters {
		n.Stop()
	}
	certificate := logtest.Must(pki.ReadCertificate(filepath.Join(survivor.Dir, config.CredentialFile)))
	c.MustFail(exitUnavailable, []string{"credentials", "--dir", c.bank, "revoke", certificate.Issuer.CommonName, "--timeout", "1s"}, "NOT logged")
	file := logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile)))
	testkit.Must(t, os.WriteFile(filepath.Join(c.UserDir("admin"), pki.CAFile), file, 0o600))
	if _, err := c.Client("admin", survivor).Certificate(c.Context(), client.Freshness{}); err != nil {
		t.Errorf("the only node that is left cannot be read: %v", err)
	}
}
