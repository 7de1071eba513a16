package doctest

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/child"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

var exampleHost = regexp.MustCompile(`[a-z0-9-]+\.example`)

func TestTheRunbooksWorkInOrder(t *testing.T) {
	t.Parallel()
	followRunbooks(t, blocksOf(t, "docs/runbooks.md"), "")
}

// After a plain power cut that section finds nothing to resume, so here two notaries lose their data as well.
func TestTheRunbooksResumeAfterAPowerCutThatCostsData(t *testing.T) {
	t.Parallel()
	const cutPower = `rm loading && wait $load
for name in a b c; do ssh "${host[$name]}" "systemctl stop && truncate -s 0 $MARKS/${host[$name]}/*"; done
for name in a b; do ssh "${host[$name-notary]}" "systemctl stop && rm -r /var/lib/tally/data && tally notary reset --config /var/lib/tally && systemctl start"; done
for name in a b c; do ssh "${host[$name]}" systemctl start; done
until { tally status || true; } | grep resume_needed; do sleep 0.1; done
at_the_end() { for receipt in receipt-*.json; do tally verify "$receipt"; done; }
`
	var blocks []block
	for _, b := range blocksOf(t, "docs/runbooks.md") {
		switch b.section {
		case "three_hosts_from_nothing", "add_a_learner":
			blocks = append(blocks, b)
		case "resume_after_a_power_cut":
			blocks = append(blocks, block{b.section, cutPower + b.text})
		}
	}
	if len(blocks) == 0 || !strings.HasPrefix(blocks[len(blocks)-1].text, cutPower) {
		t.Fatal("the runbooks have no such section")
	}
	followRunbooks(t, blocks, "")
}

// firstVoter matches where the runbooks name one of the first three voters, and not its seat or its notary.
var firstVoter = regexp.MustCompile(`(host\[|revoke |tally release |found bank )([abc])([^-\w])`)

// The first section's voters run on other hosts, prune, and give way to a1, b1 and c1 on the hosts that the later sections name.
func TestTheRunbooksWorkOnAnOldCluster(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	ageing, err := os.ReadFile("testdata/age.sh")
	testkit.Must(t, err)
	blocks := blocksOf(t, "docs/runbooks.md")
	later := slices.IndexFunc(blocks, func(b block) bool { return b.section != blocks[0].section })
	for i, b := range blocks {
		if i < later {
			blocks[i].text = exampleHost.ReplaceAllString(b.text, "first-$0")
		} else {
			blocks[i].text = firstVoter.ReplaceAllString(b.text, "${1}${2}1${3}")
		}
	}
	followRunbooks(t, slices.Insert(blocks, later, block{"ageing", string(ageing)}), "1")
}

func followRunbooks(t *testing.T, blocks []block, suffix string) {
	standIns, err := os.ReadFile("testdata/hosts.sh")
	testkit.Must(t, err)
	script := string(standIns)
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
	transcript := runScript(t, newUser(t), script, "HOSTS="+hosts, "SUFFIX="+suffix, "MARKS="+testcluster.MemoryDir(t))
	if testing.Verbose() {
		t.Log(transcript)
	}
	if t.Failed() {
		for host, address := range addresses {
			t.Logf("the log of %s (%s) ends:\n%s", host, address, child.LogTail(filepath.Join(hosts, address, "log"), 12))
		}
	}
}
