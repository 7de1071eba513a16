package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/ops/bulk"
)

func TestAFileWhoseNewIDsHaveExpiredFailsAndNamesTheClock(t *testing.T) {
	err := bulkExit(bulk.Summary{}, fmt.Errorf("%w; %w", client.ErrNotFound, client.ErrExpired), nil)
	if exit, coded := errors.AsType[exitError](clientExit(err)); coded || !strings.Contains(fmt.Sprint(err), "clock") {
		t.Errorf("exit code %d: %v", exit.code, err)
	}
}
