package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"tally/internal/testing/kit"
)

func TestEveryUnitWaitsForItsVolume(t *testing.T) {
	for _, unit := range []string{"systemd/tally-voter.service", "systemd/tally-learner.service", "podman/tally.container"} {
		for _, want := range []string{"\nRequiresMountsFor=/var/lib/tally", "\nWantedBy=multi-user.target"} {
			if !strings.Contains(read(t, unit), want) {
				t.Errorf("%s lacks %q", unit, want)
			}
		}
		if regexp.MustCompile(`(?m)^Requires.*archive`).MatchString(read(t, unit)) {
			t.Errorf("%s does not start without the archive", unit)
		}
	}
}

func TestABootMakesTheMarksFolderForTheContainersUser(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("only root can make a folder for another user")
	}
	root := t.TempDir()
	run(t, strings.NewReader(read(t, "podman/tally.conf")), "systemd-tmpfiles", "--create", "--boot", "--root", root, "-")
	info, err := os.Stat(filepath.Join(root, "dev/shm/tally"))
	testkit.Must(t, err)
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != 7400 || !strings.Contains(read(t, "Containerfile"), "\nUSER 7400:7400\n") {
		t.Errorf("the folder belongs to %d, and the image's user must be the same", owner)
	}
	check := regexp.MustCompile(`HEALTHCHECK CMD (.*)`).FindStringSubmatch(read(t, "Containerfile"))[1]
	if !strings.Contains(read(t, "podman/tally.container"), "HealthCmd="+check) {
		t.Errorf("the unit's health check is not %s", check)
	}
}
