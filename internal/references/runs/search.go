package runs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tally/internal/references"
	"tally/internal/storage/disk"
)

// readersEach is how many pages one search reads at a time.
const readersEach = 16

// Next is the first run, from a number on, that cannot be searched.
func (f *Folder) Next(from uint64) uint64 { return reach(*f.indexes.Load(), from) }

func reach(indexes []*index, next uint64) uint64 {
	for _, x := range indexes {
		if x.first() <= next {
			next = max(next, x.next())
		}
	}
	return next
}

// Search looks for prefixes in the runs from first on, up to the first gap. It reorders them. The search lists
// only those that it could look for everywhere: not one whose page is damaged, or is not read within patience.
func (f *Folder) Search(first uint64, prefixes []references.Prefix, patience time.Duration) references.Search {
	return f.SearchBefore(first, math.MaxUint64, prefixes, patience)
}

// SearchBefore is Search without the runs from next on.
func (f *Folder) SearchBefore(first, next uint64, prefixes []references.Prefix, patience time.Duration) references.Search {
	slices.Sort(prefixes)
	indexes := *f.indexes.Load()
	return f.lookUp(indexes, references.Search{First: first, Next: min(next, reach(indexes, first)), Prefixes: slices.Compact(prefixes)}, patience)
}

// Repeat makes a search in exactly the runs of another. It lists nothing unless it has them all.
func (f *Folder) Repeat(s *references.Search, patience time.Duration) references.Search {
	indexes := *f.indexes.Load()
	if reach(indexes, s.First) < s.Next {
		return references.Search{}
	}
	return f.lookUp(indexes, *s, patience)
}

// lookUp makes a search in those of its runs that the indexes have.
func (f *Folder) lookUp(indexes []*index, s references.Search, patience time.Duration) references.Search {
	s.Found = nil
	var candidates []candidate
	for _, x := range indexes {
		for some := range slices.Chunk(s.Prefixes, together) {
			var err error
			if candidates, err = x.probe(candidates, some); err != nil {
				if f.dropIndexes(func(other *index) bool { return other == x }); f.Damaged != nil {
					f.Damaged(fmt.Errorf("run %d: %w", x.first(), err))
				}
				s.Prefixes = nil
				return s
			}
		}
	}
	candidates = slices.DeleteFunc(candidates, func(c candidate) bool { return c.file.Number < s.First || c.file.Number >= s.Next })
	if len(candidates) == 0 {
		return s
	}
	found, unread := f.readAll(candidates, patience)
	s.Prefixes = slices.DeleteFunc(slices.Clone(s.Prefixes), func(p references.Prefix) bool { return unread[p] > 0 })
	found = slices.DeleteFunc(found, func(f references.Found) bool { return unread[f.Row.Prefix()] > 0 })
	slices.SortFunc(found, func(a, b references.Found) int {
		return cmp.Or(bytes.Compare(a.Row[:len(references.Key{})], b.Row[:len(references.Key{})]), cmp.Compare(b.Run, a.Run))
	})
	s.Found = slices.CompactFunc(found, func(a, b references.Found) bool { return a.Row.Key() == b.Row.Key() })
	return s
}

// readAll gives the candidates' rows, and for each prefix how many of them could not be read.
func (f *Folder) readAll(candidates []candidate, patience time.Duration) (found []references.Found, unread map[references.Prefix]int) {
	type reading struct {
		prefix references.Prefix
		found  []references.Found
		err    error
	}
	unread = map[references.Prefix]int{}
	for _, c := range candidates {
		unread[c.prefix]++
	}
	readings, taken, readers := make(chan reading, len(candidates)), new(atomic.Int64), 0
	defer taken.Store(int64(len(candidates)))
	for range min(readersEach, len(candidates)) {
		select {
		case f.readers <- struct{}{}:
			readers++
			go func() {
				defer func() { <-f.readers }()
				for i := int(taken.Add(1)); i <= len(candidates); i = int(taken.Add(1)) {
					found, err := f.read(candidates[i-1])
					readings <- reading{candidates[i-1].prefix, found, err}
				}
			}()
		default:
		}
	}
	late := time.After(patience)
	for left := len(candidates); left > 0 && readers > 0; left-- {
		select {
		case r := <-readings:
			if r.err == nil {
				found = append(found, r.found...)
				unread[r.prefix]--
			}
		case <-late:
			return found, unread
		}
	}
	return found, unread
}

// read opens the file each time. Thousands of descriptors would be kept for a few reads a second.
func (f *Folder) read(c candidate) ([]references.Found, error) {
	file, err := disk.Open(f.fs, f.path(c.file.ID))
	if err != nil {
		return nil, f.blame(c.file.ID, err)
	}
	defer file.Close()
	found, err := c.file.find(file, c.prefix)
	return found, f.blame(c.file.ID, err)
}

// Verify makes another's search again. An error says how that is false. Otherwise whole says whether
// all of it could be compared, which takes every one of its runs.
func (f *Folder) Verify(s *references.Search, patience time.Duration) (whole bool, _ error) {
	indexes := *f.indexes.Load()
	own := f.lookUp(indexes, *s, patience)
	for _, here := range own.Found {
		if there, found := s.Find(here.Row.Key()); !found || there.Run < here.Run {
			return false, fmt.Errorf("it leaves out the key %x, which run %d has", here.Row.Key(), here.Run)
		}
	}
	for _, there := range s.Found {
		key := there.Row.Key()
		if here, _ := own.Find(key); here != there && own.Lists(key.Prefix()) && indexOf(indexes, there.Run) != nil {
			return false, fmt.Errorf("it gives a row for the key %x, which run %d does not have", key, there.Run)
		}
	}
	if len(s.Prefixes) == 0 {
		return true, nil
	}
	whole = len(own.Prefixes) == len(s.Prefixes) && reach(indexes, s.First) >= s.Next
	if whole && !slices.Equal(own.Found, s.Found) {
		return false, errors.New("it gives a row that none of its runs has")
	}
	return whole, nil
}
