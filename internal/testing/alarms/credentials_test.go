package alarms_test

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func readFile(t *testing.T, path string) string {
	data, err := os.ReadFile(path)
	testkit.Must(t, err)
	return string(data)
}

// agedCA is the cluster's CA file as it would be a month before the CA's end.
func agedCA(t *testing.T, dir string) []byte {
	var authority struct {
		Signers []struct{ Certificate, Key []byte }
	}
	testkit.Must(t, json.Unmarshal([]byte(readFile(t, filepath.Join(dir, pki.AuthorityFile))), &authority))
	root := logtest.Must(x509.ParseCertificate(authority.Signers[0].Certificate))
	root.NotAfter = time.Now().Add(30 * 24 * time.Hour)
	der := logtest.Must(x509.CreateCertificate(rand.Reader, root, root, root.PublicKey, logtest.Must(x509.ParsePKCS8PrivateKey(authority.Signers[0].Key))))
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func TestCredentialsThatEndOrAreDamaged(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	a, b, third := c.Voters[0], c.Voters[1], c.Voters[2]
	testkit.Must(t, os.WriteFile(filepath.Join(third.Dir, pki.CAFile), agedCA(t, c.Dir), 0o600))
	third.AwaitOwnAlarm("ca_expiring")
	testkit.Must(t, os.WriteFile(filepath.Join(third.Dir, pki.CAFile), []byte(readFile(t, filepath.Join(c.Dir, pki.CAFile))), 0o600))
	third.AwaitCleared("ca_expiring")

	c.MustRun("credentials", "--dir", c.Dir, "renew", "a", "--lifetime", "48h")
	testkit.Must(t, os.WriteFile(filepath.Join(b.Dir, config.CredentialFile), nil, 0o600))
	a.AwaitOwnAlarm("certificate_expiring")
	b.AwaitOwnAlarm("credential_unusable")
	c.MustRun("credentials", "--dir", c.Dir, "renew", "a", "b")
	a.AwaitCleared("certificate_expiring")
	b.AwaitCleared("credential_unusable")
}
