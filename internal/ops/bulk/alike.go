package bulk

import (
	"bytes"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"tally/ledger"
)

// The ledger knows a line by its name, which leaves out the payees and the memo, and only counts the lines of one name.
// So where such lines differ, the sender must not guess which of them are booked.

func (j *Job) nameLines() {
	j.names = make([]ledger.Digest, j.File.Len())
	var hashing, naming sync.WaitGroup
	defer hashing.Wait()
	hashing.Go(func() { j.commands = earlierDigest(j.File) })
	hashing.Go(func() { j.respelt = j.findRespelt() })
	for first, share := 0, 1+len(j.names)/runtime.GOMAXPROCS(0); first < len(j.names); first += share {
		naming.Go(func() {
			for place := first; place < min(first+share, len(j.names)); place++ {
				j.names[place] = ledger.LineName(j.File.Line(place).Command())
			}
		})
	}
	naming.Wait()
	sorted := slices.Clone(j.names)
	j.digest, j.alike = ledger.FileDigest(sorted), map[ledger.Digest][]uint32{}
	for i := 1; i < len(sorted); i++ {
		if sorted[i] == sorted[i-1] {
			j.alike[sorted[i]] = nil
		}
	}
	for place, name := range j.names {
		if places, several := j.alike[name]; several {
			j.alike[name] = append(places, uint32(place))
		}
	}
	maps.DeleteFunc(j.alike, func(_ ledger.Digest, places []uint32) bool {
		first := j.line(places[0])
		return !slices.ContainsFunc(places, func(place uint32) bool {
			other := j.line(place)
			return !bytes.Equal(other.Data, first.Data) || !bytes.Equal(other.Memo, first.Memo)
		})
	})
}

// findRespelt gives the pairs of lines that make the same payments under one number with different leading zeros.
func (j *Job) findRespelt() (pairs [][2]uint32) {
	padded := map[ledger.Digest]uint32{}
	for _, wantPadded := range []bool{true, false} {
		for place := uint32(0); int(place) < j.File.Len() && (wantPadded || len(padded) > 0); place++ {
			plain, reference := ledger.Unwrap(j.line(place).Command())
			number := ledger.Unpadded(reference.Text)
			if number == "" || (number != reference.Text) != wantPadded || !ledger.MayRepeat(plain) {
				continue
			}
			name := ledger.LineName(ledger.Referenced{Reference: ledger.Reference{Text: number}, Command: plain})
			if other, has := padded[name]; has {
				pairs = append(pairs, [2]uint32{min(other, place), max(other, place)})
			} else if wantPadded {
				padded[name] = place
			}
		}
	}
	return pairs
}

func isLeft(left []uint32, place uint32) bool {
	_, is := slices.BinarySearch(left, place)
	return is
}

// payeesOf gives the owners that a line expects of its credited accounts.
func payeesOf(command ledger.Command) map[ledger.Transfer]bool {
	var legs ledger.Legs
	switch plain, _ := ledger.Unwrap(command); c := plain.(type) {
	case ledger.Transfer:
		legs = ledger.Legs{c}
	case ledger.Hold:
		legs = ledger.Legs{{To: c.To, Payee: c.Payee}}
	case ledger.Legs:
		legs = c
	}
	payees := map[ledger.Transfer]bool{}
	for _, leg := range legs {
		if leg.Payee != "" {
			payees[ledger.Transfer{To: leg.To, Payee: leg.Payee}] = true
		}
	}
	return payees
}

// checkAlike refuses an unpaid line that only seems to differ from another of the file.
func (j *Job) checkAlike(left []uint32) error {
	stop := func(a, b uint32, why string) error {
		return fmt.Errorf("%s %w, and %s. Lines %d and %d have the same accounts and amount, %s", j.File.Name, ErrAlike, j.nothingSent(), j.line(a).Row, j.line(b).Row, why)
	}
	for _, pair := range j.respelt {
		if isLeft(left, pair[0]) || isLeft(left, pair[1]) {
			return stop(pair[0], pair[1], "and their references differ only in leading zeros. Take out an unpaid one, or give it another reference if it is a further payment")
		}
	}
	for _, places := range j.alikeAmong(left) {
		first := j.line(places[0])
		for _, place := range places[1:] {
			if other := j.line(place); !bytes.Equal(first.Data, other.Data) && !maps.Equal(payeesOf(first.Command()), payeesOf(other.Command())) {
				return stop(places[0], place, "and different payees, though an account has one owner. Mend the account that is wrong, or give both the same payee")
			}
		}
	}
	return nil
}

// alikeAmong gives the groups of differing lines with one name, of which some are left.
func (j *Job) alikeAmong(left []uint32) (groups [][]uint32) {
	for _, places := range j.alike {
		if slices.ContainsFunc(places, func(place uint32) bool { return isLeft(left, place) }) {
			groups = append(groups, places)
		}
	}
	slices.SortFunc(groups, slices.Compare)
	return groups
}
