package successor

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/base/jsonfile"
	"tally/internal/credentials/pki"
	"tally/internal/node/archivist"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/storage/carried"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/internal/voter"
	"tally/verify"
)

// recordFile, in the operator's folder, describes the last founding. That is finished once the folder has its genesis.
const recordFile = "founded.json"

type record struct {
	Founded Founded     `json:"founded"`
	Request verify.Hash `json:"request"` // of the survivors' files, the new voters, and the flags that say what is inherited
	// Voters are those that it, or an unfinished one before it, has made a folder for.
	Voters []site.Node `json:"voters"`
}

// folder writes a founding into the operator's folder.
type folder struct {
	*site.Site
	dir     string
	present verify.Genesis
	request Request
	record  record
	// soundVoters are the surviving voters of which neither the folder nor the operator's settings know a revocation.
	soundVoters []string
}

// readRecord reports whether this very founding is finished already.
func (w *folder) readRecord() (done bool, _ error) {
	digest := sha256.New()
	if err := json.NewEncoder(digest).Encode([]any{w.request.Survivors, w.request.Voters, w.request.Archive, w.request.WithoutArchive, w.request.WithoutAttachments, w.request.GiveUp, w.request.Notaries}); err != nil {
		return false, err
	}
	if err := jsonfile.Read(filepath.Join(w.dir, recordFile), &w.record); err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, err
	}
	request := verify.Hash(digest.Sum(nil))
	if w.record.Founded.Cluster == w.present.ID() {
		if w.record.Request == request {
			return true, nil
		}
		w.record.Voters = nil
	}
	w.record.Request = request
	return false, nil
}

func (w *folder) issued(name string) (ever, valid bool) {
	for _, issued := range w.Issued() {
		if issued.Name == name {
			ever, valid = true, valid || issued.Revoked.IsZero()
		}
	}
	return ever, valid
}

// used reports a name that the folder has issued, or that a survivor's log has listed.
func (w *folder) used(name string) bool {
	ever, _ := w.issued(name)
	return ever || slices.ContainsFunc(w.request.Survivors, func(s Survivor) bool { return slices.Contains(s.Holders, name) })
}

// checkNotaries lets only a cluster that has none found a successor without, on loopback or before its upgrade is finished.
func (w *folder) checkNotaries(rules uint64) error {
	switch r := w.request; {
	case len(r.Notaries) > 0 && rules < verify.FourthRules:
		return errors.New("the log is under rules that have no notaries; found the successor without --notary, and give them to tally upgrade finish")
	case len(r.Notaries) > 0 || len(r.Voters) == 0 || rules < verify.FourthRules:
		return r.Notaries.Check(r.Voters)
	case w.HasNotaries():
		return fmt.Errorf("%w and none has one; this folder has issued some", config.ErrNeedNotaries)
	case rules >= verify.SixthRules && site.NeedNotaries(r.Voters):
		return config.ErrNeedNotaries
	}
	return nil
}

func (w *folder) checkNames(source string, inherited []string) error {
	for _, v := range w.request.Voters {
		for _, holder := range w.request.Notaries.Holders(v) {
			if (w.used(holder.Name) || slices.Contains(inherited, holder.Name)) && !slices.Contains(w.record.Voters, v) {
				return fmt.Errorf("the name %s has been used; a new voter needs a new one", holder.Name)
			}
		}
	}
	if w.revoked(source) {
		return fmt.Errorf("%s has the longest log, but it is revoked, so no voter could copy that; restore a backup of it into a survivor, and fence that again. %s", source, unprovedAdvice)
	}
	return nil
}

// writeCarried fills the file under another name, so that a refusal leaves the last successor's alone.
func (w *folder) writeCarried(fill func(io.Writer) error) error {
	return disk.WriteWith(disk.OS{}, filepath.Join(w.dir, carried.Name), fill)
}

// write changes the folder's own genesis last. Until then the same command starts anew.
func (w *folder) write(f Founded) error {
	w.record.Founded = f
	for _, v := range w.request.Voters {
		if !slices.Contains(w.record.Voters, v) {
			w.record.Voters = append(w.record.Voters, v)
		}
	}
	if err := jsonfile.Write(filepath.Join(w.dir, recordFile), w.record, 0o644); err != nil {
		return err
	}
	if err := w.Save(); err != nil {
		return err
	}
	for _, name := range f.Lost {
		if err := w.RevokeLost(name); err != nil {
			return err
		}
	}
	for _, v := range w.request.Voters {
		if err := w.writeVoter(f, v); err != nil {
			return err
		}
	}
	users, _ := os.ReadDir(site.UserDir(w.dir, "")) // The operator may have moved them away.
	for _, user := range users {
		if found, err := os.Stat(site.UserDir(w.dir, user.Name())); err != nil || !found.IsDir() { // It may be a link.
			continue
		}
		if err := replaceGenesis(filepath.Join(site.UserDir(w.dir, user.Name()), config.GenesisFile), w.present, f.Genesis); err != nil {
			return err
		}
	}
	return replaceGenesis(filepath.Join(w.dir, config.GenesisFile), w.present, f.Genesis)
}

func (w *folder) writeVoter(f Founded, v site.Node) error {
	for _, holder := range w.request.Notaries.Holders(v) {
		if err := w.writeNode(f, holder); err != nil {
			return err
		}
	}
	settings, err := config.ReadNode(site.NodeDir(w.dir, v.Name))
	if err != nil {
		return err
	}
	return errors.Join(
		voter.SeedKey(disk.OS{}, settings.Data, f.keys[v.Name]),
		store.Reserve(disk.OS{}, settings.Data, f.Genesis.ID()),
		copyCarried(w.dir, settings.Data),
		w.noteArchive(f.Source, settings.Data),
	)
}

// writeNode makes the folder of a new voter or of its notary, with the successor's genesis.
func (w *folder) writeNode(f Founded, holder site.Holder) error {
	if _, valid := w.issued(holder.Name); valid { // An unfinished run got this far, or part of the way.
		if _, err := w.Revoke(w.serialOf(holder.Name)); err != nil {
			return err
		}
	}
	dir, err := w.Issue(holder)
	if err != nil {
		return err
	}
	// Not config.ReadNode, which would make the file's relative paths absolute.
	var settings config.Node
	path := filepath.Join(dir, config.NodeFile)
	if err := jsonfile.Read(path, &settings); err != nil {
		return err
	}
	settings.Peers, settings.Notary = f.peers, holder.Notary
	return errors.Join(jsonfile.Write(path, settings, 0o644), jsonfile.Write(filepath.Join(dir, config.GenesisFile), f.Genesis, 0o644))
}

// noteArchive gives a new voter the place at which the source found the archive. The voter takes
// a learner's snapshot only once it has looked there, and the snapshot may be too old to name it.
func (w *folder) noteArchive(source, data string) error {
	for _, s := range w.request.Survivors {
		if s.Name == source && s.First > 0 && s.Archive != nil && s.Archive.Unread == "" {
			return archivist.Note(disk.OS{}, data, s.Archive.Place)
		}
	}
	return nil
}

// serialOf is that of a name's valid certificate. Revoking the name itself would reach the next one too.
func (w *folder) serialOf(name string) string {
	issued := w.Issued()
	return issued[slices.IndexFunc(issued, func(i pki.Issued) bool { return i.Name == name && i.Revoked.IsZero() })].Serial
}

func copyCarried(from, to string) error {
	file, err := os.Open(filepath.Join(from, carried.Name))
	if err != nil {
		return err
	}
	defer file.Close()
	return disk.WriteWith(disk.OS{}, filepath.Join(to, carried.Name), func(w io.Writer) error {
		_, err := io.Copy(w, file)
		return err
	})
}
