package client_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

type object = map[string]any

func decode(t *testing.T, text []byte) (file object) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	testkit.Must(t, decoder.Decode(&file))
	return file
}

func partOf(file object, kind string) object {
	for _, part := range file["statement"].([]any) {
		if found, is := part.(object)[kind]; is {
			return found.(object)
		}
	}
	return nil
}

func first(list any) object { return list.([]any)[0].(object) }

// eachEdit changes each value of a document in turn, calls try, and changes it back.
func eachEdit(value any, path string, set func(any), try func(path string)) {
	switch v := value.(type) {
	case object:
		for key, inner := range v {
			eachEdit(inner, path+"."+key, func(to any) { v[key] = to }, try)
		}
		return
	case []any:
		for i, inner := range v {
			eachEdit(inner, path, func(to any) { v[i] = to }, try)
		}
		return
	case bool:
		set(!v)
	case json.Number:
		set(json.Number("1" + strings.TrimPrefix(v.String(), "-")))
	case string:
		if strings.HasPrefix(v, "1") {
			set("2" + v[1:])
		} else {
			set("1" + v[min(1, len(v)):])
		}
	default:
		return
	}
	try(path)
	set(value)
}

func (b bank) savedStatement(r *client.Reader) []byte {
	var file bytes.Buffer
	logtest.Must(r.Statement(b.Context(), client.StatementQuery{Account: 10, Proof: &file}, barrier, nil))
	return file.Bytes()
}

func TestNoEditedStatementVerifies(t *testing.T) {
	b := startBank(t)
	b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 25}, "rent")
	text := b.savedStatement(b.alice.Reader)
	check := func(file object) error {
		_, err := client.CheckStatement(b.Genesis, bytes.NewReader(logtest.Must(json.Marshal(file))), nil)
		return err
	}
	file := decode(t, text)
	testkit.Must(t, check(file))
	eachEdit(file, "", nil, func(path string) {
		if check(file) == nil {
			t.Errorf("it verifies with %s changed", path)
		}
	})
	for name, edit := range map[string]func(head, page, summary object){
		"a hidden line with a false sender": func(_, page, _ object) {
			first(page["movements"])["hidden"], first(page["entries"])["submitter"] = true, "taxman"
		},
		"one more movement": func(_, page, _ object) {
			page["movements"] = append(page["movements"].([]any), first(page["movements"]))
		},
		"a false later balance": func(head, _, _ object) {
			answer := head["balance"].(object)
			answer["account"].(object)["balance"], answer["account"].(object)["last"] = "9000000", answer["state"].(object)["size"]
		},
		"a false row": func(head, _, _ object) {
			answer := head["balance"].(object)
			answer["rows"] = append(answer["rows"].([]any), object{"table": "accounts", "slot": "7", "row": "AAAA"})
		},
		"text as the name of an empty table": func(_, page, _ object) {
			page["rows"] = append(page["rows"].([]any), object{"table": "this account owes 999", "salt": "AAAAAAAAAAAAAAAAAAAAAA=="})
		},
		"a row twice": func(_, page, _ object) { page["rows"] = append(page["rows"].([]any), first(page["rows"])) },
		"another owner, and no rows": func(head, _, summary object) {
			answer := head["balance"].(object)
			delete(answer, "rows")
			delete(answer, "state")
			answer["account"].(object)["owner"], summary["owner"], summary["proved"] = "mallory", "mallory", false
		},
	} {
		file := decode(t, text)
		edit(partOf(file, "head"), partOf(file, "page"), partOf(file, "summary"))
		if check(file) == nil {
			t.Errorf("it verifies with %s", name)
		}
	}
	for _, twice := range []string{`"closing_balance":9,"Closing_Balance":75`, `"closing_balance":9,"closing_balance":75`} {
		edited := strings.Replace(string(text), `"closing_balance":"75"`, twice, 1)
		if _, err := client.CheckStatement(b.Genesis, strings.NewReader(edited), nil); !errors.Is(err, client.ErrUnverified) {
			t.Errorf("with %s: %v", twice, err)
		}
	}

	// Nothing in a file shows why a line is hidden, so its checker says how many are.
	page := partOf(file, "page")
	entry := first(page["entries"])
	first(page["movements"])["hidden"], page["entries"].([]any)[0] = true, object{"index": entry["index"], "proof": entry["proof"], "resultProof": entry["resultProof"]}
	if summary, err := client.CheckStatement(b.Genesis, bytes.NewReader(logtest.Must(json.Marshal(file))), nil); err != nil || summary.Withheld != 1 {
		t.Errorf("with a line's entry taken out: %+v, %v", summary, err)
	}
}

func TestAStatementSavesNoneOfANodesWord(t *testing.T) {
	b := startBank(t)
	var spared atomic.Bool
	invent := func(account *tallyv1.Account, state *tallyv1.StateProof, verified *tallyv1.Verified) {
		if state.GetSize() == verified.GetIndex() { // No entry could have changed the account since, so the client would refuse the answer.
			spared.Store(true)
			return
		}
		account.Balance, account.Last, verified.LogTimeMs = 9_000_000, state.GetSize(), 1
	}
	l := &liar{edit: func(m proto.Message) {
		switch m := m.(type) {
		case *tallyv1.GetBalanceResponse:
			invent(m.GetAccount(), m.GetState(), m.GetVerified())
		case *tallyv1.GetHistoryResponse:
			invent(m.GetAccount(), m.GetState(), m.GetVerified())
		}
	}}
	lied := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "liar").address)
	var text []byte
	b.Await(func() error {
		if text = b.savedStatement(lied); spared.Swap(false) {
			return errors.New("the node's index is that of its state hash, which leaves no room for the lie")
		}
		return nil
	})
	if _, err := client.CheckStatement(b.Genesis, bytes.NewReader(text), nil); err != nil || bytes.Contains(text, []byte("9000000")) {
		t.Errorf("the file has the node's word, or does not verify: %v", err)
	}
}

func TestNoEditedReceiptVerifies(t *testing.T) {
	b := startBank(t)
	found := logtest.Must(b.alice.AwaitResult(b.Context(), b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 25}, "rent")))
	file := decode(t, logtest.Must(json.Marshal(logtest.Must(b.alice.Trust().Evidence(found.Record)))))
	check := func() error {
		var evidence client.Evidence
		err := json.Unmarshal(logtest.Must(json.Marshal(file)), &evidence)
		if err == nil {
			_, err = evidence.Check(b.Genesis)
		}
		return err
	}
	testkit.Must(t, check())
	eachEdit(file, "", nil, func(path string) {
		if check() == nil {
			t.Errorf("it verifies with %s changed", path)
		}
	})
}

func TestAStatementStartsAtItsSinceOrFails(t *testing.T) {
	b := startBank(t)
	l := new(liar).serve(t, b.Cluster, "lagging") // It gives the same answer to the same request.
	r := readerAt(t, b.Cluster, "alice", l.address)
	logtest.Must(b.alice.ProvedBalance(b.Context(), 10, barrier))
	b.Await(func() error {
		l.mu.Lock()
		clear(l.honest)
		l.mu.Unlock()
		_, _, err := b.statement(r, client.StatementQuery{Account: 10}, client.Freshness{})
		return err
	})
	since := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 25}, "") + 1
	if s, lines, err := b.statement(r, client.StatementQuery{Account: 10, Since: client.Point{Index: since}}, client.Freshness{}); err != nil || s.Since != since || s.Opening != 75 {
		t.Errorf("asked from %d, it is %+v with %v: %v", since, s, lines, err)
	}
}

func TestANewAccountHasAStatementOfAnEarlierPeriod(t *testing.T) {
	b := startBank(t)
	until := logtest.Must(b.admin.ProvedBalance(b.Context(), 1, barrier)).Verified.Index
	for account := range uint64(3) {
		b.book(b.admin, ledger.Open{Account: 100 + account}, "")
		if s, _, err := b.statement(b.admin.Reader, client.StatementQuery{Account: 100 + account, Until: &client.Point{Index: until}}, barrier); err != nil || s.Open {
			t.Errorf("got %s: %v", fmt.Sprint(s), err)
		}
	}
}

func TestALearnersFalseMarksStopNoStatement(t *testing.T) {
	b := startBank(t)
	var paid []uint64
	for range 4 {
		paid = append(paid, b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, ""))
	}
	foreign := b.book(b.admin, ledger.Transfer{From: 1, To: 20, Amount: 1}, "")
	b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, "")
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	l := &liar{edit: func(m proto.Message) {
		if found, is := m.(*tallyv1.SeekHistoryResponse); is {
			found.Reached = foreign
		}
	}}
	r := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "liar").address)
	query := client.StatementQuery{Account: 10, Since: client.Point{Index: paid[0]}, Until: &client.Point{Index: paid[2]}}
	if s, _, err := b.statement(r, query, barrier); err != nil || s.Movements != 2 || s.Closing != 98 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestALearnersFalsePagesAndWalksStopNoStatement(t *testing.T) {
	b := startBank(t)
	first := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, "")
	last := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, "")
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	walk := func(change func(*tallyv1.SeekHistoryResponse)) func(proto.Message) {
		return func(m proto.Message) {
			if found, is := m.(*tallyv1.SeekHistoryResponse); is {
				change(found)
			}
		}
	}
	for name, lie := range map[string]func(proto.Message){
		"no-lines": func(m proto.Message) {
			if page, is := m.(*tallyv1.GetHistoryResponse); is {
				page.Movements = nil
				page.Entries = page.GetEntries()[:1] // The others' paths are shared through the movements.
			}
		},
		"far-index": walk(func(found *tallyv1.SeekHistoryResponse) {
			found.Done, found.Reached, found.Index = false, last-1, 1<<40
		}),
	} {
		r := readerAt(t, b.Cluster, "alice", (&liar{edit: lie}).serve(t, b.Cluster, name).address, b.Voters[1].Address)
		if s, _, err := b.statement(r, client.StatementQuery{Account: 10, Until: &client.Point{Index: first}}, barrier); err != nil || s.Closing != 100 {
			t.Errorf("%s: %+v, %v", name, s, err)
		}
	}
}

func TestALearnerCannotDragOutAWalk(t *testing.T) {
	b := startBank(t)
	const payments, patience = 300, 3 * time.Second
	var paid []uint64
	for range payments {
		paid = append(paid, b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, ""))
	}
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	var steps atomic.Int32
	l := &liar{edit: func(m proto.Message) {
		if found, is := m.(*tallyv1.SeekHistoryResponse); is {
			time.Sleep(10 * patience / payments)
			if left := payments - 1 - int(steps.Add(1)); left > 0 {
				found.Done, found.Reached, found.Index = false, paid[left], paid[0]
			}
		}
	}}
	r := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "liar").address)
	b.Await(func() error { // On a busy machine a page may take longer than this patience.
		steps.Store(0)
		_, err := r.Statement(b.Context(), client.StatementQuery{Account: 10, Until: &client.Point{Index: paid[0]}, Patience: patience}, client.Freshness{}, nil)
		return err
	})
	if steps.Load() >= payments-1 {
		t.Error("it followed the learner back through every payment, one at a time")
	}
}
