package retention

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
)

// metered counts the requests that an archive is sent, and can refuse its listings.
type metered struct {
	*flaky
	requests atomic.Int64
	denies   atomic.Bool
	withheld atomic.Pointer[error] // what it says of the second pack's part, which it still lists
}

func (m *metered) List(ctx context.Context, dir string) ([]string, error) {
	if m.requests.Add(1); m.denies.Load() {
		return nil, errDown
	}
	return m.flaky.List(ctx, dir)
}

func (m *metered) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	m.requests.Add(1)
	if err := m.withheld.Load(); err != nil && strings.Contains(name, "04096.") && !strings.HasSuffix(name, ".head") {
		return nil, *err
	}
	return m.flaky.Get(ctx, name, offset, length)
}

// during returns how many requests come in a time.
func (m *metered) during(d time.Duration) int64 {
	before := m.requests.Load()
	time.Sleep(d)
	return m.requests.Load() - before
}

// pruned returns a node at work, which has dropped four packs.
func (h *history) pruned(t *testing.T) (*metered, node) {
	objects := &metered{flaky: newBucket(t)}
	s := h.keeping(t, "a", objects)
	s.SetFloor(s.Size())
	testkit.Must(t, retainAll(s))
	s.Start()
	return objects, s
}

func TestALostObjectThatNobodyHoldsIsNotPolledFor(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, learner := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.pruned(t)
			part := objects.objects("packs/*/*04096.[0-9a-f]*")[0]
			healthy := objects.during(time.Minute)
			testkit.Must(t, os.Rename(part, objects.dir+"/away"))
			most := 30 * healthy * 3 / 2
			if learner { // There may be hundreds.
				follow(s, 5*pack, true)
				most = healthy
			}
			time.Sleep(30 * time.Minute)
			if sent := objects.during(30 * time.Minute); sent > most || !hasAlarm(s.options, alarmArchiveIncomplete) {
				t.Errorf("learner %v: %d requests in half an hour, where a minute had %d before; %v", learner, sent, healthy, s.options.Alarms.List())
			}
			testkit.Must(t, os.Rename(objects.dir+"/away", part))
			if learner {
				follow(s, 5*pack, false)
			}
			if time.Sleep(2 * checkInterval); len(s.options.Alarms.List()) > 0 {
				t.Errorf("learner %v: once it is back: %v", learner, s.options.Alarms.List())
			}
		})
	}
}

func TestAFaultThatOnlyTheChecksMeetRaisesASteadyAlarm(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.pruned(t)
		objects.denies.Store(true)
		time.Sleep(2 * checkInterval)
		for range 600 {
			if time.Sleep(200 * time.Millisecond); !hasAlarm(s.options, alarmArchiveFailing) {
				t.Fatal("the alarm has ended, and the fault has not")
			}
		}
		objects.denies.Store(false)
		if time.Sleep(2 * checkInterval); hasAlarm(s.options, alarmArchiveFailing) {
			t.Fatal("the alarm outlasts the fault")
		}
	})
}

func TestAnIdleArchiveIsCheckedLessOftenAndALossStillShows(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.pruned(t)
		busy := objects.during(time.Minute)
		time.Sleep(time.Hour)
		if idle := objects.during(time.Hour); idle > 3*busy {
			t.Errorf("%d requests in an idle hour, and %d in the first minute", idle, busy)
		}
		objects.lose(t, "*04096.*")
		if time.Sleep(5*time.Minute + checkInterval); !hasAlarm(s.options, alarmArchiveIncomplete) {
			t.Error("the loss raises no alarm")
		}
	})
}

func TestAPartThatIsListedButNotGivenRaisesASteadyAlarm(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for code, answer := range map[string]error{alarmArchiveFailing: errDown, alarmArchiveIncomplete: archive.ErrMissing} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.pruned(t)
			objects.withheld.Store(&answer)
			time.Sleep(time.Minute)
			for range 120 {
				if time.Sleep(time.Second); !hasAlarm(s.options, code) {
					t.Fatalf("%s is not among %v", code, s.options.Alarms.List())
				}
			}
			objects.withheld.Store(nil)
			if time.Sleep(2 * checkInterval); len(s.options.Alarms.List()) > 0 {
				t.Fatalf("%v outlasts the fault", s.options.Alarms.List())
			}
		})
	}
}
