package bulk

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"tally/internal/base/atomicfile"
	"tally/verify"
)

const progressVersion = 1

// header is the first line of a progress file. Each later line is a chunk, which replaces any
// earlier line of the same Place, or the token, or the handover.
type header struct {
	Version   int              `json:"version"`
	Cluster   verify.ClusterID `json:"cluster"`
	Submitter string           `json:"submitter"`
	Batch     string           `json:"batch,omitempty"`
}

// chunk is the state of some consecutive commands: sent under IDs, or Done.
type chunk struct {
	Place    int         `json:"chunk"`
	Count    int         `json:"count"`
	Digest   verify.Hash `json:"digest"`
	IDs      []verify.ID `json:"ids,omitempty"`
	Done     bool        `json:"done,omitempty"`
	Repeated int         `json:"repeated,omitempty"`
	Refused  []Refusal   `json:"refused,omitempty"`
	// Withdrawn are the places among IDs that never saved their lines in Cluster. Its log may not be able to say so a second time.
	Withdrawn []int `json:"withdrawn,omitempty"`
	// A chunk that is done lies in the first End entries of this cluster's log. Earlier releases wrote neither.
	Cluster verify.ClusterID `json:"cluster,omitzero"`
	End     uint64           `json:"end,omitempty"`
}

// tokenLine names the run, for its claim.
type tokenLine struct {
	Token string `json:"token"`
}

// handoverLine says that the ledger counts the rest of the file that has this digest.
// Earlier releases, which would send those lines again, take it for damage.
type handoverLine struct {
	HandedOver verify.Hash `json:"handed_over"`
}

type progressFile struct {
	file   *os.File
	lock   *flock.Flock
	header header           // of this run
	eras   []verify.Era     // of its cluster and that one's ancestors
	began  verify.ClusterID // the cluster in the file's own header
	empty  bool
	token  string
	chunks []chunk

	handedOver verify.Hash // zero, or as in a handoverLine
}

// openProgress locks and reads a progress file, which it creates if there is none.
func openProgress(path string, want header, eras []verify.Era) (*progressFile, error) {
	p := &progressFile{lock: flock.New(path), header: want, eras: eras}
	locked, err := p.lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("the progress file: %w", err)
	}
	if !locked {
		return nil, fmt.Errorf("another run is using the progress file %s", path)
	}
	if p.file, err = os.OpenFile(path, os.O_RDWR|os.O_APPEND, 0); err == nil {
		err = p.read()
	}
	if err != nil {
		p.empty = false
		p.close()
		return nil, fmt.Errorf("the progress file %s: %w", path, err)
	}
	return p, nil
}

func (p *progressFile) read() error {
	in := bufio.NewReader(p.file)
	for size := int64(0); ; {
		text, err := in.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			p.empty = size == 0
			if p.empty && len(text) > 0 && !p.tornHeader(text) {
				return errors.New("it is some other file")
			}
			// A line with no end was never synced, so nothing was sent under its ids.
			return p.file.Truncate(size)
		}
		if err == nil && size == 0 {
			err = p.checkHeader(text)
		} else if err == nil {
			err = p.replay(text)
		}
		if err != nil {
			return err
		}
		size += int64(len(text))
	}
}

func (p *progressFile) tornHeader(text []byte) bool {
	whole, err := json.Marshal(p.header)
	return err == nil && len(text) <= len(whole) && string(text) == string(whole[:len(text)])
}

func (p *progressFile) checkHeader(text []byte) error {
	var got header
	if err := json.Unmarshal(text, &got); err != nil || got.Version != progressVersion {
		return fmt.Errorf("it is not a progress file of version %d", progressVersion)
	}
	p.began = got.Cluster
	if slices.ContainsFunc(p.eras, func(e verify.Era) bool { return e.Cluster == got.Cluster }) {
		got.Cluster = p.header.Cluster
	}
	if got.Batch != p.header.Batch {
		return fmt.Errorf("it belongs to the batch %q, and this is %q", got.Batch, p.header.Batch)
	}
	if got != p.header {
		return fmt.Errorf("it belongs to a run by %q on cluster %v, and this is %q on cluster %v",
			got.Submitter, p.began, p.header.Submitter, p.header.Cluster)
	}
	return nil
}

func (p *progressFile) replay(text []byte) error {
	var read struct {
		chunk
		tokenLine
		handoverLine
	}
	err := json.Unmarshal(text, &read)
	if err == nil && read.Token != "" {
		p.token = read.Token
		return nil
	}
	if err == nil && read.HandedOver != (verify.Hash{}) {
		p.handedOver = read.HandedOver
		return nil
	}
	c := read.chunk
	if err != nil || c.Place < 0 || c.Place > len(p.chunks) || c.Count < 1 || c.Count > maxChunkLines || !c.Done && len(c.IDs) != c.Count {
		return fmt.Errorf("it is damaged after chunk %d", len(p.chunks))
	}
	if c.Done && !p.inherits(cmp.Or(c.Cluster, p.began), c.End) {
		// The ids stay, so that the log itself says which of the lines it has kept.
		if c.Place == len(p.chunks) {
			return fmt.Errorf("it has no ids for chunk %d, which this cluster may not have inherited", c.Place)
		}
		return nil
	}
	if c.Cluster != p.header.Cluster {
		c.Withdrawn = nil // A successor may have the line in place of its withdrawal.
	}
	p.note(c)
	return nil
}

// inherits says whether this run's log starts with the first end entries of a cluster's. An end of zero is unknown.
func (p *progressFile) inherits(cluster verify.ClusterID, end uint64) bool {
	for i := 1; i < len(p.eras); i++ {
		if p.eras[i-1].Cluster == cluster && p.eras[i].Cluster != cluster {
			return end != 0 && end <= p.eras[i].Start
		}
	}
	return cluster == p.header.Cluster
}

func (p *progressFile) note(c chunk) {
	if c.Place == len(p.chunks) {
		p.chunks = append(p.chunks, c)
	}
	p.chunks[c.Place] = c
}

// write makes a chunk's state durable.
func (p *progressFile) write(c chunk) error {
	err := p.append(c)
	if err == nil {
		p.note(c)
	}
	return err
}

func (p *progressFile) writeToken(token string) error {
	p.token = token
	return p.append(tokenLine{token})
}

func (p *progressFile) writeHandedOver(commands verify.Hash) error {
	if p.handedOver == commands {
		return nil
	}
	p.handedOver = commands
	return p.append(handoverLine{commands})
}

// settled is how many commands come before the first that is not done.
func (p *progressFile) settled() (count int) {
	for _, c := range p.chunks {
		if !c.Done {
			break
		}
		count += c.Count
	}
	return count
}

// unfinished says that a chunk was begun and is not done.
func (p *progressFile) unfinished() bool {
	return slices.ContainsFunc(p.chunks, func(c chunk) bool { return !c.Done })
}

// recorded is how many commands earlier runs may have sent.
func (p *progressFile) recorded() (count int) {
	for _, c := range p.chunks {
		count += c.Count
	}
	return count
}

// abandon has close delete the file, unless a line was sent under it.
func (p *progressFile) abandon() { p.empty = len(p.chunks) == 0 }

func (p *progressFile) append(line any) error {
	encoder := json.NewEncoder(p.file)
	var err error
	if p.empty {
		p.empty = false
		err = errors.Join(encoder.Encode(p.header), atomicfile.SyncFolder(filepath.Dir(p.file.Name())))
	}
	if err = errors.Join(err, encoder.Encode(line), p.file.Sync()); err != nil {
		return fmt.Errorf("%w: %w", ErrUnrecorded, err)
	}
	return nil
}

// close leaves no file behind if nothing was sent.
func (p *progressFile) close() {
	if p.empty {
		_ = os.Remove(p.file.Name())
	}
	_ = p.file.Close()
	_ = p.lock.Unlock()
}
