package voter

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"tally/internal/base/wire"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/internal/storage/disk"
	"tally/verify"
)

const (
	keyringVersion = 1
	// boundVersion gives each key a notary's record. It is written only once a key has one, so that earlier builds read the file until then.
	boundVersion = 2
)

// signingKey is bound to one notary's record for life, or to none until its voter has a notary (R16).
type signingKey struct {
	private ed25519.PrivateKey
	binding notary.Binding
}

func (k signingKey) public() verify.PublicKey { return verify.PublicKeyOf(k.private) }

// keyring is the voter's signing keys, oldest first. They live in keys/, which no backup holds.
type keyring struct {
	fs      disk.FS
	path    string
	damaged bool // the file failed its checksum, so its keys are lost

	changing sync.Mutex  // held from reading the keys to saving them
	erased   atomic.Bool // the voter is retired, so no key is saved again

	mu   sync.Mutex
	keys []signingKey
}

func newKeyring(fsys disk.FS, dataDir string) *keyring {
	return &keyring{fs: fsys, path: filepath.Join(dataDir, "keys", "signing")}
}

// SeedKey makes key the only signing key of a data folder, as a new cluster's voter needs.
func SeedKey(fsys disk.FS, dataDir string, key ed25519.PrivateKey) error {
	return newKeyring(fsys, dataDir).save([]signingKey{{private: key}})
}

// HasKeys reports whether a data folder is a voter's.
func HasKeys(fsys disk.FS, dataDir string) bool {
	_, err := disk.ReadFile(fsys, newKeyring(fsys, dataDir).path)
	return !errors.Is(err, fs.ErrNotExist)
}

// PublicKeys lists the signing keys that a data folder holds.
func PublicKeys(fsys disk.FS, dataDir string) ([]verify.PublicKey, error) {
	k, err := openKeyring(fsys, dataDir)
	if err != nil {
		return nil, err
	}
	return k.public(), nil
}

func openKeyring(fsys disk.FS, dataDir string) (*keyring, error) {
	k := newKeyring(fsys, dataDir)
	raw, err := disk.ReadFile(fsys, k.path)
	if errors.Is(err, fs.ErrNotExist) {
		return k, nil
	}
	if err != nil {
		return nil, err
	}
	body := len(raw) - sha256.Size
	k.damaged = body < 0 || sha256.Sum256(raw[:body]) != [sha256.Size]byte(raw[body:])
	if k.damaged {
		return k, nil
	}
	r := wire.NewReader(raw[:body])
	version := r.U8()
	if version != keyringVersion && version != boundVersion {
		r.Fail("%s has format version %d, and this build reads versions %d and %d", k.path, version, keyringVersion, boundVersion)
	}
	for range r.Count(ed25519.SeedSize) {
		var seed [ed25519.SeedSize]byte
		r.Fill(seed[:])
		key := signingKey{private: ed25519.NewKeyFromSeed(seed[:])}
		if version == boundVersion {
			key.binding = notary.ReadBinding(r)
		}
		k.keys = append(k.keys, key)
	}
	return k, r.Done()
}

func encodeKeys(keys []signingKey) []byte {
	w := wire.Writer{keyringVersion}
	if slices.ContainsFunc(keys, func(key signingKey) bool { return key.binding != notary.Binding{} }) {
		w[0] = boundVersion
	}
	w.U32(uint32(len(keys)))
	for _, key := range keys {
		w.Raw(key.private.Seed())
		if w[0] == boundVersion {
			key.binding.Put(&w)
		}
	}
	sum := sha256.Sum256(w)
	return append(w, sum[:]...)
}

// erase drops every key for good. It writes over the file in place, which needs no free room.
func (k *keyring) erase() error {
	k.changing.Lock()
	defer k.changing.Unlock()
	k.erased.Store(true)
	k.mu.Lock()
	k.keys = nil
	k.mu.Unlock()
	if k.overwrite() == nil {
		return nil
	}
	// A file system that copies on write needs room even for that.
	if err := k.fs.Remove(k.path); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	return k.fs.SyncDir(filepath.Dir(k.path))
}

// overwrite leaves a list of no keys. A crash leaves a damaged file, which holds none either.
func (k *keyring) overwrite() error {
	file, err := k.fs.OpenFile(k.path, os.O_RDWR)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	empty := encodeKeys(nil)
	if _, err := file.WriteAt(append(empty, make([]byte, max(0, int(size)-len(empty)))...), 0); err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Truncate(int64(len(empty))), file.Sync())
}

func (k *keyring) save(keys []signingKey) error {
	if k.erased.Load() {
		return nil
	}
	if err := k.fs.MkdirAll(filepath.Dir(k.path)); err != nil {
		return err
	}
	if err := disk.WriteFile(k.fs, k.path, encodeKeys(keys)); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.keys, k.damaged = keys, false
	return nil
}

func (k *keyring) all() []signingKey {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.keys)
}

func (k *keyring) ring() (ring rollback.Ring) {
	for _, key := range k.all() {
		ring = append(ring, rollback.Key{Public: key.public(), Binding: key.binding})
	}
	return ring
}

func (k *keyring) public() []verify.PublicKey { return k.ring().Public() }

// add makes a new key durable, as it must be before it is asked for (R8).
func (k *keyring) add(binding notary.Binding) (verify.PublicKey, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return verify.PublicKey{}, err
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	return verify.PublicKeyOf(key), k.save(append(k.all(), signingKey{key, binding}))
}

// bindFirst binds every key to a record, unless one of them has a record already.
func (k *keyring) bindFirst(binding notary.Binding) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	keys := k.all()
	for i := range keys {
		if keys[i].binding != (notary.Binding{}) {
			return nil
		}
		keys[i].binding = binding
	}
	return k.save(keys)
}

// prune erases the keys that a durable history has superseded (R8). It also writes a file again that was removed or replaced.
func (k *keyring) prune(history *verify.History) error {
	k.changing.Lock()
	defer k.changing.Unlock()
	keys, keep := k.all(), k.ring().Kept(history).Public()
	if len(keep) == len(keys) && (len(keys) == 0 || k.isStored(keys)) {
		return nil
	}
	return k.save(slices.DeleteFunc(keys, func(key signingKey) bool { return !slices.Contains(keep, key.public()) }))
}

func (k *keyring) isStored(keys []signingKey) bool {
	stored, err := disk.ReadFile(k.fs, k.path)
	if err != nil {
		return !disk.IsLost(err) // A read that fails says nothing of the file, and is no reason to stop voting.
	}
	return bytes.Equal(stored, encodeKeys(keys))
}

// sign fails for a key that has been erased.
func (k *keyring) sign(t verify.Tail, seat int, public verify.PublicKey) (verify.Signature, bool) {
	for _, key := range k.all() {
		if key.public() == public {
			return verify.Sign(t, seat, key.private), true
		}
	}
	return verify.Signature{}, false
}
