package enrol

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/verify"
)

// Files in which a holder keeps the makings of a Reminder.
const (
	provedFile   = "trust.proved"
	unloggedFile = "trust.unlogged"
)

const (
	// RemindPurpose is that of the signature on an Enclosure.
	RemindPurpose = "tally remind 1"
	// MaxReminder has room for about 50,000 revocations.
	MaxReminder = 8 << 20
	// reminderPatience is how long a refresh waits for the voters to take one.
	reminderPatience = 1500 * time.Millisecond
)

// Reminder shows the voters revocations that their log may lack. It needs no trust in its sender.
type Reminder struct {
	// Files are CA files, whose lists the root has signed. They may have been made while the log was stopped.
	Files []byte `json:"files,omitempty"`
	// Inherited is from a cluster that this one succeeds, which may have lost those entries.
	Inherited *ProvedRevocations `json:"inherited,omitempty"`
}

// ProvedRevocations are the rows of one cluster's revocations.
type ProvedRevocations struct {
	Genesis   verify.Genesis     `json:"genesis"`
	Handovers []verify.Handover  `json:"handovers"`
	Proofs    []verify.FactProof `json:"proofs"`
}

// Open returns them, if they are of a cluster that the given one succeeds.
func (p *ProvedRevocations) Open(successor verify.Genesis) (pki.Revocations, error) {
	cluster := p.Genesis.ID()
	if successor.Base == nil || !slices.ContainsFunc(successor.Base.Eras, func(era verify.Era) bool { return era.Cluster == cluster }) {
		return nil, errors.New("this cluster does not succeed the one that logged those revocations")
	}
	rows, _, err := Response{Handovers: p.Handovers, Proofs: p.Proofs}.proved(p.Genesis)
	if err != nil {
		return nil, err
	}
	trust, err := ParseTrust(rows)
	return trust.Revoked, err
}

func (p *ProvedRevocations) changed() (index uint64) {
	for _, proof := range p.Proofs {
		index = max(index, proof.Fact.Index)
	}
	return index
}

// Enclosure announces a Reminder in the next frame. Only a holder may send so much.
type Enclosure struct {
	Certificate []byte      `json:"certificate"`
	Size        int         `json:"size"`
	Digest      verify.Hash `json:"digest"`
	Signature   []byte      `json:"signature"` // on the digest
}

func (k *Keeper) keptPath(file string) string { return filepath.Join(pki.KeptDir(k.Credentials), file) }

// KeepProofs saves the newest proofs of the revocations. An earlier cluster's stay until this one's voters have had them.
func (k *Keeper) KeepProofs(response Response) {
	next := ProvedRevocations{k.Genesis, response.Handovers, slices.DeleteFunc(slices.Clone(response.Proofs), func(p verify.FactProof) bool {
		return p.Fact.Type != verify.FactTrust || !strings.HasPrefix(p.Fact.Key, RevokedPrefix)
	})}
	if k.Borrowed || len(next.Proofs) == 0 {
		return
	}
	k.proofs.Lock()
	defer k.proofs.Unlock()
	switch kept := k.keptProofs(); {
	case kept != nil && kept.Genesis.ID() != k.Genesis.ID():
	case kept != nil && kept.changed() >= next.changed():
		k.provedTo.Store(kept.changed())
	case jsonfile.Write(k.keptPath(provedFile), next, 0o644) == nil: // The folder may be read-only.
		k.provedTo.Store(next.changed())
	}
}

// KeptRevocations is the index of the last change to the revocations that KeepProofs has found on the disk, or put there.
func (k *Keeper) KeptRevocations() uint64 { return k.provedTo.Load() }

func (k *Keeper) keptProofs() *ProvedRevocations {
	kept := new(ProvedRevocations)
	if jsonfile.Read(k.keptPath(provedFile), kept) != nil {
		return nil
	}
	return kept
}

// keptReminder is what the holder's own two files have for the voters.
func (k *Keeper) keptReminder() (r Reminder) {
	r.Files = k.Unlogged()
	if k.Genesis.Base != nil {
		if kept := k.keptProofs(); kept != nil && kept.Genesis.ID() != k.Genesis.ID() {
			r.Inherited = kept
		}
	}
	return r
}

func (r Reminder) isEmpty() bool { return len(r.Files) == 0 && r.Inherited == nil }

// HasReminder reports whether the holder knows of revocations that the log may lack.
func (k *Keeper) HasReminder() bool {
	return !k.keptReminder().isEmpty() || pki.UnloggedFile(k.Credentials) != nil
}

// HasInherited reports whether some of those are from a cluster that this one succeeds.
func (k *Keeper) HasInherited() bool { return k.keptReminder().Inherited != nil }

// Remind shows every voter the revocations that their log may lack, until one says that it has logged them.
func (k *Keeper) Remind(ctx context.Context) {
	r := k.keptReminder()
	kept := r.Files
	if r.Files = slices.Concat(kept, pki.UnloggedFile(k.Credentials)); k.Borrowed || r.isEmpty() {
		return
	}
	body, _ := json.Marshal(r) // It was read from JSON.
	digest := verify.Hash(sha256.Sum256(body))
	if last := k.reminded.Load(); (last == nil || *last != digest) && !k.tellVoters(ctx, body, digest) {
		return
	}
	k.reminded.Store(&digest)
	// A file that stays is only sent again.
	k.dropUnlogged(kept)
	if r.Inherited != nil {
		_ = os.Remove(k.keptPath(provedFile))
	}
}

func (k *Keeper) tellVoters(ctx context.Context, body []byte, digest verify.Hash) (settled bool) {
	own, signature, err := k.Credentials.Sign(RemindPurpose, digest[:])
	if err != nil {
		return false
	}
	// A voter of an earlier release reads no enclosure, and with Have it answers at once.
	request := Request{Cluster: k.Genesis.ID(), Have: k.Credentials.Logged().Digest(), Enclosure: &Enclosure{own.Raw, len(body), digest, signature}, enclosed: body}
	ctx, cancel := context.WithTimeout(ctx, reminderPatience)
	defer cancel()
	var telling sync.WaitGroup
	settle := sync.OnceFunc(func() { settled = true; cancel() })
	for _, address := range k.seen().addresses {
		telling.Go(func() {
			if _, err := call(ctx, k.Dial, address, request); err == nil {
				settle()
			}
		})
	}
	telling.Wait()
	return settled
}
