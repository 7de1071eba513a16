package enrolment_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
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
