package cli_test

import (
	"testing"
	"time"

	"tally/internal/testing/kit/testcluster"
)

func TestAReferenceThatNeedsADateBeforeTheSwitchIsToldSo(t *testing.T) {
	s := startSession(t, testcluster.Options{ThirdRules: true})
	s.MustRun("open", "2")
	hold := []string{"hold", "1", "2", "5", "--for", "3d", "--reference", "ORDER-9"}
	s.want(4, "--date", hold...)
	s.MustRun(append(hold, "--date", time.Now().UTC().Format(time.DateOnly))...)
}
