package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestSheddingCutsOnlyWhatNobodyElseCanRead(t *testing.T) {
	data := bytes.Repeat([]byte("tally"), shedStep)
	for name, keep := range map[string]func(path string) (*os.File, error){
		"alone":  nil,
		"open":   os.Open,
		"linked": func(path string) (*os.File, error) { return nil, os.Link(path, path+"2") },
	} {
		s, path := NewShedding(), filepath.Join(t.TempDir(), name)
		var kept *os.File
		err := os.WriteFile(path, data, 0o600)
		if err == nil && keep != nil {
			kept, err = keep(path)
		}
		if err := errors.Join(err, s.Remove(path)); err != nil {
			t.Fatal(err)
		}
		if err := s.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("%s: a second removal gave %v", name, err)
		}
		for range maxShedding { // All places are free only once the file is closed.
			s.places <- struct{}{}
		}
		got := data
		if kept != nil {
			got, err = io.ReadAll(kept)
			err = errors.Join(err, kept.Close())
		} else if keep != nil {
			got, err = os.ReadFile(path + "2")
		}
		if err != nil || !bytes.Equal(got, data) {
			t.Errorf("%s: %d of %d bytes are left: %v", name, len(got), len(data), err)
		}
	}
}
