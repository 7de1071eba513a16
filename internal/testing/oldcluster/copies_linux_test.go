package oldcluster_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
)

const memoStart = "<memo "

func memoOf(number int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%s%09d>", memoStart, number), 6)
}

// payments numbers its commands, and finds their copies by searching files, with none of the product's code.
type payments struct {
	t       *testing.T
	user    *client.Client
	folders []string // that may hold a copy
	sent    int

	moving    sync.Mutex // held while the test itself moves copies
	mu        sync.Mutex
	receipted map[int]uint64 // each number's index
}

// pay sends a pack's worth of commands, or gives up once the log has stopped.
func (p *payments) pay() { p.payBatches(8) }

func (p *payments) payBatches(batches int) {
	const batch = 512
	for range batches {
		ctx, cancel := context.WithTimeout(p.t.Context(), 2*time.Second)
		var answered sync.WaitGroup
		for range batch {
			number := p.sent
			p.sent++
			answered.Add(1)
			command := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("a payment"), Attachment: memoOf(number)}
			note := func(r client.Receipt, err error) {
				defer answered.Done()
				p.mu.Lock()
				defer p.mu.Unlock()
				if err == nil {
					p.receipted[number] = r.Index
				}
			}
			if err := p.user.SubmitAsync(ctx, command, note); err != nil {
				answered.Done()
			}
		}
		answered.Wait()
		stopped := ctx.Err() != nil
		if cancel(); stopped {
			return
		}
	}
}

// strike deletes the numbers whose memos are whole in a folder. A memo may run on from one file of a log into the next.
func strike(wanted map[int]uint64, folder string) {
	size, data := len(memoOf(0)), []byte(nil)
	_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.HasPrefix(entry.Name(), "label") || strings.HasPrefix(entry.Name(), "pipe") {
			return nil //nolint:nilerr // A file may go at any moment, and the label may hang.
		}
		more, _ := os.ReadFile(path)
		for data = slices.Concat(data, more); ; {
			at := bytes.Index(data, []byte(memoStart))
			if at < 0 || at+size > len(data) {
				data = data[max(0, len(data)-size):]
				return nil
			}
			data = data[at:]
			number, _ := strconv.Atoi(string(data[len(memoStart):][:9]))
			if bytes.HasPrefix(data, memoOf(number)) {
				delete(wanted, number)
				data = data[size:]
			} else {
				data = data[1:]
			}
		}
	})
}

// checkCopies fails the test if a receipted payment is in no file. It looks again, since a node may move a file past a search.
func (p *payments) checkCopies(when string) (ok bool) {
	p.moving.Lock()
	defer p.moving.Unlock()
	wanted := p.receipts()
	for _, folder := range slices.Repeat(p.folders, 3) {
		if strike(wanted, folder); len(wanted) == 0 {
			return true
		}
	}
	indexes := slices.Sorted(maps.Values(wanted))
	p.t.Errorf("%s, %d receipted entries have no copy, from index %d to %d", when, len(indexes), indexes[0], indexes[len(indexes)-1])
	return false
}

func (p *payments) receipts() map[int]uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.receipted)
}

// watch checks the copies over and over, until the test ends.
func (p *payments) watch() {
	var watching sync.WaitGroup
	p.t.Cleanup(watching.Wait)
	watching.Go(func() {
		for p.t.Context().Err() == nil && p.checkCopies("between two steps") {
			time.Sleep(300 * time.Millisecond)
		}
	})
}
