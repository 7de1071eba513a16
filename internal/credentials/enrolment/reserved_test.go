package enrolment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestANameThatOneCopyOfTheFolderHasReservedIsRefusedToAnother(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := startWith(t, testcluster.Options{FourthRules: true}) // Later rules reserve nothing, and the next test covers both.
		other, obstacle := cluster{c.Cluster, t, c.copyOf(c.bank)}, filepath.Join(c.bank, "users", "bob")
		testkit.Must(t, os.MkdirAll(filepath.Dir(obstacle), 0o700))
		testkit.Must(t, os.WriteFile(obstacle, nil, 0o600)) // So the first gets no further than the reservation.
		c.failsAtBank(exitFailed, "issue bob --role client", "not a directory")
		other.failsAtBank(exitFailed, "issue bob --role client", "already has a credential")
		testkit.Must(t, os.Remove(obstacle))
		c.issue("bob")
	})
}

func TestOfTwoCopiesOfTheFolderThatIssueANameAtOnceOneSucceeds(t *testing.T) {
	for _, earlier := range []bool{true, false} {
		t.Run(fmt.Sprint("earlier rules ", earlier), func(t *testing.T) {
			c := startWith(t, testcluster.Options{FourthRules: earlier})
			banks := []string{c.bank, c.copyOf(c.bank)}
			for i := range 8 {
				var issuing sync.WaitGroup
				var issued, unasked atomic.Int32
				for _, bank := range banks {
					issuing.Go(func() {
						if out := c.Run("credentials", "--dir", bank, "issue", fmt.Sprint("user-", i), "--role", "client"); out.Code == 0 {
							issued.Add(1)
						} else if strings.Contains(out.Stderr, "be asked") {
							unasked.Add(1) // On a starved host it may give up on the log, and refuse.
						}
					})
				}
				if issuing.Wait(); issued.Load() > 1 || issued.Load()+unasked.Load() == 0 {
					t.Fatalf("%d copies have issued user-%d", issued.Load(), i)
				}
			}
		})
	}
}

func TestARevocationFreesAReservedName(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := startWith(t, testcluster.Options{FourthRules: true})
		c.atBank("delegate")
		testkit.Must(t, os.MkdirAll(filepath.Join(c.bank, "users"), 0o700))
		testkit.Must(t, os.WriteFile(filepath.Join(c.bank, "users", "bob"), nil, 0o600))
		c.failsAtBank(exitFailed, "issue bob --role client", "not a directory")
		c.MustRun("credentials", "revoke", "bob")
		c.Invite("bob", "--role", "client", "--same-holder")
	})
}
