package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/widejson"
	"tally/internal/node/config"
	"tally/internal/ops/bulk"
	"tally/internal/ops/cli"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// succeed founds a successor from what voter a holds. It must have been stopped.
func (s session) succeed() {
	a, d, e := s.Voters[0], s.PlanVoter("d"), s.PlanVoter("e")
	s.Voters[1].Kill()
	s.Voters[2].Kill()
	fence := filepath.Join(s.dir, "fence.json")
	s.MustRun("successor", "fence", fence, "--config", a.Dir)
	s.MustRun("successor", "found", s.Dir, fence, "--voter", "d="+d.Address, "--voter", "e="+e.Address)
	s.Reload()
	s.MustRun("successor", "join", filepath.Join(s.Dir, config.GenesisFile), "--config", a.Dir, "--mark-dir", a.MarkDir)
	for _, n := range []*testcluster.Node{a, d, e} {
		n.Start()
	}
	for _, n := range []*testcluster.Node{a, d, e} {
		n.AwaitReady()
	}
}

func (s session) stopCaughtUp(n *testcluster.Node) {
	reader := s.Client("admin", n)
	defer reader.Close()
	logtest.Must(reader.Certificate(s.Context(), client.Freshness{Barrier: true}))
	n.Stop()
}

func TestASuccessorFinishesAProgressFileAndSendsAgainWhatItLost(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	const kept, lost = `{"opaque": "kept"}` + "\n", `{"opaque": "lost"}` + "\n"
	s.want(0, "1 booked", "bulk", s.write("notes", kept))
	s.stopCaughtUp(s.Voters[0])
	path := s.write("notes", kept+lost)
	s.want(0, "2 booked", "bulk", path)
	s.succeed()
	s.want(0, "1 of them by an earlier run: 2 booked", "bulk", path)
	s.want(4, "was submitted before", "bulk", path)
	log := s.MustRun("tail", "--from", "0", "--unproved", "--until", s.field("index", "submit", "end"))
	if strings.Count(log, "  kept") != 1 || strings.Count(log, "  lost") != 1 {
		t.Errorf("the log:\n%s", log)
	}
}

const (
	payer      = 2
	spare      = 3
	firstPayee = 100
	payees     = 400
)

// bill is a payment of 1 that is owed. Each has its own payee, so a balance says how often it was paid.
type bill struct {
	payee     int
	id        verify.ID
	reference string // its JSON
	labelled  bool   // It has got its id or reference since it was paid.
}

// sheet is a file with the flags that its clerk has come to.
type sheet struct {
	bills []bill
	batch string
	flags []string
	month int // how often its bills are to be paid once it is done
}

// clerk sends files from two folders, and does what each message says.
type clerk struct {
	session
	*rand.Rand
	admin  *client.Client
	owed   []int            // by payee, less firstPayee
	sheets []sheet          // that it may come back to
	booked map[string]int   // the newest count of each file and batch
	byText map[string]sheet // every file that was sent
	clock  int              // for dates
	byHand int              // how many payments no file made
}

func (c *clerk) newBills(count int) (bills []bill) {
	for range count {
		bills, c.owed = append(bills, bill{payee: firstPayee + len(c.owed)}), append(c.owed, 1)
	}
	return bills
}

func (c *clerk) paid(b bill) int {
	balance := int(logtest.Must(c.admin.Balance(c.Context(), uint64(b.payee), client.Freshness{Barrier: true})).Balance)
	if owed := c.owed[b.payee-firstPayee]; balance > owed {
		c.t.Fatalf("account %d is paid %d times, and is owed %d", b.payee, balance, owed)
	}
	return balance
}

func (c *clerk) payByHand(b bill) {
	c.MustRun("transfer", "1", fmt.Sprint(payer), "1")
	if c.byHand++; c.byHand%2 == 0 {
		c.MustRun("transfer", fmt.Sprint(payer), fmt.Sprint(b.payee), "1")
	} else { // as the second of two legs
		c.MustRun("legs", c.write("legs", transferLine(1, spare, 1)+transferLine(payer, uint64(b.payee), 1)))
	}
}

// label gives an id or a reference to those of the bills that the ledger remembers.
func (c *clerk) label(bills []bill) (labelled []bill) {
	for _, b := range bills {
		query := ledger.LinesQuery([]ledger.Digest{ledger.ContentsOf(ledger.Transfer{From: payer, To: uint64(b.payee), Amount: 1})})
		if logtest.Must(ledger.ParseLines(logtest.Must(c.admin.Query(c.Context(), query, client.Freshness{Barrier: true})).Data, 1))[0] == 0 {
			continue
		}
		if c.clock, b.labelled = c.clock+1, true; c.IntN(2) == 0 {
			b.id = client.NewID()
		} else {
			b.reference = fmt.Sprintf(`, "reference": {"text": "%d", "date": %q}`, b.payee, dated(c.clock))
		}
		labelled = append(labelled, b)
	}
	return labelled
}

// run sends a file once, and may kill the run. It holds the counts against the balances.
func (c *clerk) run(f sheet, kill bool) (code int, summary bulk.Summary, message string) {
	var text strings.Builder
	for _, b := range f.bills {
		from := uint64(payer)
		if b != (bill{payee: b.payee}) && !b.labelled {
			from = 1 // which never lacks funds
		}
		line := strings.Replace(transferLine(from, uint64(b.payee), 1), "}}", "}"+b.reference+"}", 1)
		if b.id != (verify.ID{}) {
			line = withID(b.id, line)
		}
		text.WriteString(line)
	}
	key := f.batch + text.String()
	c.byText[key] = f
	path := c.write(fmt.Sprintf("%d/%x", c.IntN(2), verify.Entry{Command: []byte(key)}.Leaf()), text.String())
	args := append([]string{"bulk", path, "--json", "--connection", c.UserDir("admin"), "--timeout", "1m"}, f.flags...)
	if f.batch != "" {
		args = append(args, "--batch", f.batch)
	}
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	if kill {
		defer time.AfterFunc(time.Duration(c.IntN(60))*time.Millisecond, cancel).Stop()
	}
	var stdout, stderr bytes.Buffer
	code = cli.Main(ctx, args, nil, &stdout, &stderr)
	c.t.Logf("%v %s %v: exit code %d %s", f.bills, f.batch, f.flags, code, &stderr)
	if stdout.Len() > 0 {
		testkit.Must(c.t, widejson.Unmarshal(stdout.Bytes(), &summary))
	}
	c.booked[key] = max(c.booked[key], summary.Booked+summary.BookedBefore)
	unpaid := slices.Concat(summary.Refused, summary.Unknown)
	if summary.Done != summary.Booked+summary.BookedBefore+summary.RefusedCount+summary.UnknownCount || code == 0 && summary.Booked+summary.BookedBefore != len(f.bills) {
		c.t.Fatalf("exit code %d with %+v", code, summary)
	}
	for i, b := range f.bills {
		listed := slices.ContainsFunc(unpaid, func(r bulk.Refusal) bool { return r.Line == i+1 })
		if c.paid(b) < f.month && summary.Done == len(f.bills) && len(summary.Refused) == summary.RefusedCount && !listed {
			c.t.Fatalf("line %d is not paid, with exit code %d and %+v", i+1, code, summary)
		}
	}
	return code, summary, stderr.String()
}

func (f sheet) with(flag string) sheet {
	f.flags = append(slices.Clone(f.flags), flag)
	return f
}

// only gives a new file of some lines.
func (f sheet) only(keep func(line int, b bill) bool) sheet {
	next := sheet{month: f.month}
	for i, b := range f.bills {
		if keep(i+1, b) {
			next.bills = append(next.bills, b)
		}
	}
	return next
}

func among(lines bulk.Lines, line int) bool {
	return slices.ContainsFunc(lines, func(r [2]int) bool { return r[0] <= line && line <= r[1] })
}

// settle follows the advice until all of a file's bills are paid.
func (c *clerk) settle(f sheet) {
	all := f
	for tries := 0; len(f.bills) > 0; tries++ {
		paid := f.only(func(_ int, b bill) bool { return c.paid(b) >= f.month }) // A killed run's lines may land later.
		code, summary, message := c.run(f, c.IntN(3) == 0)
		says := func(advice string) bool { return strings.Contains(message, advice) }
		unpaid := f.only(func(_ int, b bill) bool { return c.paid(b) < f.month }) // as the histories show
		switch {
		case tries == 50:
			c.t.Fatal("the advice leads nowhere")
		case code == 0, says("None of its lines is left"), says("this run has booked nothing") && summary.RefusedCount == 0:
			f = sheet{}
		case code == 3:
		case says("in a new file, with the ids that they have"):
			f.bills = slices.Clone(f.bills)
			for i := range f.bills {
				if c.clock++; among(summary.Expired, i+1) {
					f.bills[i] = bill{payee: f.bills[i].payee, reference: fmt.Sprintf(`, "reference": {"text": "%d", "date": %q}`, f.bills[i].payee, dated(c.clock))}
				}
			}
			f = f.only(func(line int, _ bill) bool { return among(summary.Unsaved, line) })
		case says("If they are the payments that were booked"):
			retrying := says("the other refused lines")
			for i, b := range f.bills {
				listed := slices.ContainsFunc(summary.Overlaps, func(o bulk.Overlap) bool { return o.Line == i+1 })
				if whole := !says("at least") && says("take them out"); whole && !listed && slices.Contains(paid.bills, b) {
					c.t.Fatalf("line %d is paid, and is missing from a list that passes for whole", i+1)
				}
			}
			f = f.only(func(line int, b bill) bool {
				return !slices.ContainsFunc(summary.Overlaps, func(o bulk.Overlap) bool { return o.Line == line }) && (!retrying || slices.Contains(unpaid.bills, b))
			})
			if c.clock++; says("a --batch of its own") {
				f.batch = fmt.Sprint("rest-", c.clock)
			}
		case says("add --new") && len(unpaid.bills) == len(f.bills):
			f = f.with("--new")
		case says("Look in the accounts' histories") && len(unpaid.bills) == len(f.bills) && !slices.Contains(f.flags, "--again"):
			f = f.with("--again")
		case says("add --new"), says("Look in the accounts' histories"):
			f = unpaid
		case says("add --skip-paid"), says("the ledger refused"):
			if len(unpaid.bills) > 0 && !slices.Contains(f.flags, "--again") && c.IntN(3) == 0 {
				c.payByHand(unpaid.bills[0])
			}
			c.MustRun("transfer", "1", fmt.Sprint(payer), "2")
			f = f.with("--skip-paid")
		default:
			c.t.Fatalf("exit code %d with no advice: %s", code, message)
		}
	}
	for _, b := range all.bills {
		if c.paid(b) < all.month {
			c.t.Fatalf("account %d is not paid", b.payee)
		}
	}
}

// step does one thing that a clerk or the cluster might.
func (c *clerk) step(payroll *sheet, expired int64) {
	f := c.sheets[len(c.sheets)-1-c.IntN(min(len(c.sheets), 4))]
	f.bills = slices.Clone(f.bills)
	switch c.IntN(12) {
	case 0:
		c.forgetLines(c.clock + 1)
		c.clock += 65
		return
	case 1:
		if c.IntN(3) > 0 || payroll.month == 0 { // or it is last month's once more
			payroll.month++
			for _, b := range payroll.bills {
				c.owed[b.payee-firstPayee] = payroll.month
			}
		}
		payroll.batch = fmt.Sprint("month-", payroll.month)
		c.settle(*payroll)
		return
	case 2:
		f.bills = c.newBills(3)
		for i := range f.bills {
			f.bills[i].id = client.NewID()
		}
		f.bills[c.IntN(3)].id = verify.NewID(expired, [10]byte{9: byte(len(c.owed))})
		c.settle(f)
		return
	case 3:
		c.Shuffle(len(f.bills), func(i, j int) { f.bills[i], f.bills[j] = f.bills[j], f.bills[i] })
	case 4:
		f.bills = append(f.bills, c.newBills(1)...)
	case 5:
		f.bills[c.IntN(len(f.bills))] = c.newBills(1)[0]
	case 6, 7:
		f.bills = c.newBills(1 + c.IntN(4))
	case 8:
		f.bills = c.newBills(3)
		c.payByHand(f.bills[c.IntN(3)])
	case 9:
		f.bills = c.label(f.bills)
		c.settle(f)
		return
	default: // the same file again
	}
	if c.sheets = append(c.sheets, f); c.IntN(3) == 0 {
		c.run(f, true) // and it is left as it is
	} else {
		c.settle(f)
	}
}

func TestAClerkWhoFollowsTheAdvicePaysEachBillOnce(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := startSession(t, testcluster.Options{Horizon: 5 * time.Second})
			expired := client.NewID().Time()
			s.MustRun("open", fmt.Sprint(payer))
			s.MustRun("open", fmt.Sprint(spare))
			s.MustRun("open", fmt.Sprint(firstPayee), "--count", fmt.Sprint(payees))
			s.MustRun("bounds", "references=64")
			testkit.Must(t, os.Mkdir(filepath.Join(s.dir, "0"), 0o700))
			testkit.Must(t, os.Mkdir(filepath.Join(s.dir, "1"), 0o700))
			s.awaitIDsForgotten()
			c := &clerk{session: s, Rand: rand.New(rand.NewPCG(seed, 0)), admin: s.Client("admin"), booked: map[string]int{}, byText: map[string]sheet{}}
			c.sheets = []sheet{{bills: c.newBills(3), month: 1}}
			payroll := sheet{bills: c.newBills(3)}
			for i := range 60 {
				if i == 30 {
					c.run(c.sheets[len(c.sheets)-1], true)
					s.stopCaughtUp(s.Voters[0])
					s.succeed()
					c.admin = s.Client("admin")
				}
				c.step(&payroll, expired)
			}
			c.audit()
		})
	}
}

// audit asks each file for its counts once more. Together they must be all that was paid.
func (c *clerk) audit() {
	reported, paid := c.byHand, 0
	for key, f := range c.byText {
		if f.flags = nil; !strings.Contains(key, `"id"`) && !f.bills[0].labelled {
			c.run(f, false)
		}
		reported += c.booked[key]
	}
	for i := range c.owed {
		paid += c.paid(bill{payee: firstPayee + i})
	}
	if reported != paid || paid == 0 {
		c.t.Errorf("the files report %d payments, and %d were made", reported, paid)
	}
}
