package enrol

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"tally/internal/base/atomicfile"
	"tally/internal/credentials/pki"
)

// A revocation that is made while the log is stopped exists only as a list that the root has signed. Whoever meets
// such a list enforces it, keeps it, and passes it on until a voter has logged it. So it is lost only with every copy.

// bars orders the changes of a holder's file of those lists.
type bars struct {
	sync.Mutex
	caFile []byte // the last one whose lists were kept
}

// Unlogged returns the lists that the holder keeps.
func (k *Keeper) Unlogged() []byte {
	lists, _ := os.ReadFile(k.keptPath(unloggedFile)) // There is seldom one.
	return lists
}

// KeepUnlogged puts in force what the root has signed in a CA file, and returns that. It keeps what the log may lack.
func (k *Keeper) KeepUnlogged(file []byte) (pki.Revocations, error) {
	k.bars.Lock()
	defer k.bars.Unlock()
	return k.keepUnlogged(file)
}

func (k *Keeper) keepUnlogged(file []byte) (pki.Revocations, error) {
	trust := k.Credentials.Trust()
	revoked, lists := pki.SignedRevocations(trust, file)
	if !trust.Revoked.Include(revoked) {
		defer pki.Enforce(k.Credentials, revoked)
	}
	kept, earlier := pki.SignedRevocations(trust, k.Unlogged()) // They may be from another copy of the operator's folder.
	if k.Borrowed || kept.With(k.Credentials.Logged().Revoked).Include(revoked) {
		return revoked, nil
	}
	_, lists = pki.SignedRevocations(trust, slices.Concat(lists, earlier))
	if err := atomicfile.Write(k.keptPath(unloggedFile), lists, 0o644); err != nil {
		return revoked, fmt.Errorf("keeping the revocations that the log lacks: %w", err)
	}
	return revoked, nil
}

// dropUnlogged forgets lists that a voter has logged, unless more have come since.
func (k *Keeper) dropUnlogged(logged []byte) {
	k.bars.Lock()
	defer k.bars.Unlock()
	if bytes.Equal(logged, k.Unlogged()) {
		_ = os.Remove(k.keptPath(unloggedFile))
	}
}

// RecallUnlogged puts the kept lists back in force.
func (k *Keeper) RecallUnlogged() { _, _ = k.KeepUnlogged(k.Unlogged()) } // It writes nothing.

// Keep writes all that a node has learned, with the lists that only its CA file holds.
func (k *Keeper) Keep() (err error) {
	k.bars.Lock()
	defer k.bars.Unlock()
	if file := pki.UnloggedFile(k.Credentials); !bytes.Equal(file, k.bars.caFile) {
		if _, err = k.keepUnlogged(file); err == nil {
			k.bars.caFile = file
		}
	}
	return errors.Join(err, k.Credentials.Keep())
}
