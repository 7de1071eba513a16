package api_test

import (
	"slices"
	"testing"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func splitProof(raw []byte) (proof []verify.Hash) {
	for hash := range slices.Chunk(raw, len(verify.Hash{})) {
		proof = append(proof, verify.Hash(hash))
	}
	return proof
}

func TestOnlyAStreamThatAsksGetsJointProofs(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	for _, asks := range []bool{false, true} {
		request := &tallyv1.SubmitStreamRequest{JointProofs: asks}
		var sent []client.Command
		for i := range 700 {
			command := client.Command{ID: client.NewID(), Opaque: true}
			switch {
			case i < 600:
			case i%10 == 0:
				command = sent[i-1]
			case i%10 == 3:
				command = sent[i-500]
			case i%10 == 6:
				command.ID, command.Data = sent[i-1].ID, []byte("a clash")
			}
			sent = append(sent, command)
			request.Commands = append(request.Commands, &tallyv1.Command{Id: command.ID.String(), Data: command.Data, Opaque: true})
		}
		s := dialRaw(t, c)
		testkit.Must(t, s.Send(request))
		var certificate verify.Certificate
		var alone, joined, clashes int
		for alone+joined+clashes < len(sent) {
			response := logtest.Must(s.Receive())
			if raw := response.GetCertificate(); raw != nil {
				certificate = logtest.Must(verify.ParseCertificate(raw))
			}
			var entries []verify.Included
			for _, o := range response.GetOutcomes() {
				switch leaf := sent[o.GetSequence()].Entry("admin").Leaf(); {
				case o.GetRefusal() == tallyv1.Refusal_REFUSAL_CLASH:
					clashes++
				case o.GetRefusal() != tallyv1.Refusal_REFUSAL_UNSPECIFIED:
					t.Fatal(o)
				case len(o.GetProof()) == 0:
					entries = append(entries, verify.Included{Index: o.GetIndex(), Leaf: leaf})
				default:
					alone++
					testkit.Must(t, verify.CheckInclusion(leaf, o.GetIndex(), splitProof(o.GetProof()), certificate.Size, certificate.Root))
				}
			}
			if joined += len(entries); len(entries) > 0 {
				testkit.Must(t, verify.CheckJoint(entries, splitProof(response.GetJointProof()), certificate.Size, certificate.Root))
			}
		}
		if clashes != 10 || asks && alone > 10 || !asks && joined > 0 {
			t.Errorf("asking: %v; %d receipts have their own proofs and %d share one, with %d clashes", asks, alone, joined, clashes)
		}
	}
}
