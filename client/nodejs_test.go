package client_test

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"testing"

	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testprogram"
	"tally/ledger"
)

// The edits are those of TestNoEditedReceiptVerifies.
func TestTheNodeJSCheckerRefusesEveryEditedReceipt(t *testing.T) {
	node := exec.CommandContext(t.Context(), testprogram.Find(t, "node"), "../examples/node/testdata/mutants.mjs")
	b := startBank(t)
	found := logtest.Must(b.alice.AwaitResult(b.Context(), b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 25}, "rent")))
	genuine := logtest.Must(json.Marshal(logtest.Must(b.alice.Trust().Evidence(found.Record))))
	file, files, paths := decode(t, genuine), []json.RawMessage{genuine}, []string(nil)
	eachEdit(file, "", nil, func(path string) {
		files, paths = append(files, logtest.Must(json.Marshal(file))), append(paths, path)
	})

	var output, problems bytes.Buffer
	node.Stdin, node.Stdout, node.Stderr = bytes.NewReader(logtest.Must(json.Marshal(object{"genesis": b.Genesis, "files": files}))), &output, &problems
	if err := node.Run(); err != nil {
		t.Fatalf("%v\n%s", err, &problems)
	}
	var refusals []string
	testkit.Must(t, json.Unmarshal(output.Bytes(), &refusals))
	if len(refusals) != len(files) || refusals[0] != "" {
		t.Fatalf("of %d files, the first of them genuine, it says %q", len(files), refusals)
	}
	for i, path := range paths {
		if refusals[i+1] == "" {
			t.Errorf("it verifies with %s changed", path)
		}
	}
	t.Logf("%d edits", len(paths))
}
