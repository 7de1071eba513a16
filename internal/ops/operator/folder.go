package operator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"tally/internal/base/jsonfile"
	"tally/verify"
)

// Folder is an operator's own, with its connection settings. It is a witness that no restore of a voter touches.
type Folder string

const (
	witnessFile   = "witness.json"
	permitsFile   = "permits.json"
	notarisedFile = "notarised.json"
	folderVersion = 1
)

// sighting is the newest certificate that any command has seen, with what proves it from the genesis.
type sighting struct {
	Version     int                `json:"version"`
	Certificate verify.Certificate `json:"certificate"`
	Handovers   []verify.Handover  `json:"handovers"`
}

// read leaves v as it is if there is no such file.
func (f Folder) read(name string, v any, version *int) error {
	path := filepath.Join(string(f), name)
	err := jsonfile.Read(path, v)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && *version != folderVersion {
		return fmt.Errorf(`%s: this build reads files with "version": %d, and this one has %d`, path, folderVersion, *version)
	}
	return err
}

// Remember keeps a verified certificate, unless the folder has a later one of the same cluster.
func (f Folder) Remember(certificate verify.Certificate, history *verify.History) error {
	var kept sighting
	if err := f.read(witnessFile, &kept, &kept.Version); err != nil {
		return err
	}
	if certificate.Cluster != history.Cluster() || kept.Certificate.Cluster == certificate.Cluster && !certificate.After(kept.Certificate.Tail) {
		return nil
	}
	return jsonfile.Write(filepath.Join(string(f), witnessFile), sighting{folderVersion, certificate, history.Handovers()}, 0o644)
}

// witness is the folder's part in a roll call.
func (f Folder) witness(genesis verify.Genesis) (Witness, error) {
	w := Witness{Name: "the operator's folder", Address: filepath.Join(string(f), witnessFile)}
	var kept sighting
	if err := f.read(witnessFile, &kept, &kept.Version); err != nil || kept.Certificate.Cluster != genesis.ID() {
		return w, err
	}
	history, err := verify.NewHistory(genesis, kept.Handovers...)
	if err == nil {
		err = history.CheckSignatures(kept.Certificate)
	}
	if err != nil {
		return w, fmt.Errorf("%s is damaged: %w", w.Address, err)
	}
	w.Certificate, w.history = &kept.Certificate, history
	return w, nil
}

// notarised is the newest certificate that a notary has shown in a roll call. It comes with no handovers.
type notarised struct {
	Version     int                `json:"version"`
	Notary      string             `json:"notary"`
	Certificate verify.Certificate `json:"certificate"`
}

// keepNotarised adds what notaries have shown before to what they show now. No later roll call asks one that has been replaced.
func (f Folder) keepNotarised(cluster verify.ClusterID, heard []Witness) ([]Witness, error) {
	var kept notarised
	if err := f.read(notarisedFile, &kept, &kept.Version); err != nil {
		return nil, err
	}
	newest := kept
	for _, w := range heard {
		if c := *w.Certificate; c.Cluster == cluster && (newest.Certificate.Cluster != cluster || c.After(newest.Certificate.Tail)) {
			newest = notarised{folderVersion, w.Name, c}
		}
	}
	if newest != kept {
		return heard, jsonfile.Write(filepath.Join(string(f), notarisedFile), newest, 0o644)
	}
	return append(heard, Witness{Name: kept.Notary, Certificate: &kept.Certificate}), nil
}

// Sight has the folder keep the learners and the newest certificate of a surveyed cluster.
func (o *Operator) Sight(ctx context.Context, c Cluster, f Folder) error {
	err := f.enrolSurveyed(c)
	i := slices.IndexFunc(c.Voters, func(n Node) bool {
		return n.VerifiedIndex == c.VerifiedIndex && n.Status != nil
	})
	if i < 0 {
		return err
	}
	return errors.Join(err, o.SightAt(ctx, c.Voters[i].Address, f))
}

// SightChanges has the folder keep a certificate of what this operator has had a voter log. Disks from before
// a new CA cannot hear the learners that it has issued for, so the folder must speak for those.
func (o *Operator) SightChanges(ctx context.Context, f Folder) error {
	if address := o.served.Load(); address != nil {
		return o.SightAt(ctx, *address, f)
	}
	return nil
}

// SightAt has the folder keep one node's newest certificate.
func (o *Operator) SightAt(ctx context.Context, address string, f Folder) error {
	w := Witness{Address: address}
	if o.askWitness(ctx, &w, nil, false); w.Certificate == nil {
		return w.Err
	}
	return f.Remember(*w.Certificate, w.history)
}

// permits records which disk the last permit took as current, for each seat. The key of the process that it named is
// on that disk until the seat's generation changes, and on no copy that was made before.
type permits struct {
	Version int                      `json:"version"`
	Cluster verify.ClusterID         `json:"cluster"`
	Seats   map[string]permittedDisk `json:"seats"`
}

type permittedDisk struct {
	Generation uint64           `json:"generation"`
	Key        verify.PublicKey `json:"key"`
}

func (f Folder) permits(cluster verify.ClusterID) (permits, error) {
	var p permits
	err := f.read(permitsFile, &p, &p.Version)
	if p.Cluster != cluster || p.Seats == nil {
		p = permits{folderVersion, cluster, map[string]permittedDisk{}}
	}
	return p, err
}

// allows reports whether a disk with these keys may be the one that earlier permits took as current.
func (p permits) allows(seat string, generation uint64, keys []verify.PublicKey) bool {
	earlier, recorded := p.Seats[seat]
	return !recorded || earlier.Generation < generation || earlier.Generation == generation && slices.Contains(keys, earlier.Key)
}

func (f Folder) savePermits(p permits) error {
	if err := jsonfile.Write(filepath.Join(string(f), permitsFile), p, 0o644); err != nil {
		return fmt.Errorf("a permit is issued only once the operator's folder has recorded it: %w", err)
	}
	return nil
}
