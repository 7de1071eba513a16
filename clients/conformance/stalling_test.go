package conformance_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// besideAnHonestNode returns a lying learner, and a folder of alice's that lists it before a sound node.
func (b *bank) besideAnHonestNode() (_ *liar, folder string) {
	l, _, address := b.lyingLearner()
	return l, b.folderWith(map[string]any{"learners": []string{address, b.Voters[1].Address}})
}

// Each page is true, and comes before the client would ask another node too.
func TestAFollowerLeavesALearnerThatCutsItsPagesShort(t *testing.T) {
	const backlog = 600
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		sender := b.reference()
		if slices.Contains(d.must(sender.do(request{Op: "load", payment: rent("load-"), Count: backlog, Window: 100})).WaitsUS, -1) {
			t.Fatal("a payment has failed")
		}
		truth := b.postings(d.must(sender.pay(rent("last"))).Index, alices)
		l, folder := b.besideAnHonestNode()
		var pages atomic.Int64
		l.tell(func(m proto.Message) error {
			if page, ok := m.(*tallyv1.GetHistoryResponse); ok && len(page.GetEntries()) > 1 {
				page.Next, page.Entries, page.Movements = new(page.GetEntries()[1].GetIndex()), page.GetEntries()[:1], page.GetMovements()[:1]
				pages.Add(1)
				wait.Sleep(t.Context(), 50*time.Millisecond)
			}
			return nil
		})
		d.connect(folder).follow("", alices).wantPostings("a backlog", truth)
		if pages.Load() >= backlog-100 {
			t.Errorf("the client has read %d pages of one movement", pages.Load())
		}
	})
}

// Each certificate is true, and later than the one before it.
func TestAFollowerLeavesALearnerThatReplaysAQuietTime(t *testing.T) {
	const supply, gap = 40, time.Second // A client allows 15 s for an entry, and 2 s for a certificate.
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		sender, reader := b.reference(), b.Client("alice", b.Voters[0])
		first := d.must(sender.pay(rent("first"))).Index
		recording, _ := b.recordUpdates(first, func() uint64 { return first })
		whole := len(recording) + supply
		b.Await(func() error {
			certificate, err := reader.Certificate(b.Context(), client.Freshness{})
			if err == nil && string(certificate.Note()) != recording[len(recording)-1].GetCertificate() {
				recording = append(recording, &tallyv1.FollowResponse{Certificate: string(certificate.Note())})
			}
			if len(recording) < whole {
				return errors.Join(errors.New("there are too few certificates"), err)
			}
			return nil
		})
		truth := b.postings(d.must(sender.pay(rent("held back"))).Index, alices)

		l, folder := b.besideAnHonestNode()
		l.recording.Store(&recording)
		var replayed atomic.Int64
		l.tell(func(m proto.Message) error {
			if m, ok := m.(*tallyv1.FollowResponse); ok && m.GetState() == nil && wait.Sleep(t.Context(), gap) {
				replayed.Add(1)
			}
			return nil
		})
		d.connect(folder).follow("", alices).wantPostings("after a quiet time", truth)
		if replayed.Load() >= supply {
			t.Error("the client has stayed until the learner had no more to replay")
		}
	})
}
