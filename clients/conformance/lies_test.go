package conformance_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// falsehood changes an answer, and reports whether that was one that it applies to.
type falsehood func(proto.Message) bool

func about[M proto.Message](change func(M) bool) falsehood {
	return func(m proto.Message) bool {
		typed, ok := m.(M)
		return ok && change(typed)
	}
}

func always[M proto.Message](change func(M)) falsehood {
	return about(func(m M) bool { change(m); return true })
}

func nameOf(m proto.Message, f field) string {
	return string(m.ProtoReflect().Descriptor().Name()) + "." + f.path
}

// overhear returns the answers that pass while something runs.
func (l *liar) overhear(run func()) (heard []proto.Message) {
	var mu sync.Mutex
	var all []proto.Message
	l.tell(func(m proto.Message) error {
		mu.Lock()
		defer mu.Unlock()
		all = append(all, proto.Clone(m))
		return nil
	})
	run()
	l.tell(nil)
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(all)
}

func ofType[M proto.Message](heard []proto.Message) (typed []M) {
	for _, m := range heard {
		if m, ok := m.(M); ok {
			typed = append(typed, m)
		}
	}
	return typed
}

// nudges has a falsehood for each kind of field in some answers whose name matches.
func nudges(heard []proto.Message, pattern string) map[string]falsehood {
	all, wanted := map[string]falsehood{}, regexp.MustCompile(pattern)
	for _, m := range heard {
		for _, f := range fieldsOf(m) {
			if name := nameOf(m, f); wanted.MatchString(name) {
				all[name] = func(m proto.Message) bool {
					fields := fieldsOf(m)
					i := slices.IndexFunc(fields, func(f field) bool { return nameOf(m, f) == name })
					if i >= 0 {
						fields[i].nudge()
					}
					return i >= 0
				}
			}
		}
	}
	return all
}

// unneeded matches the fields that a client may ignore, since it has the same from a proof or has no use for it.
// With one of those changed it may still give the truth. With any other it must fail.
var unneeded = regexp.MustCompile(`\.verified\.|^Get(Balance|History)Response\.account\.|^BarrierResponse\.entry\.stamp|` +
	`^GetHistoryResponse\.(next|rows|entries\.stamp\.(time_ms|lines))|^FollowResponse\.(accounts\.shared|entries\.(proof|result_proof|stamp))`)

// tellEach has try meet each falsehood. It must fail the test if the client gives anything false, and return the client's last answer.
func (l *liar) tellEach(b *bank, d *driver, folder string, falsehoods map[string]falsehood, try func(name string, alice handle) answer) {
	for _, name := range slices.Sorted(maps.Keys(falsehoods)) {
		// A client may wait for a better answer until its time is up. A starved one may not get as far as the lie.
		for timeout := 200 * time.Millisecond; ; timeout *= 2 {
			trial := &trial{falsehood: falsehoods[name], changed: map[protoreflect.FullName]bool{}, spared: map[protoreflect.FullName]bool{}}
			l.tell(trial.lie)
			alice := d.connectFor(folder, timeout)
			a := try(name, alice)
			alice.close()
			told, always := trial.told()
			if unneeded.MatchString(name) && a.Error == "" && (told || timeout > testcluster.Patience) || told && a.Error != "" {
				break
			} else if always {
				b.t.Errorf("%s: the client does not notice", name)
				break
			} else if timeout > testcluster.Patience {
				b.t.Fatalf("%s: the client never asks for that, and gives %+v", name, a)
			}
		}
	}
	l.tell(nil)
	b.t.Logf("%d lies", len(falsehoods))
}

// trial notes the kinds of answer that a falsehood has changed or spared. Answers vary in shape, so a client may get a true one beside a false one.
type trial struct {
	falsehood       falsehood
	mu              sync.Mutex
	changed, spared map[protoreflect.FullName]bool
}

func (t *trial) lie(m proto.Message) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	changed := t.falsehood(m)
	switch m := m.(type) {
	case *tallyv1.SubmitStreamResponse:
		// No true receipt may pass. A copy or a detour brings another outcome, perhaps with another kind of proof.
		if len(m.GetOutcomes()) > 1 || saves(m) && !changed {
			return errors.New("the connection breaks")
		}
	case *tallyv1.FollowResponse: // It is a recording, and no part stands in for another.
	default:
		t.spared[proto.MessageName(m)] = t.spared[proto.MessageName(m)] || !changed
	}
	if changed {
		t.changed[proto.MessageName(m)] = true
	}
	return nil
}

// told reports whether any answer was false, and whether all of its kind were.
func (t *trial) told() (ever, always bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for kind := range t.changed {
		ever, always = true, always || !t.spared[kind]
	}
	return ever, always
}

func TestALyingLearnerFalsifiesNoBalance(t *testing.T) {
	type response = *tallyv1.GetBalanceResponse
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.book("admin", ledger.Limit{Account: alices, Credit: 5})
		b.book("admin", ledger.Open{Account: 10, Owner: "alice"})
		l, folder, address := b.lyingLearner()
		alice := d.connect(folder)
		heard := l.overhear(func() {
			d.must(alice.balance(alices))
			d.must(alice.balance(10))
			d.wantError("an account that is not open", alice.balance(4), refused, "no_account")
		})
		b.postings(d.must(alice.pay(rent("since"))).Index, alices) // From here on the account's proof keeps its shape.
		var truth account
		falsehoods := nudges(l.overhear(func() { truth = d.must(alice.balance(alices)).Account }), `^BarrierResponse\.(verified|certificate|entry|leaves)|^GetBalanceResponse\.(verified|account|state|attestation|rows\.(table|slot|salt|row))`)
		for _, old := range ofType[response](heard) {
			name := map[uint64]string{alices: "an old balance", 10: "another account", 0: "another number's absence"}[old.GetAccount().GetNumber()]
			falsehoods[name] = always(func(m response) { proto.Reset(m); proto.Merge(m, old) })
		}
		falsehoods["an old barrier"] = always(func(m *tallyv1.BarrierResponse) {
			proto.Reset(m)
			proto.Merge(m, ofType[*tallyv1.BarrierResponse](heard)[0])
		})
		falsehoods["more money"] = always(func(m response) { m.Account.Balance ^= 1; m.Rows[0].Row[23] ^= 1 })
		falsehoods["no rows"] = always(func(m response) { m.Rows = nil })
		falsehoods["no extras"] = always(func(m response) { m.Rows, m.Account.Credit = m.GetRows()[:2], 0 })
		falsehoods["no account"] = always(func(m response) { m.Rows, m.Account = nil, nil })
		falsehoods["no state"] = always(func(m response) { m.State, m.Attestation = nil, nil })
		read := func(minIndex uint64) func(string, handle) answer {
			return func(name string, alice handle) answer {
				a := alice.do(request{Op: "balance", Account: alices, MinIndex: minIndex})
				if a.Error != unverified && a.Error != retry && a.Account != truth {
					t.Errorf("%s: the client believes %+v", name, a)
				}
				return a
			}
		}
		l.tellEach(b, d, folder, falsehoods, read(0))
		// These are fresh enough for this read, and only about something else.
		l.tellEach(b, d, folder, map[string]falsehood{"a row": falsehoods["another account"], "a gap": falsehoods["another number's absence"]}, read(1))

		l.tell(func(m proto.Message) error { falsehoods["more money"](m); return nil })
		two := d.connect(b.folderWith(map[string]any{"learners": []string{address, b.Voters[1].Address}}))
		if got := d.must(two.balance(alices)).Account; got != truth {
			t.Errorf("with an honest node beside the liar, the account is %+v", got)
		}
	})
}

func TestALyingLearnerFalsifiesNoMovement(t *testing.T) {
	type page = *tallyv1.GetHistoryResponse
	type update = *tallyv1.FollowResponse
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		pay := func(reference string) uint64 {
			return b.book("bob", referenced(reference, ledger.Transfer{From: bobs, To: alices, Amount: 5}))
		}
		early, _ := b.recordUpdates(0, func() uint64 { return pay("first") })
		second := pay("second")
		past := b.postings(second, alices)
		l, folder, _ := b.lyingLearner()
		heard := l.overhear(func() {
			alice := d.connect(folder)
			defer alice.close()
			follower := alice.follow("", alices)
			defer follower.close()
			follower.wantPostings("the past", past)
		})
		recording, truth := b.recordUpdates(second, func() uint64 { pay("third"); return pay("fourth") })
		for _, m := range recording {
			heard = append(heard, m)
		}
		l.recording.Store(&recording)
		bobsPage := logtest.Must(b.ledgerAs("bob").GetHistory(b.Context(), &tallyv1.GetHistoryRequest{Account: new(uint64(bobs)), Start: &second, ProveResults: true, ProvedIndex: second + 1}))

		falsehoods := nudges(heard, `^(GetHistory|Follow)Response`)
		inLongPage := func(change func(page)) falsehood { // A starved node may end a page early.
			return about(func(m page) bool { return len(m.GetEntries()) >= 3 && always(change)(m) })
		}
		falsehoods["no newest movement"] = inLongPage(func(m page) { m.Entries, m.Movements = m.GetEntries()[1:], m.GetMovements()[1:] })
		falsehoods["a gap"] = inLongPage(func(m page) {
			m.Entries, m.Movements = slices.Delete(m.GetEntries(), 1, 2), slices.Delete(m.GetMovements(), 1, 2)
		})
		falsehoods["an empty page"] = inLongPage(func(m page) { m.Entries, m.Movements = nil, nil })
		falsehoods["the payer's line"] = inLongPage(func(m page) { m.Movements[0].Proof = bobsPage.Movements[0].GetProof() })
		falsehoods["too much shared"] = inLongPage(func(m page) { m.Entries[1].Proof, m.Movements[1].SharedProof = nil, 1000 })
		falsehoods["no line"] = inLongPage(func(m page) { m.Movements[0].Proof = nil })
		falsehoods["no memo in the past"] = inLongPage(func(m page) { withhold(m.Entries[0]) })
		falsehoods["a payment as an expiry"] = inLongPage(func(m page) { m.Movements[0].ResultSalt = m.Entries[0].GetStamp().GetSalt(); hide(m) })
		withEntries := func(change func(update)) falsehood {
			return about(func(m update) bool { return len(m.GetEntries()) > 0 && always(change)(m) })
		}
		falsehoods["no links"] = withEntries(func(m update) { m.Links, m.Entries = nil, nil })
		falsehoods["links twice"] = withEntries(func(m update) { m.Links = slices.Repeat(m.GetLinks(), 2) })
		falsehoods["no entries"] = withEntries(func(m update) { m.Entries = nil })
		falsehoods["an older update"] = withEntries(func(m update) { proto.Reset(m); proto.Merge(m, early[0]) })
		falsehoods["a chain from nowhere"] = about(func(m update) bool {
			return len(m.GetOwners()) > 0 && always(func(m update) { m.Owners[0].Chained = true })(m)
		})
		falsehoods["no entry"] = withEntries(func(m update) { m.Entries = m.GetEntries()[1:] })
		falsehoods["no memo"] = withEntries(func(m update) { withhold(m.Entries[0]) })
		follow := func(name string, alice handle) answer {
			follower := alice.follow("", alices)
			defer follower.close()
			got, failure := follower.upTo(truth[len(truth)-1].Index)
			if wantStart(t, name, got, truth); failure.Error != "" && failure.Error != unverified && failure.Error != retry {
				t.Errorf("%s: the client believes %+v", name, failure)
			}
			return failure
		}
		l.tellEach(b, d, folder, falsehoods, func(name string, alice handle) answer {
			streams := l.streams.Load()
			a := follow(name, alice)
			if a.Error == "" && l.streams.Load() > streams+1 {
				a.Error = unverified // It has left the stream, and got the truth from the history.
			}
			return a
		})

		// No proof shows that an entry is another owner's legs, so the client must ask the voters.
		l.tell(func(m proto.Message) error { always(hide)(m); return nil })
		if a := follow("a payment as another's legs", d.connect(folder)); a.Error == retry {
			t.Errorf("the voters are up, and the client gives %+v", a)
		}
	})
}

func TestAVoterAloneFalsifiesNoPayment(t *testing.T) {
	type response = *tallyv1.SubmitStreamResponse
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		l, folder := b.lyingVoters()
		alice := d.connect(folder)
		heard := l.overhear(func() { d.must(alice.pay(rent("honest"))) })
		earlier := ofType[response](heard)[slices.IndexFunc(ofType[response](heard), saves)]

		falsehoods := nudges(heard, `^SubmitStreamResponse\.(certificate|outcomes\.index)`)
		falsehoods["another proof"] = about(func(m response) bool { // The voter chooses between the two kinds.
			for _, f := range fieldsOf(m) {
				if f.path == "joint_proof" || f.path == "outcomes.proof" {
					f.nudge()
				}
			}
			return saves(m)
		})
		falsehoods["no proof"] = about(func(m response) bool {
			return saves(m) && always(func(m response) { m.JointProof, m.Outcomes[0].Proof = nil, nil })(m)
		})
		falsehoods["no certificate"] = about(func(m response) bool { m.Certificate = nil; return saves(m) })
		falsehoods["another payment's receipt"] = about(func(m response) bool {
			if saves(m) {
				m.Certificate, m.JointProof = earlier.GetCertificate(), earlier.GetJointProof()
				m.Outcomes[0].Index, m.Outcomes[0].Proof = earlier.Outcomes[0].GetIndex(), earlier.Outcomes[0].GetProof()
			}
			return saves(m)
		})
		l.tellEach(b, d, folder, falsehoods, func(name string, alice handle) answer {
			a := alice.pay(rent(name))
			if a.Error != unknown && a.Error != retry {
				t.Errorf("%s: the client gives %+v", name, a)
			}
			return a
		})

		// The receipt is true, and the result that comes with it is not.
		for _, confirmed := range []bool{true, false} {
			l.tell(func(m proto.Message) error {
				if m, ok := m.(response); ok {
					if saves(m) {
						m.Outcomes[0].Result[1] ^= byte(ledger.Overdraft)
					}
					if !confirmed {
						m.Confirmations = nil
					}
				}
				return nil
			})
			d.wantError("an overdraft that is called booked", alice.pay(rent(fmt.Sprint("large ", confirmed)).with(func(p *payment) { p.Amount = 2 * funds })), refused, "overdraft")
			d.must(alice.pay(rent(fmt.Sprint("called refused ", confirmed))))
		}
	})
}

func saves(m *tallyv1.SubmitStreamResponse) bool {
	return len(m.GetOutcomes()) > 0 && m.GetOutcomes()[0].GetRefusal() == tallyv1.Refusal_REFUSAL_UNSPECIFIED
}

// withhold replaces an attachment by its hash, which leaves the entry's leaf as it is.
func withhold(e *tallyv1.Entry) {
	hash := sha256.Sum256(e.GetAttachment())
	e.Attachment, e.AttachmentSize, e.AttachmentHash = nil, uint32(len(e.GetAttachment())), hash[:]
}

func hide(m *tallyv1.GetHistoryResponse) {
	e := m.GetEntries()[0]
	m.Entries[0], m.Movements[0].Hidden = &tallyv1.Entry{Index: e.GetIndex(), Proof: e.GetProof(), ResultProof: e.GetResultProof()}, true
}

func (b *bank) ledgerAs(user string) tallyv1connect.LedgerServiceClient {
	_, party := b.Party(user)
	web := party.Transport(nil).HTTPClient()
	b.t.Cleanup(web.CloseIdleConnections)
	return tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+b.Voters[0].Address)))
}

// recordUpdates follows alice's account from after one entry until after the last that move books. It returns the stream, and all postings so far.
func (b *bank) recordUpdates(after uint64, move func() uint64) (recording []*tallyv1.FollowResponse, _ []answer) {
	stream := logtest.Must(b.ledgerAs("alice").Follow(b.Context(), &tallyv1.FollowRequest{Accounts: []uint64{alices}, MinIndex: after + 1, Attachments: true}))
	defer func() { _ = stream.Close() }()
	var m *tallyv1.FollowResponse
	pass := func(index uint64) {
		for m.GetState().GetSize() <= index {
			if m = logtest.Must(stream.Receive()); m.GetState() != nil {
				recording = append(recording, m)
			}
		}
	}
	pass(after)
	last := move()
	pass(last)
	return append(recording, &tallyv1.FollowResponse{Certificate: recording[len(recording)-1].GetCertificate()}), b.postings(last, alices)
}
