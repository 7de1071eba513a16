package deploy

import (
	"os"
	"os/exec"
	"testing"
)

func TestTheCommandCompilesForMacOSAndWindows(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the whole command twice")
	}
	for _, system := range []string{"darwin", "windows"} {
		build := exec.CommandContext(t.Context(), "go", "build", "-o", os.DevNull, "../cmd/tally")
		build.Env = append(os.Environ(), "GOOS="+system, "CGO_ENABLED=0")
		if output, err := build.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", system, err, output)
		}
	}
}
