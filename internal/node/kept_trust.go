package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tally/internal/base/atomicfile"
	"tally/internal/net/pki"
)

// keptTrust is the file in which a node keeps every revocation and CA change that it has seen, so that
// an older ca.pem undoes none of them, even across a restart.
type keptTrust struct {
	path   string
	digest string // of what the file holds
}

const keptTrustFile = "trust.json"

// recall puts the file's content in force.
func (k *keptTrust) recall(dataDir string, credentials *pki.Credentials) error {
	k.path = filepath.Join(dataDir, keptTrustFile)
	data, err := os.ReadFile(k.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var trust pki.Trust
	if err == nil {
		err = json.Unmarshal(data, &trust)
	}
	if err != nil {
		return fmt.Errorf("%s cannot be read: %w; if it is damaged, check that ca.pem is the current one, and delete it", k.path, err)
	}
	k.digest = trust.Digest()
	credentials.Recall(trust)
	return nil
}

// keep writes the trust in force, if it has changed.
func (k *keptTrust) keep(credentials *pki.Credentials) error {
	if credentials.Status().TrustDigest == k.digest {
		return nil
	}
	trust := credentials.Trust()
	data, err := json.Marshal(trust)
	if err == nil {
		err = atomicfile.Write(k.path, data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("keeping the revocations for the next start: %w", err)
	}
	k.digest = trust.Digest()
	return nil
}
