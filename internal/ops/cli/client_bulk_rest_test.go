package cli_test

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/widejson"
	"tally/internal/ops/bulk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// byIDs is a file that pays account 2 the amounts from first on, and a progress file with ids for the first four of its six lines.
type byIDs struct {
	path, text string
	lines      []string
	commands   []client.Command
	claim      uint64
}

func digestOf(commands []client.Command) verify.Hash {
	sum := sha256.New()
	for _, c := range commands {
		sum.Write(client.Command{Data: c.Data, Opaque: c.Opaque}.Entry("").Append(nil))
	}
	return verify.Hash(sum.Sum(nil))
}

func (s session) recordIDs(name string, first int) (f byIDs) {
	var ids []verify.ID
	for amount := first; amount < first+6; amount++ {
		c := client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: int64(amount)}, "")
		f.lines, f.commands, ids = append(f.lines, transferLine(1, 2, amount)), append(f.commands, c), append(ids, c.ID)
	}
	all := digestOf(f.commands)
	claim := sha256.Sum256(slices.Concat([]byte("tally bulk\n"), all[:], []byte("admin")))
	f.claim, f.text = binary.BigEndian.Uint64(claim[:])|1<<63, strings.Join(f.lines, "")
	f.path = s.write(name, f.text)
	var progress []byte
	for _, line := range []map[string]any{
		{"version": 1, "cluster": s.Client("admin").Trust().History().Cluster(), "submitter": "admin"},
		{"token": "T"},
		{"chunk": 0, "count": 4, "digest": digestOf(f.commands[:4]), "ids": ids[:4]},
	} {
		progress = append(append(progress, logtest.Must(json.Marshal(line))...), '\n')
	}
	s.write(filepath.Base(f.path)+".progress", string(progress))
	return f
}

// interruptedByIDs is such a file whose first and third lines are saved, and which the run with that token has claimed.
func (s session) interruptedByIDs(name string, first int, token string) byIDs {
	f, admin := s.recordIDs(name, first), s.Client("admin")
	logtest.Must(admin.Book(s.Context(), ledger.Open{Account: f.claim}, "tally bulk run "+token))
	logtest.Must(admin.Submit(s.Context(), f.commands[0]))
	logtest.Must(admin.Submit(s.Context(), f.commands[2]))
	return f
}

func TestAFileThatWasInterruptedBeforeTheSwitchIsFinishedUnderTheLedgersCount(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2")
	a, b, again := s.interruptedByIDs("a", 1, "T"), s.interruptedByIDs("b", 101, "T"), s.interruptedByIDs("again", 1001, "an earlier run")
	s.MustRun("upgrade", "finish")

	s.want(0, "1 booked", "bulk", s.write("of a", a.lines[1]), "--new")
	s.MustFail(4, []string{"bulk", a.path}, "transfer 2 from 1 to 2", "the lines that are left (2, 4 to 6)")
	s.wantBalance(2, 1+2+3+101+103+1001+1003)

	s.want(0, "6 of 6 commands are done, 2 of them by an earlier run: 6 booked, 0 booked before", "bulk", b.path, "--new")
	s.want(4, "6 of them by an earlier run: 6 booked", "bulk", b.path)
	s.want(4, "overlaps", "bulk", s.write("of b", b.lines[1]), "--new")
	s.want(4, "overlaps", "bulk", s.write("of b", b.lines[5]), "--new")
	s.want(1, "has changed", "bulk", s.write("b", b.text+transferLine(1, 2, 9)))
	if _, err := s.Client("admin").Submit(s.Context(), b.commands[1]); err == nil {
		t.Error("a line that was still on its way is saved too")
	}

	s.want(1, "first run this again without them", "bulk", again.path)
	s.want(0, "6 booked", "bulk", again.path, "--again")
	s.want(4, "was submitted before", "bulk", again.path, "--again")
	s.wantBalance(2, 6+621+6021)
}

func TestTheRestOfAFileIsNotPaidUnaskedOnceLinesAreForgotten(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	s.MustRun("open", "2")
	f := s.interruptedByIDs("pay", 1, "T")
	s.MustRun("upgrade", "finish")
	s.MustRun("bounds", "references=64")
	s.want(0, "1 booked", "bulk", s.write("part", f.lines[1]), "--new")
	s.forgetLines(1)
	for _, flag := range []string{"--json", "--new"} { // which is left over from the first run
		s.MustFail(4, []string{"bulk", f.path, flag}, "could overlap", "add --again", "the lines that are left (2, 4 to 6)")
	}
	s.wantBalance(2, 1+2+3)
}

func TestNoRetryIsAdvisedOrMadeThatLeavesOutRefusalsFromBeforeTheSwitch(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	f := s.interruptedByIDs("pay", 1, "T") // Account 2 is not open, so every line is refused.
	s.MustRun("upgrade", "finish")
	s.want(4, "6 refused", "bulk", f.path, "--new")
	s.MustRun("open", "2")
	s.want(4, "put them in a new file", "bulk", f.path, "--new")
	s.want(4, "put them in a new file", "bulk", f.path, "--new", "--skip-paid")
	s.wantBalance(2, 0)
	s.want(0, "6 booked", "bulk", s.write("refused", strings.Join(f.lines[1:], "")+f.lines[0]), "--new")
	s.wantBalance(2, 21)
}

func TestARunByIDsNoticesTheSwitch(t *testing.T) {
	s := startUnswitched(t)
	s.MustRun("open", "1", "--issuing")
	path, last := s.write("pay", payments(50)+transferLine(1, 2, 1000)), transferLine(1, 2, 1000)
	switching := true
	job := bulk.Job{
		Client: s.Client("admin"), File: logtest.Must(bulk.Load(path, true, bulk.CSVFormat{})), Progress: path + ".progress", New: true, Patience: time.Minute,
		Report: func(int, int) {
			if switching {
				switching = false
				s.MustRun("upgrade", "finish")
			}
		},
	}
	if got, err := job.Run(s.Context()); err != nil || got.Booked != 103 || got.Done != 103 || got.Earlier != 0 {
		t.Fatalf("%+v, %v", got, err)
	}
	s.want(4, "overlaps", "bulk", s.write("last", last), "--new")
	s.want(4, "103 of them by an earlier run", "bulk", path, "--new")
	s.wantBalance(2, 1050)
}

func TestLinesThatWereSavedUnderIDsNowExpiredAreNotSentAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
	s.MustRun("open", "2")
	f := s.interruptedByIDs("pay", 1, "T")
	s.awaitIDsForgotten()
	s.want(0, "2 of them by an earlier run: 6 booked", "bulk", f.path, "--new")
	s.want(4, "6 of them by an earlier run", "bulk", f.path)
	s.want(4, "overlaps", "bulk", s.write("part", f.lines[1]), "--new")
	s.wantBalance(2, 21)
}

// handedOver is a file that a run has finished under the ledger's count, after its ids had expired. The voters have pruned since.
func handedOver(t *testing.T) (session, byIDs) {
	s := startPruning(t)
	f := s.interruptedByIDs("pay", 1, "T")
	s.awaitIDsForgotten()
	s.want(0, "6 booked", "bulk", f.path, "--new")
	s.pruneAll()
	return s, f
}

func startPruning(t *testing.T) session {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second, Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	s.MustRun("open", "2")
	return s
}

func (s session) pruneAll() { s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...) }

func TestLinesThatTheLedgerCountsAreNeverCalledUnsaved(t *testing.T) {
	s, f := handedOver(t)
	s.want(4, "6 of them by an earlier run: 6 booked", "bulk", f.path, "--new")

	lines := slices.Collect(strings.Lines(s.read(f.path + ".progress")))
	s.write("pay.progress", strings.Join(slices.DeleteFunc(lines, func(l string) bool { return strings.Contains(l, "withdrawn") }), ""))
	if out := s.Run("bulk", f.path, "--new"); out.Code != 5 || !strings.Contains(out.Stderr, "again: 2, 4 to 6.") || strings.Contains(out.Stderr, "new file") {
		t.Errorf("with no record of its withdrawals: %+v", out)
	}
	s.wantBalance(2, 21)
}

func TestLinesOfALaterChunkThatHasIDsAreNotCalledUnsaved(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	admin := s.Client("admin")
	taken, first, second := client.NewID(), client.Command{Data: []byte("first"), Opaque: true}, client.Command{ID: client.NewID(), Data: []byte("second"), Opaque: true}
	logtest.Must(admin.Submit(s.Context(), client.Command{ID: taken, Data: []byte("another"), Opaque: true}))
	logtest.Must(admin.Submit(s.Context(), second))
	var progress []byte
	for _, line := range []map[string]any{ // as a successor reads it, if it cannot tell which chunks it has inherited
		{"version": 1, "cluster": admin.Trust().History().Cluster(), "submitter": "admin"},
		{"chunk": 0, "count": 1, "digest": digestOf([]client.Command{first}), "ids": []verify.ID{taken}},
		{"chunk": 1, "count": 1, "digest": digestOf([]client.Command{second}), "ids": []verify.ID{second.ID}},
	} {
		progress = append(append(progress, logtest.Must(json.Marshal(line))...), '\n')
	}
	s.write("day.progress", string(progress))
	path := s.write("day", `{"opaque": "first"}`+"\n"+`{"opaque": "second"}`+"\n")
	s.MustFail(5, []string{"bulk", path, "--new"}, "with the ids that they have: 1.", "again: 2.")
}

func TestLinesOfALaterChunkWithIDsOfTheirOwnAreNotCalledUnsaved(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	admin := s.Client("admin")
	progress := logtest.Must(json.Marshal(map[string]any{"version": 1, "cluster": admin.Trust().History().Cluster(), "submitter": "admin"}))
	var text string
	for chunk, saved := range []string{"another", "note"} {
		c := client.Command{ID: client.NewID(), Data: []byte("note"), Opaque: true}
		logtest.Must(admin.Submit(s.Context(), client.Command{ID: c.ID, Data: []byte(saved), Opaque: true}))
		record := map[string]any{"chunk": chunk, "count": 1, "digest": digestWithIDs([]client.Command{c}), "ids": []verify.ID{c.ID}}
		progress, text = fmt.Appendf(progress, "\n%s", logtest.Must(json.Marshal(record))), text+withID(c.ID, `{"opaque": "note"}`+"\n")
	}
	s.write("day.progress", string(progress)+"\n")
	s.MustFail(5, []string{"bulk", s.write("day", text)}, "with the ids that they have: 1.", "again: 2.")
}

// A successor that has inherited nothing of a run is in this state.
func TestAProgressFileWhoseClaimIsLostDoesNotRepeatACopy(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	text := strings.Join(s.recordIDs("pay", 1).lines[:4], "")
	s.want(0, "4 booked", "bulk", s.write("copy", text))
	s.want(4, "by a run that had no progress file", "bulk", s.write("pay", text))
	s.want(4, "by a run that had no progress file", "bulk", s.write("pay", text), "--again")
	s.wantBalance(2, 10)
}

func TestARetrySendsALineWhoseEqualsCannotBeItsPayment(t *testing.T) {
	bothVersions(t, func(s session) {
		s.MustRun("open", "2", "--amount", "150", "--from", "1")
		s.MustRun("open", "3")
		rent := transferLine(2, 3, 100)
		january := s.write("january", rent+rent+transferLine(2, 3, 70))
		s.want(4, "1 booked, 0 booked before, 2 refused", "bulk", january)
		s.MustRun("transfer", "1", "2", "120")
		s.want(0, "3 booked", "bulk", january, "--skip-paid")

		february, march := s.write("february", rent+transferLine(1, 3, 1)), s.write("march", rent+transferLine(1, 3, 2))
		s.want(4, "1 refused", "bulk", february, "--again")
		s.want(4, "1 refused", "bulk", march, "--again")
		s.MustRun("transfer", "1", "2", "1000")
		s.want(0, "2 booked", "bulk", february, "--skip-paid")
		s.want(0, "1 booked", "bulk", s.write("mended march", rent), "--again")
		s.want(4, "overlaps", "bulk", march, "--skip-paid")
		s.wantBalance(3, 473)
	})
}

func TestAPayrollWithIDsTravelsTogetherAndIsRefusedInOrder(t *testing.T) {
	const lines, covered = 3000, 2000
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", fmt.Sprint(covered), "--from", "1")
	s.MustRun("open", "3")
	var text strings.Builder
	for range lines {
		text.WriteString(withID(client.NewID(), transferLine(2, 3, 1)))
	}
	path := s.write("payroll", text.String())
	s.want(4, "2000 booked, 0 booked before, 1000 refused", "bulk", path)
	if !strings.Contains(s.wantChunks(path, 2), fmt.Sprintf(`"refused":[{"line":%d,`, covered+1)) {
		t.Error("a line that the funds cover was refused")
	}
}

// wantChunks holds a file's progress against a run that cuts it into small parts. The package bulk counts the waves in each.
func (s session) wantChunks(path string, most int) (progress string) {
	progress = s.read(path + ".progress")
	if chunks := strings.Count(progress, `"done"`); chunks > most {
		s.t.Errorf("it took %d chunks", chunks)
	}
	return progress
}

func TestDebitsUnderAMandateTravelTogetherAndAreRefusedInOrder(t *testing.T) {
	const lines, covered = 3000, 2000
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "9")
	for account, limits := range map[uint64][2]int{2: {covered, lines}, 3: {lines, covered}} {
		s.MustRun("open", fmt.Sprint(account), "--amount", fmt.Sprint(limits[0]), "--from", "1")
		s.MustRun("mandate", fmt.Sprint(account), "house", fmt.Sprint(limits[1]))
		var text strings.Builder
		for range lines {
			text.WriteString(withID(client.NewID(), transferLine(account, 9, 1)))
		}
		path := s.write(fmt.Sprint(account), text.String())
		s.want(4, "2000 booked, 0 booked before, 1000 refused", "bulk", path, "--connection", s.UserDir("house"))
		if !strings.Contains(s.wantChunks(path, 2), fmt.Sprintf(`"refused":[{"line":%d,`, covered+1)) {
			t.Error("a line that the funds and the mandate cover was refused")
		}
	}
}

func TestAPayrollWithIDsTravelsTogetherThoughItHasLegs(t *testing.T) {
	const lines = 3000
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--amount", fmt.Sprint(lines), "--from", "1")
	s.MustRun("open", "3")
	var text strings.Builder
	for i := range lines {
		line := transferLine(2, 3, 1)
		if i%100 == 0 {
			line = `{"legs": {"transfers": [{"from": 2, "to": 3, "amount": 1}]}}` + "\n"
		}
		text.WriteString(withID(client.NewID(), line))
	}
	path := s.write("payroll", text.String())
	s.want(0, "3000 booked", "bulk", path)
	s.wantChunks(path, 2)
}

func TestDebitsUnderAMandateTravelTogetherThoughHoldsTakeMore(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2", "--amount", "1000000", "--from", "1")
	s.MustRun("open", "3")
	s.MustRun("mandate", "2", "house", "1000000")
	var text strings.Builder
	for i := range 1000 {
		line := transferLine(2, 3, 1)
		if i%100 == 0 {
			line = `{"hold": {"from": 2, "to": 3, "amount": 5000, "timeout": "1h"}}` + "\n"
		}
		text.WriteString(withID(client.NewID(), line))
	}
	path := s.write("payroll", text.String())
	s.want(0, "1000 booked", "bulk", path, "--connection", s.UserDir("house"))
	s.wantChunks(path, 2)
}

func TestDebitsTravelTogetherFromAccountsThatTheFileFunds(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2", "--count", "6")
	var text strings.Builder
	for account := uint64(3); account < 13; account++ {
		funding := transferLine(1, account, 99)
		if account > 7 {
			funding = fmt.Sprintf(`{"open": {"account": %d, "amount": 99, "from": 1}}`+"\n", account)
		}
		text.WriteString(withID(client.NewID(), funding))
		for range 99 {
			text.WriteString(withID(client.NewID(), transferLine(account, 2, 1)))
		}
	}
	path := s.write("payroll", text.String())
	s.want(0, "1000 booked", "bulk", path)
	s.wantChunks(path, 1)
}

func TestDebitsTravelTogetherHoweverTheFileFundsTheirAccounts(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("open", "100", "--count", "300")
	branches := func(name string, first uint64, count, exit int, want string, lines func(branch uint64) string) string {
		var text strings.Builder
		for branch := range uint64(count) {
			for line := range strings.Lines(lines(first + branch)) {
				text.WriteString(withID(client.NewID(), line))
			}
		}
		path := s.write(name, text.String())
		s.want(exit, want, "bulk", path)
		return path
	}
	s.wantChunks(branches("small", 100, 20, 0, "320 booked", func(b uint64) string {
		return transferLine(1, b, 20) + strings.Repeat(transferLine(b, 2, 1), 14) + transferLine(b, 1, 6)
	}), 1)
	s.wantChunks(branches("beyond", 200, 5, 4, "500 booked, 0 booked before, 5 refused", func(b uint64) string {
		return transferLine(1, b, 99) + transferLine(b, 2, 500) + strings.Repeat(transferLine(b, 2, 1), 99)
	}), 1)
	s.wantChunks(branches("credit", 300, 2, 0, "200 booked", func(b uint64) string {
		return fmt.Sprintf(`{"limit": {"account": %d, "credit": 99}}`+"\n", b) + strings.Repeat(transferLine(b, 2, 1), 99)
	}), 1)
	s.wantBalance(2, 20*14+5*99+2*99)
}

func TestWhatAFilePaysInIsSpentTogetherUpToTheMandate(t *testing.T) {
	s := startSession(t, testcluster.Options{Clients: []string{"house"}})
	s.MustRun("open", "2", "--owner", "house", "--amount", "1000", "--from", "1")
	s.MustRun("open", "3")
	s.MustRun("mandate", "3", "house", "500")
	text := withID(client.NewID(), transferLine(2, 3, 1000))
	for range 1000 {
		text += withID(client.NewID(), transferLine(3, 1, 1))
	}
	path := s.write("payroll", text)
	s.want(4, "501 booked, 0 booked before, 500 refused", "bulk", path, "--connection", s.UserDir("house"))
	if !strings.Contains(s.wantChunks(path, 2), `"refused":[{"line":502,`) {
		t.Error("a line that the mandate covers was refused")
	}
}

func TestAForgottenReferenceIsUnknownThoughItsTextIsUsedAgain(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bounds", "references=64")
	pay := func(n int) []string {
		return []string{"transfer", "1", "2", "5", "--reference", "INV-1", "--date", dated(n)}
	}
	s.MustRun(pay(0)...)
	s.forgetLines(1)
	s.MustRun(pay(100)...)
	s.want(5, "cannot know", "find", "reference", "INV-1", "--date", dated(0))
	s.want(5, "too_old", pay(0)...)
	s.want(4, "under another date", "find", "reference", "INV-1", "--date", dated(101))
	s.want(4, "reference_reused", pay(101)...)
	s.MustRun("find", "reference", "INV-1")
}

func TestANameThatHasSentAFileOpensHighNumbers(t *testing.T) {
	const high uint64 = 1 << 63
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", fmt.Sprint(high))
	s.want(0, "1 booked", "bulk", s.write("pay", transferLine(1, high, 5)))
	s.MustRun("open", fmt.Sprint(high+1))
	s.want(0, "1 booked", "bulk", s.write("open", withID(client.NewID(), fmt.Sprintf(`{"open": {"account": "%d"}}`, high+2))))
	if code := logtest.Must(s.Client("admin").Book(s.Context(), ledger.Open{Account: high + 3}, "")).Outcome.Code; code != ledger.OK {
		t.Errorf("Book: %v", code)
	}
}

func TestOnlyAnOpenWithTheMemoOfAClaimIsTakenForOne(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.MustRun("bulk", s.write("pay", transferLine(1, 2, 5)))
	number := uint64(1 << 63)
	for memo, want := range map[string]ledger.Code{"": ledger.OK, "savings": ledger.OK, "tally bulk run " + rand.Text(): ledger.Denied} {
		number++
		receipt := logtest.Must(s.Client("admin").Submit(s.Context(), client.NewCommand(ledger.Open{Account: number}.Encode(), []byte(memo))))
		if got := logtest.Must(ledger.ParseResult(receipt.Result)).Code; got != want {
			t.Errorf("with the memo %q it is %v", memo, got)
		}
	}
}

// A successor may lack a withdrawal, and carry the line from the one voter that it had reached.
func TestAnIDThatAnotherClusterWithdrewMayHaveSavedItsLine(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	f := s.interruptedByIDs("pay", 1, "T")
	progress := s.read(f.path + ".progress")
	withdrawn := fmt.Sprintf(`{"withdrawn":[1,2,3],"cluster":%s,`, logtest.Must(json.Marshal(verify.ClusterID{1})))
	s.write("pay.progress", progress+withdrawn+progress[strings.Index(progress, `"chunk"`):])
	s.want(0, "2 of them by an earlier run: 6 booked", "bulk", f.path, "--new")
	s.wantBalance(2, 21)
}

func TestBookedLinesWithIDsOfTheirOwnAreNotCalledUnsaved(t *testing.T) {
	s := startPruning(t)
	admin := s.Client("admin")
	var commands []client.Command
	var ids []verify.ID
	var text string
	for _, data := range []string{"first", "second"} {
		c := client.Command{ID: client.NewID(), Data: []byte(data), Opaque: true}
		commands, ids, text = append(commands, c), append(ids, c.ID), text+withID(c.ID, fmt.Sprintf(`{"opaque": %q}`+"\n", data))
	}
	logtest.Must(admin.Submit(s.Context(), commands[1])) // Pruned voters cannot say what became of the first.
	progress := fmt.Sprintf("%s\n%s\n",
		logtest.Must(json.Marshal(map[string]any{"version": 1, "cluster": admin.Trust().History().Cluster(), "submitter": "admin"})),
		logtest.Must(json.Marshal(map[string]any{"chunk": 0, "count": 2, "digest": digestWithIDs(commands), "ids": ids})))
	s.write("day.progress", progress)
	s.awaitIDsForgotten()
	s.pruneAll()
	if out := s.Run("bulk", s.write("day", text), "--in-order"); out.Code != 5 || !strings.Contains(out.Stderr, "again: 1 to 2.") {
		t.Errorf("%+v", out)
	}
}

func TestLinesBookedAfterOneThatCannotBeSavedAreNotCalledUnsavedByARunInOrder(t *testing.T) {
	s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
	expired, taken := client.NewID(), client.NewID()
	logtest.Must(s.Client("admin").Submit(s.Context(), client.Command{ID: taken, Data: []byte("another"), Opaque: true}))
	s.awaitIDsForgotten()
	for _, id := range []verify.ID{expired, taken} {
		// The third line waits for the first two, so no run sends it.
		day := s.write(id.String(), withID(id, `{"opaque": "first"}`+"\n")+withID(client.NewID(), `{"opaque": "second"}`+"\n")+
			withID(client.NewID(), `{"freeze": {"account": 1}}`+"\n"))
		for _, flag := range []string{"--in-order=false", "--in-order"} {
			var report bulk.Summary
			out := s.Run("bulk", day, flag, "--json")
			testkit.Must(t, widejson.Unmarshal([]byte(out.Stdout), &report))
			if report.Booked != 1 || report.Unsaved.String() != "1, 3" || len(report.InDoubt) > 0 {
				t.Errorf("%s: %+v", flag, out)
			}
		}
	}
}

func digestWithIDs(commands []client.Command) verify.Hash {
	sum := sha256.New()
	for _, c := range commands {
		sum.Write(c.Entry("").Append(nil))
	}
	return verify.Hash(sum.Sum(nil))
}
