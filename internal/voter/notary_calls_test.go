package voter

import (
	"testing"

	"tally/internal/notary"
	"tally/internal/storage/store"
)

func threeCalls() (*notaryCalls, []notary.Request) {
	calls, requests := new(notaryCalls), make([]notary.Request, 3)
	for i := range requests {
		requests[i].To.Syncs = uint64(i + 1)
		calls.add(requests[i], store.Position(100*(i+1)))
	}
	return calls, requests
}

func TestACallEndsOnlyWithItsAnswerAndItsNote(t *testing.T) {
	t.Parallel()
	calls, requests := threeCalls()
	if !calls.beginNote(100) || calls.beginNote(300) {
		t.Fatal("not just the first goroutine notes")
	}
	if ended, _ := calls.answer(requests[1], notary.Recorded); ended != 0 {
		t.Errorf("%d calls end with no note", ended)
	}
	if ended, next := calls.endNote(100); ended != 1 || next != 300 {
		t.Errorf("the first note ends %d calls, and %d is next", ended, next)
	}
	if ended, next := calls.endNote(300); ended != 1 || next != 0 {
		t.Errorf("the second note ends %d calls, and %d is next", ended, next)
	}
	if ended, _ := calls.answer(requests[2], notary.Recorded); ended != 1 {
		t.Errorf("the last answer ends %d calls", ended)
	}
}

// Taking the refusal of an overtaken request for a loss of data would erase a true disk's keys.
func TestOnlyARefusalOfTheNewestCallStands(t *testing.T) {
	t.Parallel()
	calls, requests := threeCalls()
	for i, r := range append([]notary.Request{{}}, requests...) {
		if ended, refused := calls.answer(r, notary.Stale); ended != 0 || refused != (i == 3) {
			t.Errorf("the refusal of sync %d ends %d calls, and stands: %v", i, ended, refused)
		}
	}
}
