package enrol

import (
	"context"

	"tally/verify"
)

// A node takes a certificate that was issued online only once a voter has proved its row. One that knows no voter's
// address can ask nobody, so a voter that it refuses shows it the handovers, which prove themselves.

// Introduction is some encoded handovers, in order. With none it only asks which epoch a node knows.
type Introduction struct {
	Handovers [][]byte `json:"handovers"`
}

// introduce tells the node at an address where the voters are.
func (k *Keeper) introduce(ctx context.Context, address string) {
	if k.History == nil {
		return
	}
	all, next := k.History().Handovers(), new(Introduction)
	for tries := 0; len(all) > 0 && tries <= len(all); tries++ {
		// With Have, a node of an earlier release answers at once.
		response, err := call(ctx, k.Dial, address, Request{Cluster: k.Genesis.ID(), Have: k.Credentials.Logged().Digest(), Introduction: next})
		if err != nil || response.Epoch == nil {
			return
		}
		next = new(Introduction)
		size := 0
		for _, handover := range all {
			if uint64(handover.Membership.Epoch) <= *response.Epoch {
				continue
			}
			encoded := handover.Append(nil)
			if size += len(encoded); size > MaxHandovers {
				break
			}
			next.Handovers = append(next.Handovers, encoded)
		}
		if len(next.Handovers) == 0 {
			return
		}
	}
}

// Meet follows an Introduction as far as it is true, and returns the epoch that the next must start from.
func (k *Keeper) Meet(shown Introduction) (knownEpoch uint64) {
	k.meeting.Lock()
	defer k.meeting.Unlock()
	if k.met == nil {
		k.met, _ = verify.NewHistory(k.Genesis) // It was checked when it was read.
	}
	if k.History != nil && k.History().Membership().Epoch > k.met.Membership().Epoch {
		k.met = k.History()
	}
	for _, encoded := range shown.Handovers {
		handover, err := verify.ParseHandover(encoded)
		if err != nil {
			break
		}
		later, err := k.met.Advance(handover)
		if err != nil {
			break
		}
		k.met = later
	}
	k.Follow(k.met.Membership())
	return uint64(k.met.Membership().Epoch)
}
