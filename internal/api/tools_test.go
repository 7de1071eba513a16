package api_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// tool calls a method with JSON through an outside program, and returns all that it prints.
type tool func(node *testcluster.Node, method, request string) string

func program(t *testing.T, c *testcluster.Cluster, name string, args func(address, method string) []string) tool {
	t.Helper()
	testprogram.Find(t, name)
	return func(node *testcluster.Node, method, request string) string {
		command := exec.CommandContext(c.Context(), name, args(node.Address, "tally.v1."+method)...)
		command.Dir, command.Stdin = c.UserDir("admin"), strings.NewReader(request)
		out, _ := command.CombinedOutput() // a refusal is an answer too
		return string(out)
	}
}

func curl(t *testing.T, c *testcluster.Cluster) tool {
	t.Helper()
	return program(t, c, "curl", func(address, method string) []string {
		return []string{
			"--silent", "--show-error", "--noproxy", "*", "--cacert", "ca.pem", "--cert", "credential.pem",
			"--header", "Content-Type: application/json", "--data-binary", "@-", "https://" + address + "/" + method,
		}
	})
}

func grpcurl(t *testing.T, c *testcluster.Cluster) tool {
	t.Helper()
	return program(t, c, "grpcurl", func(address, method string) []string {
		return []string{"-cacert", "ca.pem", "-cert", "credential.pem", "-key", "credential.pem", "-d", "@", address, method}
	})
}

type answer struct {
	Code     string
	Verified struct{ Index json.Number }
	Entry    struct {
		Index      json.Number
		ID         string
		Attachment []byte
	}
	Account struct{ Balance json.Number }
	Entries []struct{ ID string }
}

func (call tool) must(t *testing.T, node *testcluster.Node, method, request string, args ...any) (a answer) {
	t.Helper()
	out := call(node, method, fmt.Sprintf(request, args...))
	if err := json.Unmarshal([]byte(out), &a); err != nil || a.Code != "" && a.Code != "ok" {
		t.Fatalf("%s: %s", method, out)
	}
	return a
}

func TestCurlAndGrpcurlSubmitAndRead(t *testing.T) {
	t.Parallel()
	for name, find := range map[string]func(*testing.T, *testcluster.Cluster) tool{"curl": curl, "grpcurl": grpcurl} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Learners: 1})
			call, voter, learner := find(t, c), c.Voters[0], c.Learners[0]
			call.must(t, voter, "LedgerService/Open", `{"id": "%v", "account": 1, "issuing": true}`, client.NewID())
			call.must(t, voter, "LedgerService/Open", `{"id": "%v", "account": 2}`, client.NewID())
			id := client.NewID().String()
			const transfer = `{"id": %q, "from": 1, "to": 2, "amount": 250, "memo": "invoice 17"}`
			paid := call.must(t, voter, "LedgerService/Transfer", transfer, id)
			if again := call.must(t, c.Voters[1], "LedgerService/Transfer", transfer, id); again.Entry.Index != paid.Entry.Index {
				t.Errorf("a resend is at index %s, and the first at %s", again.Entry.Index, paid.Entry.Index)
			}

			if got := call.must(t, learner, "LedgerService/GetBalance", `{"account": 2, "freshness": {"barrier": true}}`); got.Account.Balance != "250" || got.Verified.Index == "" {
				t.Errorf("the balance: %+v", got)
			}
			if got := call.must(t, learner, "LogService/GetEntry", `{"index": %s, "attachment": true}`, paid.Entry.Index); string(got.Entry.Attachment) != "invoice 17" {
				t.Errorf("the entry: %+v", got)
			}
			if got := call.must(t, learner, "LogService/Lookup", `{"id": %q}`, id); got.Entry.Index != paid.Entry.Index {
				t.Errorf("the look-up: %+v", got)
			}
			if got := call.must(t, learner, "LedgerService/GetHistory", `{"account": 2}`); len(got.Entries) != 2 || got.Entries[0].ID != id {
				t.Errorf("the history: %+v", got)
			}
		})
	}
}

func TestGrpcurlStreams(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	call, id := grpcurl(t, c), client.NewID()
	out := call(c.Voters[0], "LogService/SubmitStream", fmt.Sprintf(`{"commands": [{"id": "bad"}, {"id": "%v", "data": "aGk=", "opaque": true}]}`, id))
	if strings.Count(out, "REFUSAL_INVALID") != 1 || strings.Count(out, `"sequence": "1"`) != 1 || !strings.Contains(out, `"certificate"`) {
		t.Fatalf("a stream of a bad command and a good one: %s", out)
	}
	end := call.must(t, c.Voters[0], "LogService/GetCertificate", `{}`).Verified.Index
	if out := call(c.Voters[0], "LogService/Tail", fmt.Sprintf(`{"until": %s}`, end)); !strings.Contains(out, id.String()) {
		t.Errorf("the tail: %s", out)
	}
}

func TestBadRequestsGetClearErrors(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	call, voter, id := curl(t, c), c.Voters[0], client.NewID()
	command := func(id any, data string) string {
		return fmt.Sprintf(`{"command": {"id": "%v", "data": %q}}`, id, data)
	}
	call.must(t, voter, "LogService/Submit", "%s", command(id, "aGk="))
	future := id
	future[0] = 0x7f
	for _, test := range []struct {
		node                        *testcluster.Node
		method, request, code, want string
	}{
		{voter, "LogService/Submit", `{}`, "invalid_argument", "UUID of version 7"},
		{voter, "LogService/Submit", command("7d444840-9dc0-41d1-b245-5ffdce74fad2", ""), "invalid_argument", "UUID of version 7"},
		{voter, "LogService/Submit", command(id, "aG8="), "already_exists", "other bytes"},
		{voter, "LogService/Submit", command(future, ""), "out_of_range", "look"},
		{voter, "LogService/Submit", command(client.NewID(), base64.StdEncoding.EncodeToString(make([]byte, 1<<20+1))), "invalid_argument", "over the limit"},
		{voter, "LogService/Submit", command(client.NewID(), strings.Repeat("A", 5<<20)), "resource_exhausted", "larger"},
		{voter, "LogService/Submit", `{"command":`, "invalid_argument", ""},
		{voter, "LedgerService/Transfer", `{"amonut": 5}`, "invalid_argument", "amonut"},
		{voter, "LogService/Query", `{"query": "AAAA"}`, "invalid_argument", "query"},
		{c.Learners[0], "LogService/Submit", command(client.NewID(), ""), "unavailable", "submit to a voter"},
	} {
		if out := call(test.node, test.method, test.request); !strings.Contains(out, `"`+test.code+`"`) || !strings.Contains(out, test.want) {
			t.Errorf("%s of %.80s gives %.300s, want %s and %q", test.method, test.request, out, test.code, test.want)
		}
	}
}
