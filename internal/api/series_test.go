package api_test

import (
	"cmp"
	"slices"
	"testing"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestARefusalEndsItsSeriesAndNoOther(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	s := dialRaw(t, c)
	send := func(series, checksum uint64) *tallyv1.Outcome {
		command := &tallyv1.Command{Id: client.NewCommand(nil, nil).ID.String(), Data: []byte("line"), Opaque: true, Checksum: checksum}
		response := s.exchange(&tallyv1.SubmitStreamRequest{Series: series, Commands: []*tallyv1.Command{command}})
		for len(response.GetOutcomes()) == 0 {
			response = logtest.Must(s.Receive())
		}
		return response.GetOutcomes()[0]
	}
	const wrong = 1
	if o := send(1, wrong); o.GetRefusal() == tallyv1.Refusal_REFUSAL_UNSPECIFIED {
		t.Fatalf("a damaged command got %v", o)
	}
	if o := send(1, 0); o.GetRefusal() != tallyv1.Refusal_REFUSAL_FULL {
		t.Errorf("the next of its series got %v", o)
	}
	series := uint64(1)
	c.Await(func() error { // a starved voter may refuse any command
		if series++; send(series, 0).GetRefusal() != tallyv1.Refusal_REFUSAL_UNSPECIFIED {
			return client.ErrUnavailable
		}
		return nil
	})
}

func TestNoCommandOvertakesOneThatIsRefusedLate(t *testing.T) {
	t.Parallel()
	s := dialRaw(t, testcluster.Start(t, testcluster.Options{}))
	const commands, damaged = 50, 3
	request := &tallyv1.SubmitStreamRequest{Series: 1}
	for range commands {
		request.Commands = append(request.Commands, &tallyv1.Command{Id: client.NewID().String(), Data: []byte("line"), Opaque: true})
	}
	request.Commands[damaged].Checksum = 1
	outcomes := s.exchange(request).GetOutcomes()
	for len(outcomes) < commands {
		outcomes = append(outcomes, logtest.Must(s.Receive()).GetOutcomes()...)
	}
	slices.SortFunc(outcomes, func(a, b *tallyv1.Outcome) int { return cmp.Compare(a.GetSequence(), b.GetSequence()) })
	for _, o := range outcomes[damaged:] {
		if o.GetRefusal() == tallyv1.Refusal_REFUSAL_UNSPECIFIED {
			t.Fatalf("command %d is saved at index %d", o.GetSequence(), o.GetIndex())
		}
	}
}
