package s3test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// Mock is as much of S3 as an archive uses, in memory. It counts what it is asked, and checks no signature.
type Mock struct {
	Location string

	mu         sync.Mutex
	objects    map[string]object
	requests   map[string]int // by access key
	onEntries  map[string]int // those of them that write, or that touch a part
	listings   map[string]int // those of them that list
	overwrites int
}

type object struct {
	data     []byte
	checksum string
}

const checksumHeader = "X-Amz-Checksum-Sha256"

// NewMock starts a server that ends with the test.
func NewMock(t testing.TB) *Mock {
	m := &Mock{objects: map[string]object{}, requests: map[string]int{}, onEntries: map[string]int{}, listings: map[string]int{}}
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	m.Location = "s3://" + Bucket + "/archive?endpoint=" + server.URL
	return m
}

// Requests counts those that were signed with an access key.
func (m *Mock) Requests(key string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.requests[key]
}

// RequestsOnEntries counts those of them that wrote anything, or asked about a part of a pack.
func (m *Mock) RequestsOnEntries(key string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.onEntries[key]
}

// Listings counts those of them that asked for a listing.
func (m *Mock) Listings(key string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.listings[key]
}

// Overwrites counts the further versions that a bucket with versioning would keep.
func (m *Mock) Overwrites() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.overwrites
}

func (m *Mock) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
	key, _, _ := strings.Cut(credential, "/")
	name := strings.TrimPrefix(r.URL.Path, "/"+Bucket+"/")
	m.mu.Lock()
	defer m.mu.Unlock()
	m.requests[key]++
	if r.Method == http.MethodPut || strings.Contains(name, "/packs/") && !strings.HasSuffix(name, ".head") {
		m.onEntries[key]++
	}
	switch o, exists := m.objects[name]; {
	case r.URL.Query().Has("list-type"):
		m.listings[key]++
		m.list(w, r.URL.Query().Get("prefix"))
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") == "*":
		Refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		if exists {
			m.overwrites++
		}
		m.objects[name] = object{body, r.Header.Get(checksumHeader)}
		w.Header().Set("ETag", `"stored"`)
	case !exists:
		Refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		if r.Method == http.MethodHead {
			w.Header().Set(checksumHeader, o.checksum)
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(o.data))
	}
}

func (m *Mock) list(w io.Writer, prefix string) {
	items := map[string]bool{}
	for name := range m.objects {
		if rest, ok := strings.CutPrefix(name, prefix); ok {
			first, _, _ := strings.Cut(rest, "/")
			items["<Contents><Key>"+prefix+first+"</Key></Contents>"] = true
		}
	}
	_, _ = fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated>%s</ListBucketResult>", strings.Join(slices.Sorted(maps.Keys(items)), ""))
}

// Refuse answers with one of S3's errors.
func Refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}
