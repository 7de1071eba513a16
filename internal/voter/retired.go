package voter

import (
	"slices"

	"tally/internal/storage/disk"
	"tally/verify"
)

// EraseRetired erases the signing keys of a retired voter that does not run. The credential beside a data folder may be
// another voter's, so the keys must show whose they are: one has been that identity's, and none has a seat now.
func EraseRetired(fsys disk.FS, dataDir string, history *verify.History, identity string) (erased bool, _ error) {
	k, err := openKeyring(fsys, dataDir)
	if err != nil {
		return false, err
	}
	holds := func(seat verify.Seat) bool {
		return slices.ContainsFunc(k.keys, func(key signingKey) bool { return key.public() == seat.Key })
	}
	own := slices.ContainsFunc(history.Eras(), func(era verify.Era) bool {
		seat, seated := era.Membership.SeatOf(identity)
		return seated && holds(era.Membership.Seats[seat])
	})
	if seats := history.Membership().Seats; !own || slices.ContainsFunc(seats[:], holds) {
		return false, nil
	}
	err = k.erase()
	return err == nil, err
}
