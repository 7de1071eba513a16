// Package interop_test checks a real cluster's answers with code that Tally did not write: sumdb/note,
// sumdb/tlog and the standard library, following spec/formats.md. Tally's packages only start the cluster.
package interop_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/kit/testcluster"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stranger knows one user's folder, and nothing else.
type stranger struct {
	t      *testing.T
	http   *http.Client
	origin string
	seats  []note.Verifiers // by epoch
}

func newStranger(t *testing.T, folder, cluster string) *stranger {
	t.Helper()
	read := func(name string) []byte { return must(os.ReadFile(filepath.Join(folder, name))) }
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(read("ca.pem"))
	transport := &http.Transport{TLSClientConfig: &tls.Config{
		RootCAs: roots, Certificates: []tls.Certificate{must(tls.X509KeyPair(read("credential.pem"), read("credential.pem")))},
	}}
	t.Cleanup(transport.CloseIdleConnections)
	var genesis struct {
		Membership struct{ Seats [3]struct{ Key []byte } }
	}
	if err := json.Unmarshal(read("genesis.json"), &genesis); err != nil {
		t.Fatal(err)
	}
	seats := genesis.Membership.Seats
	return &stranger{t, &http.Client{Transport: transport}, "tally/v1/" + cluster, []note.Verifiers{verifiers(seats[0].Key, seats[1].Key, seats[2].Key)}}
}

func verifiers(keys ...[]byte) note.Verifiers {
	var list []note.Verifier
	for i, key := range keys {
		list = append(list, must(note.NewVerifier(must(note.NewEd25519VerifierKey(fmt.Sprintf("seat-%d", i+1), key)))))
	}
	return note.VerifierList(list...)
}

type answer struct {
	Message, Certificate string
	Handovers            [][]byte
	Proof                []tlog.Hash
	Entry                struct {
		Index int64 `json:",string"`
		Proof []tlog.Hash
	}
}

// call tries again while the node is unavailable. Every request here is safe to repeat.
func (s *stranger) call(address, method string, request map[string]any) answer {
	s.t.Helper()
	for deadline := time.Now().Add(testcluster.Patience); ; time.Sleep(50 * time.Millisecond) {
		var a answer
		response, err := s.http.Post("https://"+address+"/tally.v1.LogService/"+method, "application/json", bytes.NewReader(must(json.Marshal(request))))
		if err != nil {
			s.t.Fatal(err)
		}
		err = json.NewDecoder(response.Body).Decode(&a)
		if _ = response.Body.Close(); err == nil && response.StatusCode == http.StatusOK {
			return a
		}
		if response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			s.t.Fatalf("%s: %s: %s (%v)", method, response.Status, a.Message, err)
		}
	}
}

// open returns the tree of a note that two different seats of its epoch have signed.
func (s *stranger) open(address, signed string) (tree tlog.Tree, epoch int) {
	s.t.Helper()
	var origin, root string
	must(fmt.Sscanf(signed, "%s\n%d\n%s\nepoch %d\n", &origin, &tree.N, &root, &epoch))
	for len(s.seats) <= epoch {
		s.follow(s.call(address, "GetHandovers", map[string]any{"afterEpoch": len(s.seats) - 1}).Handovers[0])
	}
	opened, err := note.Open([]byte(signed), s.seats[epoch])
	if err != nil || origin != s.origin || len(opened.Sigs) != 2 || opened.Sigs[0].Name == opened.Sigs[1].Name {
		s.t.Fatalf("%v:\n%s", err, signed)
	}
	if _, err := note.Open([]byte(strings.Replace(signed, "\nterm ", "\nterm 1", 1)), s.seats[epoch]); err == nil {
		s.t.Fatal("a changed note opens")
	}
	tree.Hash = must(tlog.ParseHash(root))
	return tree, epoch
}

// fields takes a binary encoding apart from the front.
type fields struct{ *bytes.Buffer }

func (f fields) u64() uint64      { return binary.BigEndian.Uint64(f.Next(8)) }
func (f fields) count() int       { return int(binary.BigEndian.Uint32(f.Next(4))) }
func (f fields) b64(n int) string { return base64.StdEncoding.EncodeToString(f.Next(n)) }

// follow turns a handover's certificate back into a note, and takes the keys that it proves.
func (s *stranger) follow(handover []byte) {
	s.t.Helper()
	f := fields{bytes.NewBuffer(handover[1:])}
	signed := fmt.Sprintf("tally/v1/%[1]x\n%[8]d\n%[9]s\nepoch %[2]d\nterm %[3]d\nslot %[4]d\nchain %[5]s\ntime %[6]d\nforgotten %[7]d\n\n",
		f.Next(32), f.u64(), f.u64(), f.u64(), f.b64(32), int64(f.u64()), int64(f.u64()), f.u64(), f.b64(32))
	for range 2 {
		signed += fmt.Sprintf("— seat-%d %s\n", f.Next(1)[0]+1, f.b64(68))
	}
	tree, epoch := s.open("", signed)
	membership := f.Next(f.count())
	proof := make(tlog.RecordProof, f.count())
	for i := range proof {
		proof[i] = tlog.Hash(f.Next(32))
	}
	if err := tlog.CheckRecord(proof, tree.N, tree.Hash, tree.N-1, leaf(uuid.Nil, 3, "", membership, nil)); err != nil || epoch != len(s.seats)-1 {
		s.t.Fatalf("the handover from epoch %d: %v", epoch, err)
	}
	var keys [][]byte
	for f = (fields{bytes.NewBuffer(membership[9:])}); f.Len() > 0; keys = append(keys, f.Next(32)) {
		for range 3 {
			f.Next(f.count())
		}
		f.u64()
	}
	s.seats = append(s.seats, verifiers(keys...))
}

func leaf(id uuid.UUID, kind byte, submitter string, command, attachment []byte) tlog.Hash {
	b := append(append(append([]byte{1}, id[:]...), kind, byte(len(submitter))), submitter...)
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(command))), command...)
	sum := sha256.Sum256(attachment)
	return tlog.RecordHash(append(binary.BigEndian.AppendUint32(b, uint32(len(attachment))), sum[:]...))
}

type saved struct {
	index int64
	leaf  tlog.Hash
	tree  tlog.Tree
	epoch int
}

func (s *stranger) submit(address string, n int) saved {
	s.t.Helper()
	id, command, attachment := must(uuid.NewV7()), fmt.Appendf(nil, "command %d", n), bytes.Repeat([]byte("m"), n)
	a := s.call(address, "Submit", map[string]any{"command": map[string]any{"id": id, "data": command, "attachment": attachment, "opaque": true}})
	receipt := saved{index: a.Entry.Index, leaf: leaf(id, 2, "admin", command, attachment)}
	receipt.tree, receipt.epoch = s.open(address, a.Certificate)
	if err := tlog.CheckRecord(a.Entry.Proof, receipt.tree.N, receipt.tree.Hash, receipt.index, receipt.leaf); err != nil {
		s.t.Fatalf("the receipt of index %d: %v", receipt.index, err)
	}
	return receipt
}

func TestNoteAndTlogAcceptARealClustersCertificatesAndProofs(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	s := newStranger(t, c.UserDir("admin"), c.Genesis.ID().String())
	var receipts []saved
	for n := range 30 {
		if n == 15 { // A reboot gives the seat a new key.
			c.Voters[1].Kill()
			c.Voters[1].LoseMark()
			c.Voters[1].Start()
			c.Voters[1].AwaitReady()
		}
		receipts = append(receipts, s.submit(c.Voters[n%3].Address, n))
	}
	var last saved
	c.Await(func() error {
		if last = s.submit(c.Voters[0].Address, 0); last.epoch == receipts[0].epoch {
			return errors.New("the membership has not changed")
		}
		return nil
	})
	learner := c.Learners[0].Address
	fresh := map[string]any{"minIndex": last.tree.N}
	for _, r := range receipts {
		a := s.call(learner, "ProveInclusion", map[string]any{"index": r.index, "freshness": fresh})
		tree, _ := s.open(learner, a.Certificate)
		if err := tlog.CheckRecord(a.Proof, tree.N, tree.Hash, r.index, r.leaf); err != nil {
			t.Errorf("the learner's proof of index %d: %v", r.index, err)
		}
		a = s.call(learner, "ProveConsistency", map[string]any{"oldSize": r.tree.N, "freshness": fresh})
		tree, _ = s.open(learner, a.Certificate)
		if err := tlog.CheckTree(a.Proof, tree.N, tree.Hash, r.tree.N, r.tree.Hash); err != nil {
			t.Errorf("the learner's proof from size %d: %v", r.tree.N, err)
		}
	}
}
