package enrolment_test

import (
	"fmt"
	"testing"

	"tally/internal/credentials/enrol"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAStrangerIsSentOnlyTheMembershipsThatItLacks(t *testing.T) {
	c := start(t)
	for _, rebooted := range c.Voters[1:] {
		rebooted.Stop()
		rebooted.LoseMark()
		rebooted.Start()
		c.AwaitVoting()
	}
	address, first := c.Voters[0].Address, logtest.Must(verify.NewHistory(c.Genesis))
	var all *verify.History
	c.Await(func() (err error) {
		_, all, err = enrol.AskHistory(c.Context(), nil, address, first)
		memberships := c.Voters[2].Status().GetMemberships()
		if err == nil && (len(all.Handovers()) < 2 || uint64(all.Membership().Epoch) != memberships[len(memberships)-1].GetEpoch()) {
			return fmt.Errorf("it proves only epoch %d", all.Membership().Epoch)
		}
		return err
	})
	handovers := all.Handovers()
	for have := range len(handovers) + 1 {
		known := logtest.Must(first.Advance(handovers[:have]...))
		if _, got, err := enrol.AskHistory(c.Context(), nil, address, known); err != nil || got.Membership() != all.Membership() {
			t.Fatalf("with %d handovers known: %v", have, err)
		}
		response := c.askAsStranger(address, enrol.Request{KnownEpoch: uint64(known.Membership().Epoch)})
		if len(response.Handovers) != len(handovers)-have {
			t.Errorf("with %d of %d handovers known, %d came", have, len(handovers), len(response.Handovers))
		}
	}
}
