package doctest

import (
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// inFirstTerminal keeps tally dev running beside the later commands, on an address of its own, and presses Ctrl-C
// at the end.
const inFirstTerminal = `./tally dev --listen 127.0.0.1:7400 >dev.log &
dev=$!
disown
trap 'kill -INT $dev; while kill -0 $dev 2>/dev/null; do sleep 0.05; done; cat dev.log' EXIT
until grep -q 'Ctrl-C stops it' dev.log; do kill -0 $dev; sleep 0.05; done`

// A test machine's disk may well be filling or slow. Any other alarm must clear.
const awaitStatus = `until ./tally status >status.txt || { grep -q '^ALARM' status.txt && ! grep -P '^ALARM (?!disk_filling|voter_slow_disk)' status.txt; }; do sleep 0.2; done
cat status.txt
`

func TestTheReadmesCommandsWork(t *testing.T) {
	t.Parallel()
	testprogram.Find(t, "curl")
	script := ""
	for _, b := range blocksOf(t, "README.md") {
		script += b.text
	}
	const first = "go build ./cmd/tally && ./tally dev"
	if !strings.HasPrefix(script, first+"\n") {
		t.Fatalf("the README's first command is no longer %q", first)
	}
	script = strings.NewReplacer(first, inFirstTerminal, "./tally status\n", awaitStatus).Replace(script)
	script = strings.NewReplacer("127.0.0.1", testcluster.Loopback(), "./tally ", "./tally --timeout 2m ").Replace(script + "wait\n")

	output := runScript(t, newUser(t), script)
	for _, want := range []string{`memo "groceries". Account 3 now holds 290`, `"balance":"315"`, "learner-2"} {
		if !strings.Contains(strings.ReplaceAll(output, `": "`, `":"`), want) {
			t.Errorf("the output lacks %s:\n%s", want, output)
		}
	}
}
