package doctest

import (
	"cmp"
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tally/internal/base/child"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

const repository = "../../../.."

var program = flag.String("program", "", "the absolute path of a released tally, with which to follow the docs")

type block struct{ section, text string }

var (
	headingOrBlock = regexp.MustCompile("(?ms)^## ([^\n]*)$|^```sh\n(.*?)^```$")
	notWord        = regexp.MustCompile(`\W+`)
)

// blocksOf returns a page's commands, each with its section's heading as a shell name.
func blocksOf(t *testing.T, page string) (blocks []block) {
	text, err := os.ReadFile(filepath.Join(repository, page))
	testkit.Must(t, err)
	section := ""
	for _, match := range headingOrBlock.FindAllStringSubmatch(string(text), -1) {
		if match[1] != "" {
			section = notWord.ReplaceAllString(strings.ToLower(match[1]), "_")
		} else {
			blocks = append(blocks, block{section, match[2]})
		}
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no commands", page)
	}
	return blocks
}

// newUser returns a folder like an unpacked release. Unless -program names one, its tally is this test binary; see package testcluster.
func newUser(t *testing.T) string {
	dir := t.TempDir()
	self, err := os.Executable()
	testkit.Must(t, err)
	testkit.Must(t, os.Symlink(cmp.Or(*program, self), filepath.Join(dir, "tally")))
	testkit.Must(t, os.CopyFS(filepath.Join(dir, "deploy"), os.DirFS(filepath.Join(repository, "deploy"))))
	return dir
}

// runScript runs Bash in dir until the first command that fails, and returns all that it printed.
func runScript(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*testcluster.Patience)
	defer cancel()
	log, err := os.Create(filepath.Join(dir, "transcript"))
	testkit.Must(t, err)
	defer log.Close()
	shell := exec.CommandContext(ctx, testprogram.Find(t, "bash"), "-euo", "pipefail", "-c", `trap 'echo "FAILED: $BASH_COMMAND"' ERR; set -E`+"\n"+script)
	shell.Dir, shell.Stdout, shell.Stderr = dir, log, log
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TALLY_CONNECTION=") })
	shell.Env = append(inherited, append(env, "PATH="+dir+":"+os.Getenv("PATH"), "XDG_CONFIG_HOME="+filepath.Join(dir, "config"))...)
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM} // so that a killed test leaves no nodes
	shell.Cancel, shell.WaitDelay = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) }, time.Minute
	if err := shell.Run(); err != nil {
		t.Errorf("%v; the output ends:\n%s", err, child.LogTail(log.Name(), 50))
	}
	output, err := os.ReadFile(log.Name())
	testkit.Must(t, err)
	return string(output)
}
