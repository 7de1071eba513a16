package client_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	"tally/internal/base/wire"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll(t *testing.T) {
	testkit.Slow(t)
	if testkit.RaceDetector {
		t.Skip("under the detector a node needs longer for these pages than a client waits")
	}
	const accounts, rounds = 100, 600
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 100, Count: accounts}, "")
	var followed []uint64
	var legs ledger.Legs
	for account := uint64(100); account < 100+accounts; account++ {
		followed, legs = append(followed, account), append(legs, ledger.Transfer{From: 1, To: account, Amount: 1})
	}
	b.bookMany(rounds, func(int) client.Command { return client.LedgerCommand(legs, "") })
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 100, barrier))
	var read atomic.Int64
	l := &liar{edit: func(m proto.Message) {
		page, _ := m.(*tallyv1.GetHistoryResponse)
		read.Add(int64(len(page.GetEntries())))
	}}
	patient := func(c *client.Config) { c.Patience = testcluster.Patience } // The liar answers one read at a time, and a starved node takes a second for each.
	for posting, err := range readerWith(b, "admin", patient, l.serve(t, b.Cluster, "learner").address).Movements(b.Context(), followed, 0) {
		if err != nil || len(posting.Movements) != accounts {
			t.Fatalf("the opening has %d movements: %v", len(posting.Movements), err)
		}
		break
	}
	// The budget holds so many of the smallest movements. It is filled with each account's newest page, which is dropped, and then with its oldest.
	const budget = (24 << 20) / (640 + 1536)
	if read.Load() > 2*budget {
		t.Errorf("it has read %d movements at its first posting", read.Load())
	}
}

// One account's page and the other's seek each outlast the stream's patience. Meanwhile the node has given only a first page.
func TestAStreamGoesOnWhileAnyAccountGetsAPage(t *testing.T) {
	b := startBank(t)
	b.bookMany(600, func(int) client.Command { return client.LedgerCommand(ledger.Transfer{From: 1, To: 10, Amount: 1}, "") })
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	var asked sync.Map
	l := &liar{refuse: func(method string) error {
		if _, before := asked.LoadOrStore(method, true); !before && (method == "GetHistory" || method == "SeekHistory") {
			<-t.Context().Done()
		}
		return nil
	}}
	for _, err := range readerWith(b, "admin", noVoters, l.serve(t, b.Cluster, "learner").address).Movements(b.Context(), []uint64{1, 10}, 0) {
		testkit.Must(t, err)
		break
	}
}

func (b bank) bookMany(count int, command func(int) client.Command) {
	saved := make(chan error, count)
	for i := range count {
		testkit.Must(b.t, b.admin.SubmitAsync(b.Context(), command(i), func(_ client.Receipt, err error) { saved <- err }))
	}
	for range count {
		testkit.Must(b.t, <-saved)
	}
}

func describe(account uint64, m client.Movement) string {
	return fmt.Sprint(m.Index, account, m.Hidden, m.Step, m.Balance, m.Held, m.Time, m.ID, len(m.Entry.Attachment), string(m.Result), m.State != nil, m.Certificate != nil)
}

func TestAStreamGivesWhatTheStatementsDo(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]testcluster.Options{"new": {}, "from rules 5": {FifthRules: true}, "from rules 3": {ThirdRules: true}, "from rules 1": {Unswitched: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.Clients = []string{"alice", "bob"}
			c := testcluster.Start(t, options)
			b := bank{Cluster: c, t: t, admin: c.Client("admin")}
			b.book(b.admin, ledger.Open{Account: 1, Issuing: true}, "")
			b.book(b.admin, ledger.Open{Account: 10, Count: 1500, Owner: "alice", Amount: 100, From: 1}, "")
			b.book(b.admin, ledger.Open{Account: 2000, Count: 2, Owner: "bob", Amount: 100, From: 1}, "")
			pay := func(count int, memo string, to ...uint64) {
				b.bookMany(count, func(i int) client.Command {
					return client.LedgerCommand(ledger.Transfer{From: 1, To: to[i%len(to)], Amount: 1}, memo)
				})
			}
			from := b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "") + 1
			pay(30, "", 10, 1400, 2000)
			if options.Unswitched {
				c.MustRun("upgrade", "finish")
			}
			followed := []uint64{2000, 3000}
			for account := uint64(10); account < 1510; account++ { // more than one update proves
				followed = append(followed, account)
			}
			steps := []func(){
				func() { pay(20, "memo", 10, 11, 2000) },
				func() { c.MustRun("upgrade", "finish") },
				func() {
					b.book(b.admin, ledger.Open{Account: 2999, Count: 3, Owner: "carol", ToBeInvited: true, Amount: 5, From: 1}, "")
				},
				func() { pay(6, strings.Repeat("m", 300_000), 10, 3000) },
				func() { pay(4000, "", slices.Concat([]uint64{2000}, slices.Repeat([]uint64{2001}, 99))...) }, // bob's rows cost less than his chain
				func() {
					b.book(b.admin, ledger.Legs{{From: 1, To: 10, Amount: 1}, {From: 1, To: 2000, Amount: 1}, {From: 1, To: 3000, Amount: 1}}, "")
				},
			}
			got, mark := map[uint64][]string{}, b.book(b.admin, ledger.Transfer{From: 1, To: 11, Amount: 1}, "")
			for posting, err := range b.admin.Movements(t.Context(), followed, from) {
				testkit.Must(t, err)
				for account, m := range posting.Movements {
					got[account] = append(got[account], describe(account, m))
				}
				if posting.Index == mark && len(steps) == 0 {
					break
				} else if posting.Index == mark {
					steps[0]()
					steps, mark = steps[1:], b.book(b.admin, ledger.Transfer{From: 1, To: 11, Amount: 1}, "")
				}
			}
			want := map[uint64][]string{}
			for _, account := range []uint64{10, 11, 1400, 2000, 3000} {
				logtest.Must(b.admin.Statement(b.Context(), client.StatementQuery{Account: account, Since: client.Point{Index: from}}, barrier, func(m client.Movement) error {
					want[account] = append(want[account], describe(account, m))
					return nil
				}))
			}
			if !maps.EqualFunc(got, want, slices.Equal) {
				t.Errorf("the stream gave\n%.2000v\nand the statements\n%.2000v", got, want)
			}
		})
	}
}

// followVoter gives each part in turn of a current voter's answer to alice.
func (b bank) followVoter(request *tallyv1.FollowRequest) (next func() *tallyv1.FollowResponse) {
	_, alice := b.Party("alice")
	web := alice.Transport(nil).HTTPClient()
	b.t.Cleanup(web.CloseIdleConnections)
	logtest.Must(b.Client("alice", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	stream := logtest.Must(tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+b.Voters[0].Address))).Follow(b.t.Context(), request))
	b.t.Cleanup(func() { _ = stream.Close() })
	return func() *tallyv1.FollowResponse { return logtest.Must(stream.Receive()) }
}

// recordStream gives a voter's answer to alice, up to the expiry of a hold that follows some other movements.
func (b bank) recordStream(request *tallyv1.FollowRequest) (parts []*tallyv1.FollowResponse) {
	b.book(b.alice, ledger.Mandate{Account: 10, Name: "bob", Limit: 50}, "")
	next := b.followVoter(request)
	parts = append(parts, next())
	b.book(b.alice, ledger.Transfer{From: 10, To: 11, Amount: 5}, "memo")
	b.book(b.bob, ledger.Legs{{From: 10, To: 20, Amount: 7}}, "secret")
	b.book(b.alice, ledger.Referenced{Reference: ledger.Reference{Text: client.NewID().String()}, Command: ledger.Hold{From: 10, To: 20, Amount: 3, Timeout: time.Millisecond}}, "")
	for {
		part := next()
		if links := linksOf(part); len(links) > 0 {
			if parts = append(parts, part); links[len(links)-1].Sight == ledger.Expiry {
				return parts
			}
		}
	}
}

func linksOf(part *tallyv1.FollowResponse) (links []ledger.Link) {
	for r := wire.NewReader(part.GetLinks()); r.Len() > 0; {
		_, link, _ := proofpb.ReadLink(r)
		links = append(links, link)
	}
	return links
}

// aboutLinks is a lie about those of each part that has any.
func aboutLinks(lie func([]ledger.Link) []ledger.Link) func(*tallyv1.FollowResponse) {
	return func(part *tallyv1.FollowResponse) {
		if links := linksOf(part); len(links) > 0 {
			part.Links = nil
			for _, link := range lie(links) {
				part.Links = proofpb.AppendLink(part.Links, 0, &link)
			}
		}
	}
}

func TestNoChangeToAStreamGetsPastItsFollower(t *testing.T) {
	b := startBank(t)
	ofOwner, ofAccounts := b.recordStream(&tallyv1.FollowRequest{Attachments: true}), b.recordStream(&tallyv1.FollowRequest{Accounts: []uint64{10, 11, 12}, Attachments: true})
	if text := fmt.Sprint(ofOwner, ofAccounts); strings.Contains(text, "secret") || !strings.Contains(text, "memo") {
		t.Error("alice is sent the memo of bob's legs, or not her own")
	}
	l := new(liar).serve(t, b.Cluster, "liar")
	r := readerWith(b, "alice", noVoters, l.address)
	bobsLegs := map[string]bool{}
	for _, m := range logtest.Must(b.Client("admin", b.Voters[0]).History(b.Context(), client.HistoryQuery{Account: 10, Memos: true}, barrier)).Movements {
		bobsLegs[describe(10, m)] = m.Entry.Submitter == "bob"
	}
	reads := map[string]func() ([]string, error){
		"owner": func() (got []string, _ error) {
			l.play(ofOwner)
			for u, err := range r.FollowOwner(b.Context(), client.OwnerQuery{Memos: true}) {
				if err != nil {
					return got, err
				}
				if got = append(got, fmt.Sprint(u.Afresh, u.Entries, u.Accounts, u.Whole)); u.Verified.Index == ofOwner[len(ofOwner)-1].GetState().GetSize() {
					break
				}
			}
			return got, nil
		},
		"accounts": func() (got []string, _ error) {
			l.play(ofAccounts)
			for p, err := range r.Movements(b.Context(), []uint64{10, 11, 12}, ofAccounts[0].GetState().GetSize()) {
				if err != nil {
					return got, err
				}
				// A lie can send the stream to the history, which the liar reads with a learner's rights. Bob's legs are then shown, and true.
				if m := p.Movements[10]; bobsLegs[describe(10, m)] {
					m.Hidden, m.Record, m.Step.Command = true, client.Record{}, nil
					m.Index = p.Movements[10].Index
					p.Movements[10] = m
				}
				if got = append(got, describe(10, p.Movements[10])+describe(11, p.Movements[11])); len(got) == 4 {
					break
				}
			}
			return got, nil
		},
	}
	lies := map[string]func(p *tallyv1.FollowResponse){
		"a link left out":      aboutLinks(func(links []ledger.Link) []ledger.Link { return links[1:] }),
		"no link":              func(p *tallyv1.FollowResponse) { p.Links, p.Entries, p.LinkedEntries = nil, nil, nil },
		"a link twice":         aboutLinks(func(links []ledger.Link) []ledger.Link { return append(links, links[len(links)-1]) }),
		"a chain from nowhere": func(p *tallyv1.FollowResponse) { p.Owners[0].Chained = true },
		"no entry":             func(p *tallyv1.FollowResponse) { p.Entries, p.LinkedEntries = nil, nil },
		"a payment hidden": aboutLinks(func(links []ledger.Link) []ledger.Link {
			links[0].Sight = ledger.Withheld
			return links
		}),
		"no memo": func(p *tallyv1.FollowResponse) {
			r := wire.NewReader(p.LinkedEntries)
			for p.LinkedEntries = nil; r.Len() > 0; {
				e, result, _ := proofpb.ReadLinkedEntry(r)
				p.LinkedEntries = proofpb.AppendLinkedEntry(p.LinkedEntries, e.Thin(), result)
			}
			for _, e := range p.Entries {
				if d := (verify.Entry{Attachment: e.Attachment}).Digest(); d.Size > 0 {
					e.Attachment, e.AttachmentSize, e.AttachmentHash = nil, d.Size, d.Hash[:]
				}
			}
		},
		"one account for another": func(p *tallyv1.FollowResponse) {
			if len(p.Accounts) > 1 {
				p.Accounts[1].Rows = nil
			}
		},
	}
	ownersLies := map[string]func(p *tallyv1.FollowResponse){
		"an account left out": func(p *tallyv1.FollowResponse) { p.Accounts = p.Accounts[:min(1, len(p.Accounts))] },
		"an account twice":    func(p *tallyv1.FollowResponse) { p.Accounts = slices.Repeat(p.Accounts[:min(1, len(p.Accounts))], 2) },
	}
	for i := range len(ofOwner[1].GetLinks()) + len(ofOwner[1].GetLinkedEntries()) {
		ownersLies[fmt.Sprint("byte ", i)] = func(p *tallyv1.FollowResponse) {
			if i < len(p.Links) {
				p.Links[i]++
			} else if i-len(p.Links) < len(p.LinkedEntries) {
				p.LinkedEntries[i-len(p.Links)]++
			}
		}
	}
	for name, read := range reads {
		l.lie(nil)
		truth := logtest.Must(read())
		judge := func(what string) (refused bool) {
			got, err := read()
			if len(got) > len(truth) || !slices.Equal(got, truth[:len(got)]) || len(got) < len(truth) && err == nil {
				t.Errorf("%s with the lie %q: %q, %v", name, what, got, err)
			}
			return errors.Is(err, client.ErrUnverified)
		}
		told := maps.Clone(lies)
		if name == "owner" {
			maps.Copy(told, ownersLies)
		}
		for what, lie := range told {
			l.lie(func(m proto.Message) {
				if part, is := m.(*tallyv1.FollowResponse); is {
					lie(part)
				}
			})
			if !judge(what) {
				t.Errorf("%s: the lie %q is not refused", name, what)
			}
		}
		l.lie(nil)
		for target := 0; ; target++ {
			l.aim(target)
			if judge(fmt.Sprint("field ", target)); l.aim(-1) == "" {
				break
			}
		}
	}
}

func (l *liar) play(stream []*tallyv1.FollowResponse) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stream = stream
}

func TestABacklogOutlastsAReadThatWaitsBehindItsOthers(t *testing.T) {
	b := startBank(t)
	logtest.Must(b.Client("alice", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	var held atomic.Bool
	l := &liar{refuse: func(method string) error {
		if method == "GetHistory" && !held.Swap(true) {
			<-t.Context().Done()
		}
		return t.Context().Err()
	}}
	for posting, err := range readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "slow").address).Movements(b.Context(), []uint64{10, 11}, 0) {
		if err != nil || len(posting.Movements) != 2 {
			t.Errorf("the opening has %d movements: %v", len(posting.Movements), err)
		}
		break
	}
}

func TestAStreamWaitsAtANodeThatIsBehindItsCursor(t *testing.T) {
	b := startBank(t)
	ahead := logtest.Must(b.admin.Barrier(b.Context())).MinIndex + 40
	first := make(chan error, 1)
	go func() {
		for posting, err := range readerAt(t, b.Cluster, "alice", b.Voters[0].Address).Movements(b.Context(), []uint64{10}, ahead) {
			if err == nil && posting.Index < ahead {
				err = fmt.Errorf("it gives entry %d", posting.Index)
			}
			first <- err
			return
		}
	}()
	for b.book(b.admin, ledger.Transfer{From: 1, To: 10, Amount: 1}, "") < ahead {
		continue
	}
	testkit.Must(t, <-first)
}

func TestAFollowerAsksNodesOfAnOlderReleaseOnceAndSaysWhatToDo(t *testing.T) {
	b := startBank(t)
	var asked atomic.Int64
	l := &liar{refuse: func(method string) error {
		if method != "Follow" && method != "ListAccounts" {
			return nil
		}
		asked.Add(1)
		return connect.NewError(connect.CodeUnimplemented, "procedure not registered")
	}}
	r := readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "older").address)
	if _, err := r.Totals(b.Context(), client.AccountsQuery{}, client.Freshness{}); !strings.Contains(fmt.Sprint(err), "upgrade the nodes") || asked.Swap(0) != 1 {
		t.Errorf("a list asks again, or gives %v", err)
	}
	for _, err := range r.FollowOwner(b.Context(), client.OwnerQuery{}) {
		if !strings.Contains(fmt.Sprint(err), "upgrade the nodes") || asked.Load() != 1 {
			t.Fatalf("after %d tries: %v", asked.Load(), err)
		}
	}
}
