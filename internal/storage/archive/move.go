package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
)

// maxObject is more than any part or run has.
const maxObject = 256 << 20

// Move takes one log's objects from one place to another.
type Move struct {
	From, To *Archive
	// Keep only copies, and leaves the old place as it is.
	Keep bool
	// Progress, if set, hears of each object's bytes.
	Progress func(bytes int64)

	remover *bucket.Remover // of the old place, unless that is kept

	mu   sync.Mutex
	done Moved
}

// Moved is what a Move has done.
type Moved struct {
	// Objects and Bytes are what the last pass has read back from the new place.
	Objects int   `json:"objects"`
	Bytes   int64 `json:"bytes"`
	// Differing are the objects of which the new place has other bytes. Both copies stay.
	Differing []string `json:"differing,omitempty"`
	// InMemory says that a copy which was made with Keep would not outlast a power cut, as the original does.
	InMemory bool `json:"in_memory,omitempty"`
	// Left are the names in the old place that are still there after a move.
	Left []string `json:"left,omitempty"`
}

// Run copies every object, and deletes none until all have been read back from the new place's medium. Then it takes the label
// from the old place, so that no node writes there or relies on it, and deletes each object just after it has read the copy again.
// So the two places together always hold everything, and after any interruption a second Run finishes the first.
func (m *Move) Run(ctx context.Context) (Moved, error) {
	if m.From.objects.Remote() && !m.Keep {
		return Moved{}, errors.New("nothing is ever deleted in a bucket; add --keep, and empty the old bucket yourself")
	}
	if err := m.checkLasting(ctx, ""); err != nil {
		return Moved{}, err
	}
	token, begun, err := m.begin(ctx)
	if err != nil {
		return Moved{}, err
	}
	for _, place := range m.changes() {
		unlock, err := bucket.Lock(place.objects, place.origin.String()+"/.moving")
		if errors.Is(err, disk.ErrLocked) {
			err = fmt.Errorf("another tally archive move is running; wait for it, or stop it: %w", err)
		}
		if err != nil {
			return Moved{}, err
		}
		defer unlock()
	}
	if !m.Keep {
		// A lock may not reach another host. Of two moves that could each delete the other's copies, this order leaves at most one able to.
		if m.remover, err = bucket.NewRemover(ctx, m.From.objects, m.From.origin.String()); err != nil {
			return Moved{}, fmt.Errorf("the old place: %w", err)
		}
		defer m.remover.Close(ctx)
		if err := bucket.Oust(ctx, m.To.objects, m.To.origin.String()); err != nil {
			return Moved{}, fmt.Errorf("the new place: %w", err)
		}
	}
	if !begun {
		err = m.copyAll(ctx)
	}
	if err != nil || m.Keep || len(m.done.Differing) > 0 && !begun {
		return m.done, err
	}
	// The note goes first. With no label, only it shows a second run that this is the place which is being emptied.
	if err := m.From.objects.Put(ctx, m.From.movedName(), []byte(token)); err != nil {
		return m.done, err
	}
	if err := m.remover.Remove(ctx, m.From.labelName()); err != nil {
		return m.done, err
	}
	if err := m.pass(ctx, true); err != nil {
		return m.done, err
	}
	return m.done, m.listLeft(ctx)
}

// checkLasting keeps a move from deleting what lies on a disk for a copy in memory.
func (m *Move) checkLasting(ctx context.Context, name string) error {
	err := bucket.CheckLasting(ctx, m.To.objects, name)
	if errors.Is(err, bucket.ErrInMemory) {
		if old := bucket.CheckLasting(ctx, m.From.objects, name); errors.Is(old, bucket.ErrInMemory) {
			return nil
		} else if old != nil {
			return fmt.Errorf("the old place: %w", old)
		} else if m.Keep {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.done.InMemory = true
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("the new place: %w", err)
	}
	return nil
}

// changes lists the places that no other move may use meanwhile. One in the other direction would delete the copies that this one has read.
func (m *Move) changes() []*Archive {
	if m.Keep {
		return []*Archive{m.To}
	}
	return []*Archive{m.From, m.To}
}

func (a *Archive) movedName() string { return a.origin.String() + "/moved" }

func (a *Archive) arrivalName(token string) string {
	return path.Join(a.origin.String(), "arrivals", token)
}

// MovedInto reports whether a move into this place has ever begun.
func (a *Archive) MovedInto(ctx context.Context) (bool, error) {
	tokens, err := a.objects.List(ctx, a.arrivalName(""))
	return len(tokens) > 0, err
}

// begin leaves a mark in the new place, and returns its name. It reports whether an earlier run has begun to empty the old place.
func (m *Move) begin(ctx context.Context) (token string, begun bool, err error) {
	if err = m.From.Identify(ctx); errors.Is(err, ErrUnlabelled) {
		return m.resume(ctx)
	} else if err != nil {
		return "", false, fmt.Errorf("the old place: %w", err)
	}
	token = rand.Text()
	if err := m.To.objects.Put(ctx, m.To.arrivalName(token), nil); err != nil {
		return "", false, fmt.Errorf("the new place: %w", err)
	}
	if same, err := m.From.exists(ctx, m.From.arrivalName(token)); err != nil {
		return "", false, err
	} else if same {
		return "", false, errors.New("the two are one place under two names")
	}
	return token, false, nil
}

func (m *Move) resume(ctx context.Context) (token string, begun bool, _ error) {
	note, err := m.From.objects.Get(ctx, m.From.movedName(), 0, 64)
	if errors.Is(err, ErrMissing) {
		return "", false, fmt.Errorf("the old place: %w", ErrUnlabelled)
	} else if err != nil {
		return "", false, fmt.Errorf("the old place: %w", err)
	}
	token = path.Base(string(note))
	if arrived, err := m.To.exists(ctx, m.To.arrivalName(token)); err != nil {
		return "", false, fmt.Errorf("the new place: %w", err)
	} else if !arrived || m.Keep {
		return "", false, errors.New("a move out of the old place has begun; to finish it, name the same new place as then, without --keep")
	}
	if err := m.To.Identify(ctx); err != nil {
		return "", false, fmt.Errorf("the new place: %w", err)
	}
	return token, true, nil
}

// copyAll labels the new place last, so that nothing takes half a copy for the archive.
func (m *Move) copyAll(ctx context.Context) error {
	if err := m.pass(ctx, false); err != nil || len(m.done.Differing) > 0 {
		return err
	}
	if err := m.From.Identify(ctx); err != nil { // A volume that has gone meanwhile lists as empty.
		return fmt.Errorf("the old place: %w", err)
	}
	if err := m.To.Label(ctx); err != nil {
		return err
	}
	return m.To.Adopt(ctx)
}

// pass brings over every object that is listed, and deletes the originals if it empties the place.
func (m *Move) pass(ctx context.Context, empties bool) error {
	m.done = Moved{}
	for _, kind := range kinds {
		folders, _, err := m.From.foldersOf(ctx, kind)
		if err != nil {
			return err
		}
		for _, folder := range folders {
			if err := m.passFolder(ctx, folder, empties); err != nil {
				return err
			}
		}
		if empties {
			m.remover.RemoveFolder(ctx, m.From.topOf(kind)) // listLeft names a folder that is not empty.
		}
	}
	slices.Sort(m.done.Differing)
	return nil
}

func (m *Move) passFolder(ctx context.Context, folder string, empties bool) error {
	names, err := m.From.objects.List(ctx, folder)
	if err != nil {
		return err
	}
	moving, each := errgroup.WithContext(ctx)
	moving.SetLimit(uploads)
	for _, name := range names {
		moving.Go(func() error {
			name := folder + "/" + name
			held, err := m.bring(each, name)
			if err == nil && held && empties {
				err = m.remover.Remove(each, name)
			}
			return err
		})
	}
	if err := moving.Wait(); err != nil || !empties {
		return err
	}
	m.remover.RemoveFolder(ctx, folder) // listLeft names a folder that is not empty.
	return nil
}

// bring copies one object if need be. It reports whether the new place's medium has just shown it.
func (m *Move) bring(ctx context.Context, name string) (held bool, _ error) {
	data, err := m.From.objects.Get(ctx, name, 0, maxObject)
	if err != nil {
		return false, fmt.Errorf("the old place: %w", err)
	} else if len(data) == maxObject {
		return false, fmt.Errorf("%s is too long to be an object; take it out of the archive", name)
	}
	ctx = bucket.FromMedium(ctx)
	read := func() ([]byte, error) { return m.To.objects.Get(ctx, name, 0, int64(len(data))+1) }
	stored, err := read()
	// Only what is cut short is replaced, as after a cp that did not finish. Other bytes may be another history's, or the sound copy.
	if errors.Is(err, ErrMissing) || err == nil && len(stored) < len(data) && bytes.HasPrefix(data, stored) {
		if err = m.To.write(ctx, m.To.objects.Put, name, data); err == nil {
			if stored, err = read(); err == nil && !bytes.Equal(stored, data) {
				err = fmt.Errorf("%s does not read back as it was just written", name)
			}
		}
	}
	if err != nil {
		return false, fmt.Errorf("the new place: %w", err)
	}
	if err := cmp.Or(bucket.CheckApart(m.From.objects, m.To.objects, name), m.checkLasting(ctx, name)); err != nil { // Any folder may be a link or a mount.
		return false, err
	}
	held = bytes.Equal(stored, data) || m.To.hasSeal(ctx, name)
	m.count(name, len(data), held)
	return held, nil
}

// hasSeal reports that an object is a sound seal. Voters that save to both places during a move seal one size under different certificates.
func (a *Archive) hasSeal(ctx context.Context, name string) bool {
	if !strings.HasPrefix(name, a.origin.String()+"/seals/") {
		return false
	}
	_, err := a.unseal(ctx, a.history, path.Base(name))
	return err == nil
}

func (m *Move) count(name string, size int, held bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if held {
		m.done.Objects, m.done.Bytes = m.done.Objects+1, m.done.Bytes+int64(size)
	} else {
		m.done.Differing = append(m.done.Differing, name)
	}
	if m.Progress != nil {
		m.Progress(int64(size))
	}
}

// listLeft passes over the marks, which say nothing of the log.
func (m *Move) listLeft(ctx context.Context) error {
	names, err := m.From.objects.List(ctx, m.From.origin.String())
	for _, name := range names {
		if !slices.Contains(marks, name) {
			m.done.Left = append(m.done.Left, m.From.origin.String()+"/"+name)
		}
	}
	return err
}
