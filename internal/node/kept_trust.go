package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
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

// keptForm has a digest, because a damaged serial number would still parse.
type keptForm struct {
	Trust  pki.Trust `json:"trust"`
	Digest string    `json:"digest"`
}

// recall puts the file's content in force. A damaged file is set aside: ca.pem and the log still hold
// what it said, unless ca.pem has gone back as well.
func (k *keptTrust) recall(dataDir string, credentials *pki.Credentials, logger *slog.Logger) error {
	k.path = filepath.Join(dataDir, keptTrustFile)
	data, err := os.ReadFile(k.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var kept keptForm
	if json.Unmarshal(data, &kept) != nil || kept.Trust.Digest() != kept.Digest {
		logger.Error("the kept revocations are damaged, and were set aside; check that ca.pem is the current one", "file", k.path)
		return os.Rename(k.path, k.path+".damaged")
	}
	k.digest = kept.Digest
	credentials.Recall(kept.Trust)
	return nil
}

// keep writes the trust in force, if it has changed.
func (k *keptTrust) keep(credentials *pki.Credentials) error {
	if credentials.Status().TrustDigest == k.digest {
		return nil
	}
	trust := credentials.Trust()
	data, err := json.Marshal(keptForm{trust, trust.Digest()})
	if err == nil {
		err = atomicfile.Write(k.path, data, 0o600)
	}
	if err != nil {
		return fmt.Errorf("keeping the revocations for the next start: %w", err)
	}
	k.digest = trust.Digest()
	return nil
}
