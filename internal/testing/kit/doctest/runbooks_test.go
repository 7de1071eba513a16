package doctest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tally/internal/base/child"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

var exampleHost = regexp.MustCompile(`[a-z0-9-]+\.example`)

func TestTheRunbooksWorkInOrder(t *testing.T) {
	t.Parallel()
	standIns, err := os.ReadFile("testdata/hosts.sh")
	testkit.Must(t, err)
	script, blocks := string(standIns), blocksOf(t, "docs/runbooks.md")
	for i, b := range blocks {
		if hook := "before_" + b.section; (i == 0 || blocks[i-1].section != b.section) && strings.Contains(string(standIns), hook+"()") {
			script += hook + "\n"
		}
		script += b.text
		if i == len(blocks)-1 || blocks[i+1].section != b.section {
			script += fmt.Sprintf("after_each %s\n", b.section)
		}
	}
	addresses := map[string]string{}
	script = exampleHost.ReplaceAllStringFunc(script+"at_the_end\n", func(host string) string {
		if addresses[host] == "" {
			addresses[host] = testcluster.Loopback()
		}
		return addresses[host]
	})

	hosts := t.TempDir()
	runScript(t, newUser(t), script, "HOSTS="+hosts, "MARKS="+testcluster.MemoryDir(t))
	if t.Failed() {
		for host, address := range addresses {
			t.Logf("the log of %s (%s) ends:\n%s", host, address, child.LogTail(filepath.Join(hosts, address, "log"), 12))
		}
	}
}
