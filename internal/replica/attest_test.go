package replica_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/testing/kit/cells"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

// attesting is a world of cells under rules 4. The test carries the statements, as the feed would.
type attesting struct {
	*world
	a, b, c, learner *node
}

func withCells(skew uint64) func(*node) {
	return func(n *node) {
		n.cfg.CheckpointEvery = time.Hour // The test logs them, so that it knows the spans.
		n.cfg.Machine = func(string) machine.Machine {
			m := cells.New()
			m.Skew = skew
			return m
		}
	}
}

// newAttesting takes the skews of voters a, b and c, and of the learner.
func newAttesting(t *testing.T, skews [4]uint64) attesting {
	w := attesting{world: newWorld(t)}
	w.log.Append(cells.Switch())
	w.a, w.b, w.c = w.add("voter-a", withCells(skews[0])), w.add("voter-b", withCells(skews[1])), w.add("voter-c", withCells(skews[2]))
	w.learner = w.add("learner", withCells(skews[3]))
	w.settle()
	w.signWithSeats()
	return w
}

// settle has a state hash agreed.
func (w attesting) settle() {
	size := w.size()
	w.log.Append(verify.Entry{Kind: verify.KindCheckpoint, Submitter: "a"})
	w.until("a state hash is agreed", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.Status().NotReady != "" || n.Status().StateHash < size })
	})
}

func (w attesting) signWithSeats() {
	for _, v := range []*node{w.a, w.b, w.c} {
		keys := w.log.Keys
		v.SignWith(func(public verify.PublicKey, s verify.Statement, cluster verify.ClusterID) (_ [ed25519.SignatureSize]byte, held bool) {
			seat, _ := w.log.Membership.SeatOf(v.cfg.Name)
			return [ed25519.SignatureSize]byte(ed25519.Sign(keys[seat], s.Text(cluster))), verify.PublicKeyOf(keys[seat]) == public
		})
	}
}

func (w attesting) write(value uint64, to ...*node) {
	e := logtest.Entry(int(w.size()))
	e.Kind, e.Command = verify.KindCommand, cells.Command(cells.Write{Slot: 5, Value: value})
	w.log.Append(e)
	for _, n := range to {
		n.follow(w.size())
	}
}

func (w attesting) tell(from, to *node) {
	w.t.Helper()
	statement, by, ok := from.Endorse(from.View().Size, true)
	if !ok {
		w.t.Fatalf("%s endorses nothing", from.cfg.Name)
	}
	to.HearVoter(statement, by, true)
}

// publish passes a voter's attestation to the learner.
func (w attesting) publish(from *node) verify.Attestation {
	w.t.Helper()
	a, ok := from.Attestation()
	if _, err := w.log.History().ProveAttested(a); !ok || err != nil {
		w.t.Fatalf("%s has no sound attestation: %v", from.cfg.Name, err)
	}
	w.learner.HearAttestation(a)
	return a
}

// read checks the row as a client would. It gives zero unless an attestation proves it.
func (w attesting) read(ctx context.Context, n *node, size uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	c, history := logtest.Must(n.ConfirmedRows(ctx, size)), w.log.History()
	defer c.Release()
	if c.Attestation == nil {
		return 0
	}
	attested := logtest.Must(history.ProveAttested(logtest.Must(verify.ParseAttestation(c.Attestation))))
	proved := logtest.Must(attested.Over(logtest.Must(history.ProveState(logtest.Must(c.State.Basis())))))
	return cells.Value(logtest.Must(proved.CheckRow(logtest.Must(c.Prove("left", 5)))))
}

func (w attesting) wantRow(n *node, value uint64, when string) {
	if w.t.Helper(); w.read(w.t.Context(), n, 0) != value {
		w.t.Errorf("%s, %s proves %d, want %d", when, n.cfg.Name, w.read(w.t.Context(), n, 0), value)
	}
}

func TestAVoterSignsTheRowsOfAnySizeThatItHasReached(t *testing.T) {
	w := newAttesting(t, [4]uint64{})
	w.write(1, w.a, w.b)
	size := w.size()
	w.write(2, w.a, w.b)
	if _, _, ok := w.b.Endorse(w.size()+1, true); ok {
		t.Error("it signs past its log")
	}
	statement, by, _ := w.b.Endorse(size, true)
	w.a.HearVoter(statement, by, true)
	w.wantRow(w.a, 1, "with a statement from before the last write")
}

func TestARowIsProvedBetweenStateHashesOnceTwoVotersAgree(t *testing.T) {
	w := newAttesting(t, [4]uint64{})
	w.write(1, w.a, w.b, w.learner)
	w.wantRow(w.a, 0, "on its own word")
	w.tell(w.b, w.a)
	w.write(2, w.a, w.b) // The voter that countersigns has moved on.
	w.wantRow(w.a, 1, "with a second voter's")
	w.publish(w.a)
	w.wantRow(w.learner, 1, "with the attestation")

	w.tell(w.b, w.a)
	w.publish(w.a)
	w.wantRow(w.learner, 1, "with an attestation past its log")
	w.write(3, w.learner)
	if got := w.read(t.Context(), w.learner, w.size()-1); got != 2 {
		t.Errorf("once its log has passed the attestation, the learner proves %d", got)
	}

	// Only a voter that the log still seats under that key counts.
	w.log.Readmit(2)
	w.write(4, w.a, w.b, w.learner)
	w.wantRow(w.learner, 0, "after a change of membership")
	w.tell(w.b, w.a)
	w.publish(w.a)
	w.wantRow(w.learner, 4, "under the new membership")
}

func TestAReadWaitsForRowsThatAreBeingHashedOnlyIfItNeedsThem(t *testing.T) {
	w := newAttesting(t, [4]uint64{})
	w.write(1, w.a, w.b)
	w.tell(w.b, w.a)
	w.wantRow(w.a, 1, "with a second voter's word")

	// Countersigning is the last step of hashing an offer's rows.
	reached, release, key := make(chan struct{}), make(chan struct{}), w.log.Keys[0]
	w.a.SignWith(func(_ verify.PublicKey, s verify.Statement, cluster verify.ClusterID) (_ [ed25519.SignatureSize]byte, held bool) {
		close(reached)
		<-release
		return [ed25519.SignatureSize]byte(ed25519.Sign(key, s.Text(cluster))), true
	})
	w.write(2, w.a, w.b)
	w.tell(w.b, w.a)
	go w.a.Attestation()
	<-reached
	held := time.AfterFunc(time.Minute, sync.OnceFunc(func() { close(release) }))
	w.wantRow(w.a, 1, "while the next rows are hashed")
	held.Reset(10 * time.Millisecond)
	if got := w.read(t.Context(), w.a, w.a.View().Size); got != 2 {
		t.Errorf("a read that needs those rows proves %d", got)
	}
}

func TestRowsThatDifferAreNeitherAttestedNorServed(t *testing.T) {
	w := newAttesting(t, [4]uint64{0, 100, 0, 100})
	w.write(1, w.nodes...)
	w.tell(w.b, w.a)
	w.wantRow(w.a, 0, "with a voter whose rows differ")
	if a := w.publish(w.a); len(a.Agreed()) > 0 || logtest.Must(w.learner.ConfirmedResults(t.Context(), w.size())).Size != w.size() {
		t.Errorf("they agree on the spans %v, or not on the results", a.Agreed())
	}
	w.write(2, w.nodes...)
	w.tell(w.c, w.a)
	w.write(3, w.nodes...)
	w.tell(w.b, w.a)
	w.wantRow(w.a, 2, "with the third voter's older word")
	w.publish(w.a)
	w.wantRow(w.learner, 0, "with other rows than the voters")
}

func TestALearnerWhoseResultsAreNotTheAttestedOnesStops(t *testing.T) {
	w := newAttesting(t, [4]uint64{})
	w.write(1, w.nodes...)
	statement, _, _ := w.a.Endorse(w.a.View().Size, true)
	statement.Results[0]++
	if w.b.HearVoter(statement, w.log.Endorse(statement, 0, uint8(len(statement.Spans))), true); w.b.readErr() != nil {
		t.Errorf("one voter's word stopped another: %v", w.b.readErr())
	}
	if _, raw := w.b.Attested(0); raw != nil {
		t.Error("a voter countersigned results that are not its own")
	}
	w.learner.HearAttestation(w.log.Attest(statement))
	if _, err := w.learner.ConfirmedResults(t.Context(), 0); !errors.Is(err, replica.ErrHalted) || !errors.Is(w.learner.readErr(), replica.ErrHalted) || !w.learner.alarmed("state_mismatch") {
		t.Errorf("the learner goes on: %v", err)
	}
}

func TestAVoterVouchesOnlyForTheSpansThatItKnows(t *testing.T) {
	w := newAttesting(t, [4]uint64{})
	w.write(1, w.nodes...)
	w.a.restart() // Its spans come back with the replay.
	w.a.awaitReady()
	w.signWithSeats()
	statement, _, _ := w.b.Endorse(w.b.View().Size, true)
	statement.Spans = append(statement.Spans, verify.Span{}) // as if it had started from an earlier snapshot
	w.a.HearVoter(statement, w.log.Endorse(statement, 1, 2), true)
	if a := w.publish(w.a); len(a.Agreed()) != 1 {
		t.Errorf("it vouches for %d spans", len(a.Agreed()))
	}
	w.wantRow(w.learner, 1, "after the restart")
}

func TestAVoterWithoutItsListedKeyHashesNoRowsForAStatement(t *testing.T) {
	w := newAttesting(t, [4]uint64{})
	w.write(1, w.nodes...)
	w.a.SignWith(func(verify.PublicKey, verify.Statement, verify.ClusterID) (_ [ed25519.SignatureSize]byte, held bool) {
		return [ed25519.SignatureSize]byte{}, false
	})
	if statement, _, ok := w.a.Endorse(w.a.View().Size, true); ok || len(statement.Spans) > 0 {
		t.Errorf("it has hashed %d spans, and signs is %v", len(statement.Spans), ok)
	}
}
