package run

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tally/internal/base/atomicfile"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

const (
	recordVersion  = 2
	maxRecordBytes = 1 << 30
)

// Record is all that one machine contributes to the report. Its clients' own record, which is
// large, has been judged already.
type Record struct {
	Version int `json:"version"`
	// Scenario and Start tell the records of one run from those of another.
	Scenario string    `json:"scenario"`
	Start    time.Time `json:"start"`
	Machine  int       `json:"machine"`
	Machines int       `json:"machines"`
	// ClockOffset is how far the machine's clock, and so Start, is ahead of the first voter's.
	ClockOffset time.Duration  `json:"clock_offset"`
	InMemory    []cluster.Role `json:"in_memory,omitempty"`
	Branches    *Branches      `json:"branches,omitempty"`
	Probes      []Probed       `json:"probes,omitempty"`

	Part     *record.Part   `json:"part"`
	Events   []record.Event `json:"events"`
	Failures []Failure      `json:"failures"`
	Measurements
}

// Failure is something wrong with the product that the clients' record cannot show.
type Failure struct {
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

func digest(sc *scenario.Scenario) string {
	canonical, _ := json.Marshal(sc) // it was decoded from JSON
	return fmt.Sprintf("%x", sha256.Sum256(canonical))
}

// Save writes the record as compressed JSON.
func (r *Record) Save(path string) error {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(r), packer.Close()); err != nil {
		return err
	}
	return atomicfile.Write(path, packed.Bytes(), 0o644)
}

// LoadRecord reads what Save wrote.
func LoadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r, err := readRecord(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a record that this tally-lab can read: %w", path, err)
	}
	return r, nil
}

// FindRecords loads the files that are named, and each *.record under the folders that are.
// One of the latter that cannot be read is only passed to skip, since a machine may be lost while it writes.
func FindRecords(paths []string, skip func(error)) (records []*Record, err error) {
	for _, named := range paths {
		err := filepath.WalkDir(named, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || path != named && filepath.Ext(path) != ".record" {
				return err
			}
			switch r, err := LoadRecord(path); {
			case err == nil:
				records = append(records, r)
			case path == named:
				return err
			default:
				skip(err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}

func readRecord(packed io.Reader) (*Record, error) {
	unpacker, err := gzip.NewReader(packed)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(unpacker, maxRecordBytes))
	if err != nil {
		return nil, err
	}
	var r Record
	if err := json.Unmarshal(text, &r); err != nil {
		return nil, err
	}
	if r.Version != recordVersion || r.Part == nil {
		return nil, fmt.Errorf("it has version %d, and only a whole one of version %d will do", r.Version, recordVersion)
	}
	return &r, nil
}
