package branch

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/client"
)

func TestOldBooksNeverPassForFresh(t *testing.T) {
	const limit = 3 * time.Second
	for name, c := range map[string]struct {
		// The second update has a log time so long after the first, and comes and is read after these waits.
		step, comes, read time.Duration
		fresh             bool
	}{
		"a log that moves on":                      {step: 2 * time.Second, comes: 2 * time.Second, read: 2 * time.Second, fresh: true},
		"cut off for longer than the limit":        {step: time.Second, comes: time.Second, read: 2 * limit},
		"cut off while log time is ahead":          {step: time.Hour, comes: time.Second, read: time.Minute},
		"cut off until that time has come true":    {step: time.Hour, comes: time.Second, read: time.Hour},
		"fed that time late, as it is coming true": {step: time.Hour, comes: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var a age
				a.passed(time.Now(), 10)
				a.updated(client.Verified{Index: 10, LogTime: time.Now()})
				books := client.Verified{Index: 20, LogTime: time.Now().Add(c.step)}
				time.Sleep(c.comes)
				a.updated(books)
				time.Sleep(c.read)
				if got := a.within(limit, books); got != c.fresh {
					t.Errorf("the books count as fresh: %t", got)
				}
				a.passed(time.Now(), 30)
				if a.within(limit, books) || !a.within(limit, client.Verified{Index: 30, LogTime: time.Now()}) {
					t.Error("a barrier must vouch for exactly the books that have reached it")
				}
			})
		})
	}
}
