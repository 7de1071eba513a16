package appointment_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tally/internal/notary"
	"tally/internal/notary/appointment"
	"tally/internal/state"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// world is one voter's disk, and the cluster's log.
type world struct {
	*testing.T
	disk  *disk.Mem
	facts *state.Facts
}

func newWorld(t *testing.T) *world {
	t.Parallel()
	w := &world{T: t}
	w.wipe()
	w.log(w.facts.Upgrade(1, 1, verify.Hash{1}))
	return w
}

func (w *world) wipe() {
	w.disk = disk.NewMem()
	testkit.Must(w, w.disk.MkdirAll("data"))
}

func (w *world) log(changes []verify.Change) {
	var err error
	w.facts, _, err = w.facts.Amend(w.facts.Changed(verify.FactNotary)+1, changes)
	testkit.Must(w, err)
}

// start opens the book under a setting, and demands an address of it and of the log once they agree.
func (w *world) start(setting, want string) *appointment.Book {
	w.Helper()
	book := logtest.Must(appointment.Open(w.disk, "data", "a", setting))
	book.HeedSetting()
	w.log(logtest.Must(book.Reconcile(w.facts)))
	if logged := appointment.Logged(w.facts)["a"]; book.Address() != want || logged != want || len(logtest.Must(book.Reconcile(w.facts))) > 0 {
		w.Fatalf("the voter uses %q and the log lists %q, want %q", book.Address(), logged, want)
	}
	return book
}

func TestAnAppointmentOutlastsTheLossOfEitherCopy(t *testing.T) {
	w := newWorld(t)
	book := w.start("first:1", "first:1")
	testkit.Must(t, book.Appoint("second:1", "second", time.UnixMilli(5000)))
	older := w.disk.Clone()
	book = w.start("first:1", "second:1") // The log had yet to hear of it.
	testkit.Must(t, book.Appoint("third:1", "third", time.UnixMilli(4000)))
	w.start("first:1", "third:1")
	w.disk = older
	w.start("first:1", "third:1")
	w.wipe()
	w.start("first:1", "third:1")

	stored := logtest.Must(disk.ReadFile(w.disk, "data/notary"))
	if got := fmt.Sprintf("%x", stored); got != "0100000000000013890000000774686972643a310000000766697273743a31b0ba4c01" {
		t.Errorf("the format has changed to %s", got)
	}
	for i := range stored {
		stored[i] ^= 1
		testkit.Must(t, disk.WriteFile(w.disk, "data/notary", stored))
		w.start("first:1", "third:1")
		stored[i] ^= 1
	}
}

func TestTheSettingsNameOnlyTheFirstNotary(t *testing.T) {
	w := newWorld(t)
	w.start("first:1", "first:1")
	w.wipe()
	testkit.Must(t, w.start("mistyped:1", "first:1").Appoint("third:1", "third", time.UnixMilli(5000)))
	w.start("second:1", "third:1")
	w.start("", "third:1")
	w.wipe()
	w.start("first:1", "third:1")
}

func TestANotaryIsKnownByItsName(t *testing.T) {
	w := newWorld(t)
	request := notary.Request{Binding: notary.Binding{Notary: notary.ID{1}}}
	own, empty, taken := notary.Introduction{Notary: notary.ID{1}}, notary.Introduction{Notary: notary.ID{2}}, notary.Introduction{Notary: notary.ID{3}, Taken: true}
	vet := func(name string, i notary.Introduction, want error) {
		t.Helper()
		if err := w.start("first:1", "first:1").Notary().Vet(name, i, request); !errors.Is(err, want) {
			t.Errorf("%s gets %v", name, err)
		}
	}
	vet("b-notary", taken, appointment.ErrStranger)
	vet("a-notary", own, nil)
	vet("spare", empty, appointment.ErrStranger)
	vet("a-notary", empty, nil)
	testkit.Must(t, w.start("first:1", "first:1").Appoint("first:1", "b-notary", time.UnixMilli(5000)))
	vet("b-notary", taken, nil)
	vet("a-notary", empty, appointment.ErrStranger)
}

func TestASettingWaitsUntilItIsHeeded(t *testing.T) {
	w := newWorld(t)
	book := logtest.Must(appointment.Open(w.disk, "data", "a", "first:1"))
	if changes := logtest.Must(book.Reconcile(w.facts)); book.Address() != "" || len(changes) > 0 {
		t.Errorf("the voter uses %q, and logs %v", book.Address(), changes)
	}
}

func TestTheFifthReleasesTurnIsNoAppointment(t *testing.T) {
	w := newWorld(t)
	w.log([]verify.Change{w.facts.Get(verify.FactNotary, "").Set([]byte{1})})
	if logged := appointment.Logged(w.facts); len(logged) > 0 {
		t.Errorf("the log lists %v", logged)
	}
}

func TestAVoterThatCopiesTheLogDoesNotReturnToAnEarlierNotaryOfTheSameNumber(t *testing.T) {
	w := newWorld(t)
	before := w.facts
	w.start("second:1", "second:1")
	edited := w.facts.Get(verify.FactNotary, "a").Value
	w.facts = before
	w.wipe()
	book := w.start("first:1", "first:1")
	testkit.Must(t, book.Learn(edited))
	if logtest.Must(book.Reconcile(w.facts)); book.Address() != "second:1" {
		t.Errorf("the voter uses %s", book.Address())
	}
}

// Under the fifth release, an edit of the settings logged another notary under the same number.
func TestTheSettingsDecideBetweenAppointmentsOfOneNumber(t *testing.T) {
	w := newWorld(t)
	before := w.facts
	w.start("second:1", "second:1")
	edited := w.facts.Get(verify.FactNotary, "a").Value
	w.facts = before
	w.wipe()
	w.start("first:1", "first:1")
	book := w.start("second:1", "first:1")
	testkit.Must(t, book.Learn(edited))
	w.start("second:1", "second:1")
}

func TestAWipedVoterThatMetASpareReturnsToItsNotary(t *testing.T) {
	w := newWorld(t)
	own := notary.State{ID: notary.ID{1}, Records: map[notary.RecordID]notary.Record{{1}: {Voter: "a"}}}
	spare := notary.State{ID: notary.ID{2}}
	vet := func(name string, s notary.State, boundTo notary.ID, want error) {
		t.Helper()
		request := notary.Request{Binding: notary.Binding{Notary: boundTo}}
		i := logtest.Must(notary.ParseIntroduction(s.Introduce("a", verify.ClusterID{}).Append(nil)))
		if err := w.start("first:1", "first:1").Notary().Vet(name, i, request); !errors.Is(err, want) {
			t.Errorf("%s gets %v", name, err)
		}
	}
	vet("spare", spare, notary.ID{}, nil)
	vet("spare", spare, spare.ID, nil)
	vet("other", notary.State{ID: notary.ID{3}}, spare.ID, appointment.ErrStranger)
	vet("a-notary", own, spare.ID, nil)
	vet("a-notary", own, notary.ID{}, nil)
	vet("a-notary", notary.State{ID: notary.ID{4}}, own.ID, nil) // It has been reset.
}
