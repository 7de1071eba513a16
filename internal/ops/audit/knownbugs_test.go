//go:build knownbugs

package audit_test

import (
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestACopyThatIsCutAtACertificateIsNotSound(t *testing.T) {
	b := sample()
	cut := b.folder(t, 0)
	b.transfers(1, 1)
	if r := logtest.Must(audit.Folder(t.Context(), cut, b.options())); r.Verdict == audit.Sound {
		knownbugs.Show(t, "a copy that lacks the last payment is called sound")
	}
}
