package conformance_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// installed has a folder for each language but Go.
var installed = os.Getenv("TALLY_CLIENTS")

func languages(t testing.TB) []string {
	names := []string{"go"}
	if installed == "" {
		return names
	}
	folders, err := os.ReadDir(installed)
	if err != nil || len(folders) == 0 {
		t.Fatalf("TALLY_CLIENTS names no folder of installed clients: %v", err)
	}
	for _, folder := range folders {
		names = append(names, folder.Name())
	}
	return names
}

func inEachLanguage(t *testing.T, test func(*testing.T, *driver)) {
	t.Parallel()
	for _, language := range languages(t) {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, startDriver(t, language))
		})
	}
}

// driver puts requests to one language's client. Goroutines may share it.
type driver struct {
	t        testing.TB
	language string
	ids      atomic.Uint64
	serve    func(request) answer
	pid      func() int
}

func startDriver(t testing.TB, language string) *driver {
	if language == "go" {
		return &driver{t: t, language: language, serve: (&goDriver{t: t}).serve, pid: os.Getpid}
	}
	// A test may wait long for its turn to have a cluster.
	started := sync.OnceValue(func() *process { return startProcess(t, filepath.Join(installed, language, "driver")) })
	return &driver{t: t, language: language, serve: func(r request) answer { return started().serve(r) }, pid: func() int { return started().pid }}
}

func (d *driver) do(r request) answer {
	r.ID = d.ids.Add(1)
	a := d.serve(r)
	if a.ID = r.ID; a.Error == bug {
		d.t.Errorf("%s: %s", r.Op, a.Message)
	}
	return a
}

// must is for the test's own goroutine.
func (d *driver) must(a answer) answer {
	d.t.Helper()
	if a.Error != "" {
		d.t.Fatalf("%s: %s", a.Error, a.Message)
	}
	return a
}

func (d *driver) wantError(what string, a answer, kind, code string) {
	d.t.Helper()
	if a.Error != kind || a.Code != code {
		d.t.Errorf("%s gives %+v, and not the error %s %s", what, a, kind, code)
	}
}

// handle is a client or a follower in a driver.
type handle struct {
	driver *driver
	id     uint64
}

func (h handle) do(r request) answer {
	r.Handle = h.id
	return h.driver.do(r)
}

func (d *driver) connect(folder string) handle { return d.connectFor(folder, testcluster.Patience) }

func (d *driver) connectFor(folder string, timeout time.Duration) handle {
	d.t.Helper()
	return handle{d, d.must(d.do(request{Op: "connect", Folder: folder, TimeoutMS: timeout.Milliseconds()})).ID}
}

func (h handle) pay(p payment) answer          { return h.do(request{Op: "pay", payment: p}) }
func (h handle) balance(account uint64) answer { return h.do(request{Op: "balance", Account: account}) }
func (h handle) asset(account uint64) answer   { return h.do(request{Op: "asset", Account: account}) }
func (h handle) next() answer                  { return h.do(request{Op: "next"}) }
func (h handle) close()                        { h.do(request{Op: "close"}) }

func (h handle) payUnder(id string, p payment) answer {
	return h.do(request{Op: "pay", payment: p, Under: id})
}

func (h handle) follow(cursor string, accounts ...uint64) handle {
	h.driver.t.Helper()
	r := request{Op: "follow", Cursor: cursor}
	for _, number := range accounts {
		r.Accounts = append(r.Accounts, strconv.FormatUint(number, 10))
	}
	return handle{h.driver, h.driver.must(h.do(r)).ID}
}

// upTo returns a follower's postings up to that of an index, or else up to its error.
func (h handle) upTo(index uint64) (postings []answer, failure answer) {
	for len(postings) == 0 || postings[len(postings)-1].Index < index {
		a := h.next()
		if a.ID = 0; a.Error != "" {
			return postings, a
		}
		postings = append(postings, a)
	}
	return postings, answer{}
}

// process is a driver that is another program.
type process struct {
	pid     int
	mu      sync.Mutex
	in      *json.Encoder
	waiting sync.Map // a channel for each request's id
	ended   chan struct{}
	why     error
}

func startProcess(t testing.TB, path string) *process {
	command := exec.Command(path)
	command.Stderr = t.Output()
	in, out := logtest.Must(command.StdinPipe()), logtest.Must(command.StdoutPipe())
	testkit.Must(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	p := &process{pid: command.Process.Pid, in: json.NewEncoder(in), ended: make(chan struct{})}
	go p.read(out)
	return p
}

func (p *process) read(out io.Reader) {
	defer close(p.ended)
	for lines := json.NewDecoder(out); ; {
		var a answer
		if p.why = lines.Decode(&a); p.why != nil {
			return
		}
		if waiter, ok := p.waiting.LoadAndDelete(a.ID); ok {
			waiter.(chan answer) <- a
		}
	}
}

func (p *process) serve(r request) answer {
	answered := make(chan answer, 1)
	p.waiting.Store(r.ID, answered)
	p.mu.Lock()
	_ = p.in.Encode(r) // If this fails, its output ends too.
	p.mu.Unlock()
	select {
	case a := <-answered:
		return a
	case <-p.ended:
		return answer{Error: bug, Message: fmt.Sprint("the driver has ended: ", p.why)}
	case <-time.After(2 * testcluster.Patience):
		return answer{Error: bug, Message: "the driver does not answer"}
	}
}
