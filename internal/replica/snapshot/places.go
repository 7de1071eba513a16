package snapshot

import (
	"fmt"

	"tally/internal/feed/pace"
	"tally/internal/net/pki"
)

// A voter's next transfer may begin before its last has given up its place.
const voterPlaces, placesOfAVoter = 3, 2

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
	if !slots.Take(peer.Name) {
		return nil, fmt.Errorf("it is busy with other transfers, for %s or for others", peer.Name)
	}
	return func() { slots.Release(peer.Name) }, nil
}
