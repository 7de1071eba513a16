package roster

import (
	"testing"
	"time"
)

func TestARemovedLearnerGetsARowOnlyIfItGoesOnAsking(t *testing.T) {
	o := newOffice(30)
	o.Version++
	o.Follow(o.now, o.Roster)
	gone := o.Members[0]
	o.Members, o.Version = o.Members[1:], o.Version+1
	o.Asked(o.now, gone)
	o.Follow(o.now, o.Roster)
	o.Asked(o.now.Add(time.Second), gone)
	o.pass(2 * Silence)
	if len(o.Members) != 29 {
		t.Fatal("its last requests brought its row back")
	}
	o.Asked(o.now, gone)
	o.pass(Silence)
	if len(o.Members) != 30 {
		t.Error("a later request brought no row")
	}
}
