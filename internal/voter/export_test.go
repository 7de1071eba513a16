package voter

import (
	"os"
	"strconv"
)

// WindowVariable shrinks the id window of the voters that a test starts, since those run this test binary.
const WindowVariable = "TALLY_TEST_WINDOW_IDS"

func init() {
	if ids, err := strconv.Atoi(os.Getenv(WindowVariable)); err == nil {
		maxIDs = ids
	}
}
