package remote_test

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/notary"
	"tally/internal/notary/registry"
	"tally/internal/notary/remote"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// served is a notary with a record for voter a.
type served struct {
	*pkitest.Network
	address string
	binding notary.Binding
	server  *remote.Server
}

func serve(t testing.TB, fsys disk.FS, dir string, role pki.Roles) served {
	t.Helper()
	testkit.Must(t, registry.Create(fsys, dir))
	records := logtest.Must(registry.Open(fsys, dir))
	t.Cleanup(func() { _ = records.Close() })
	s := served{Network: pkitest.New(t, "one"), binding: logtest.Must(records.AllowFirstStart(verify.ClusterID{}, "a"))}
	node := s.Transport("a-notary", role)
	s.server = &remote.Server{Registry: records}
	node.Handle(transport.Notary, s.server.Serve)
	s.address = pkitest.Serve(t, node, nil)
	return s
}

func (s served) client(t testing.TB, name string, role pki.Roles) *remote.Client {
	c := remote.NewClient(s.Transport(name, role), s.address, verify.ClusterID{}, func(string, notary.Introduction, notary.Request) error { return nil })
	t.Cleanup(c.Close)
	return c
}

func (s served) advance(from, to uint64) notary.Request {
	return notary.Request{Binding: s.binding, From: []notary.Digest{{Syncs: from}}, To: notary.Digest{Syncs: to}}
}

func TestALateAnswerIsNotTakenForThatOfTheNextRequest(t *testing.T) {
	t.Parallel()
	mem := disk.NewMem()
	s := serve(t, mem, "data", pki.Notary)
	c := s.client(t, "a", pki.Voter)
	logtest.Must(c.Call(t.Context(), s.advance(0, 1)))
	ctx, giveUp := context.WithCancel(t.Context())
	gaveUp := make(chan struct{})
	mem.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync {
			giveUp()
			<-gaveUp
		}
		return nil
	})
	if answer, err := c.Call(ctx, s.advance(1, 2)); err == nil || c.Status().Problem == nil {
		t.Errorf("a notary that has not synced gives %+v", answer)
	}
	close(gaveUp)
	if answer := logtest.Must(c.Call(t.Context(), s.advance(1, 1))); answer.Verdict != notary.Stale {
		t.Errorf("a voter that has gone back gets %+v", answer)
	}
}

func TestOnlyANotaryAnswersAndOnlyForTheCallersOwnRecord(t *testing.T) {
	t.Parallel()
	s, impostor := serve(t, disk.NewMem(), "data", pki.Notary), serve(t, disk.NewMem(), "data", pki.Learner)
	for want, c := range map[string]*remote.Client{
		"another voter's":      s.client(t, "b", pki.Voter),
		"takes the role voter": s.client(t, "a", pki.Admin),
		"not a notary":         impostor.client(t, "a", pki.Voter),
	} {
		if _, err := c.Call(t.Context(), s.advance(0, 1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// The fifth release's notary refuses a greeting, and a request that ends with a certificate.
func TestANotaryOfTheFifthReleaseIsAskedInItsOwnForm(t *testing.T) {
	t.Parallel()
	s := served{Network: pkitest.New(t, "one"), binding: notary.Binding{Notary: notary.ID{7}}}
	node, plain := s.Transport("a-notary", pki.Notary), s.advance(0, 1)
	node.Handle(transport.Notary, func(conn *transport.Conn) {
		for raw, err := frame.Read(conn, nil, 4096); err == nil; raw, err = frame.Read(conn, nil, 4096) {
			reply := []byte{1}
			if len(raw) == 0 {
				reply = append([]byte{0}, s.binding.Notary[:]...)
			} else if bytes.Equal(raw, plain.Append(nil)) {
				reply = notary.Answer{Verdict: notary.Recorded, Notary: s.binding.Notary}.Append([]byte{0})
			}
			_ = frame.Write(conn, reply)
		}
	})
	s.address = pkitest.Serve(t, node, nil)
	c, request := s.client(t, "a", pki.Voter), plain
	request.Certified.Size = 1
	if answer, err := c.Call(t.Context(), request); err != nil || answer.Verdict != notary.Recorded || c.Status().Notary != s.binding.Notary {
		t.Errorf("%+v, %v, %+v", answer, err, c.Status())
	}
}

// BenchmarkCall is one vote's call over loopback, with a sync of the disk that holds $TMPDIR.
func BenchmarkCall(b *testing.B) {
	s := serve(b, disk.OS{}, b.TempDir(), pki.Notary)
	c := s.client(b, "a", pki.Voter)
	for syncs := uint64(0); b.Loop(); syncs++ {
		ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
		logtest.Must(c.Call(ctx, s.advance(syncs, syncs+1)))
		cancel()
	}
}
