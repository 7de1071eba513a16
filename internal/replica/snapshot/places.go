package snapshot

import (
	"context"
	"fmt"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/feed/pace"
)

const (
	// A voter whose transfer has broken in silence gets another place at once.
	voterPlaces, placesOfAVoter = 3, 2
	// A peer's next transfer may begin just before its last has given up its place.
	placeWait = time.Second
)

// Places bounds the transfers of a state that a node serves at once. Voters have their own, and any other name gets one.
type Places struct{ voters, others *pace.Slots }

// NewPlaces has room for so many peers that are no voters.
func NewPlaces(others int) Places {
	return Places{pace.NewSlots(voterPlaces, placesOfAVoter), pace.NewSlots(others, 1)}
}

// Take gives a peer a place, or says why not.
func (p Places) Take(peer pki.Identity) (release func(), err error) {
	slots := p.others
	if peer.Roles.Has(pki.Voter) {
		slots = p.voters
	}
	ctx, cancel := context.WithTimeout(context.Background(), placeWait)
	defer cancel()
	if !slots.Await(ctx, peer.Name) {
		return nil, fmt.Errorf("it is busy with other transfers, for %s or for others", peer.Name)
	}
	return func() { slots.Release(peer.Name) }, nil
}
