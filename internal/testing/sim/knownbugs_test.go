//go:build knownbugs

package sim

import (
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

func TestTwoVotersGoOnBesideARebootedThirdWhoseLastCertificateTheyCannotFetch(t *testing.T) {
	for _, gap := range []time.Duration{42 * ms, 116 * ms, 301 * ms} {
		if _, wentOn := playStranding(t, gap, func(third *machine) { third.halt(); third.reboot() }); !wentOn {
			knownbugs.Show(t, "stopped %v apart, they save nothing", gap)
		}
	}
}
