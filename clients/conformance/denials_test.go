package conformance_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/testcluster"
)

// newDenier returns a liar which says that alice may not read her account.
func (b *bank) newDenier() *liar {
	l := b.newLiar()
	l.tell(func(m proto.Message) error {
		switch m.(type) {
		case *tallyv1.GetBalanceResponse, *tallyv1.FollowResponse:
			return errDenied
		}
		return nil
	})
	return l
}

func TestLearnersSettleNoDenial(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		l := b.newDenier()
		var learners []string
		for _, name := range []string{"one", "two", "three"} {
			learners = append(learners, l.serveAs(b, b.AddNode(name, pki.Learner).Dir, b.Voters[0].Address))
		}
		alice := d.connect(b.folderWith(map[string]any{"learners": learners}))
		d.must(alice.balance(alices))
		d.must(alice.firstFrom(""))

		// Nor do they by answering at the voters' addresses.
		alice = d.connectFor(b.diverted(func(*testcluster.Node) string { return learners[0] }), 2*time.Second)
		d.wantError("a balance with no true voter", alice.balance(alices), retry, "")
		d.wantError("following with no true voter", alice.firstFrom(""), retry, "")
	})
}

func TestOneVoterSettlesNoDenial(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		l := b.newDenier()
		for _, lying := range b.Voters { // One of them is asked first.
			alice := d.connect(b.withOneLiar(l, lying))
			d.must(alice.balance(alices))
			if d.language != "go" { // Its streams end at one voter's denial.
				d.must(alice.firstFrom(""))
			}
		}
	})
}
