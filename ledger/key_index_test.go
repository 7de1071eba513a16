package ledger

import (
	"math/rand/v2"
	"testing"

	"tally/machine"
)

// The keys share one shard and few tags, so that probes are long, wrap around, and meet tags of other keys.
func TestTheIndexOfReferencesMatchesAMap(t *testing.T) {
	var tables machine.Tables
	x, twin := &keyIndex{rows: tables.Declare("references", referenceWidth), size: len(Digest{})}, map[Digest]slot{}
	random := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		key := Digest{2: 0xff, 3: byte(0xff - 5*random.IntN(40)), 4: byte(random.IntN(8))}
		want, known := twin[key]
		if got, found := x.find(key); found != known || found && got != want {
			t.Fatalf("%x is at %d, %t; want %d, %t", key, got, found, want, known)
		}
		if known {
			x.remove(want)
			delete(twin, key)
			continue
		}
		at, r := x.rows.Append()
		copy(r, key[:])
		x.add(at)
		twin[key] = at
	}
}
