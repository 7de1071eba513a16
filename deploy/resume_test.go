package deploy

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestTheResumeTimerActsOnlyOnceEnoughLearnersAgree(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	line := regexp.MustCompile(`(?m)^ExecStart=\S+ (.*)`).FindStringSubmatch(read(t, "systemd/tally-resume.service"))[1]
	tick := strings.Fields(strings.NewReplacer("${WITNESSES}", "2", "/var/lib/tally-resume", c.UserDir("admin")).Replace(line))
	if out := c.MustRun(tick...); !strings.Contains(out, "nothing to resume") {
		t.Errorf("on a working cluster it says %q", out)
	}
	for _, n := range c.Voters {
		n.Kill()
		marks, err := filepath.Glob(filepath.Join(n.MarkDir, "*"))
		testkit.Must(t, err)
		for _, mark := range marks {
			testkit.Must(t, os.Truncate(mark, 0)) // as void as after a reboot
		}
	}
	c.Learners[1].Stop()
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitAlarm("", "resume_needed")
	c.MustFail(4, append(tick, "--timeout", "5s"), "of 2 learners", "2 must")
	c.Learners[1].Start()
	c.MustRun(tick...)
	c.MustRun("submit", "after")
}

func TestSystemdAcceptsTheResumeTimer(t *testing.T) {
	self, err := os.Executable()
	testkit.Must(t, err)
	dir := t.TempDir()
	for _, name := range []string{"tally-resume.service", "tally-resume.timer"} {
		testkit.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(read(t, "systemd/"+name), "/usr/local/bin/tally", self)), 0o644))
	}
	if output := run(t, nil, "systemd-analyze", "verify", filepath.Join(dir, "tally-resume.timer"), filepath.Join(dir, "tally-resume.service")); strings.Contains(string(output), "tally-resume") {
		t.Errorf("%s", output)
	}
}
