package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

const proofVectorsPath = "testdata/proofs.json"

// proofVectors are in the API's JSON, since that is how other implementations meet them.
type proofVectors struct {
	Genesis verify.Genesis  `json:"genesis"`
	State   json.RawMessage `json:"state"`
	Proofs  []proofVector   `json:"proofs"`
}

type proofVector struct {
	Type      string          `json:"type"`
	Name      string          `json:"name"`
	Valid     bool            `json:"valid"`
	Index     uint64          `json:"index,omitempty"`
	Challenge []byte          `json:"challenge,omitempty"`
	Proof     json.RawMessage `json:"proof"`
}

// books is a short ledger that crosses the switch, with all that its nodes would hold.
type books struct {
	*logtest.Log
	applier    *state.Applier
	outcomes   [][]byte
	results    logtest.Tree
	frontier   verify.Frontier
	checkpoint *state.Checkpoint
	proof      verify.StateProof
	vectors    []proofVector
}

// The entries that the vectors are about.
const oldOpen, switchAt, opened, paid, refused, barrierAt = 0, 1, 2, 4, 5, 6

var challenge = [verify.NonceSize]byte([]byte("sixteen  randoms"))

func challengeTree() []verify.Hash {
	return []verify.Hash{verify.LeafHash(nil), verify.LeafHash(challenge[:]), verify.LeafHash([]byte("the node's"))}
}

func (b *books) add(kind verify.Kind, submitter string, command []byte) {
	index := b.Tree.Size()
	e := verify.Entry{ID: logtest.Entry(int(index)).ID, Kind: kind, Submitter: submitter, Command: command}
	b.Append(e)
	b.outcomes = append(b.outcomes, logtest.Must(b.applier.Apply(index, e, e.Leaf())))
	b.frontier.Push(verify.OutcomeLeaf(b.outcomes[index]))
	b.results.PushHash(verify.OutcomeLeaf(b.outcomes[index]))
}

func newBooks() *books {
	b := &books{Log: logtest.New("vectors"), applier: state.NewApplier(ledger.New(logtest.Issuer))}
	book := func(c ledger.Command) { b.add(verify.KindCommand, logtest.Issuer, c.Encode()) }
	amend := func(changes ...verify.Change) {
		b.add(verify.KindFacts, "a", verify.Amendment{Changes: changes}.Append(nil))
	}
	book(ledger.Open{Account: 1, Issuing: true})
	amend(b.applier.Facts().UpgradeTo(verify.SecondRules, 2, logtest.Start, verify.Hash([]byte("the secret of the vectors' books")))...)
	book(ledger.Open{Account: 100, Count: 6, Amount: 50, From: 1})
	amend(state.TimeChange(logtest.Start+3), b.applier.Facts().Get(verify.FactBounds, "holds").Set(verify.Number(9)))
	book(ledger.Transfer{From: 100, To: 101, Amount: 20})
	book(ledger.Transfer{From: 100, To: 101, Amount: 31})
	root := verify.Fold(challengeTree())
	b.add(verify.KindBarrier, "b", slices.Concat([]byte("another's nonce!"), root[:verify.NonceSize]))

	size := b.Tree.Size()
	b.checkpoint = logtest.Must(b.applier.Freeze(size))
	manifest := logtest.Must(snapshot.Describe(b.Tree.Frontier(size), b.frontier, b.checkpoint, new(state.Hasher)))
	b.proof = verify.StateProof{State: logtest.Must(manifest.State()), Layout: manifest.Layout()}
	b.add(verify.KindCheckpoint, "a", nil)
	for _, seat := range []string{"a", "c"} {
		b.add(verify.KindStateHash, seat, verify.Claim{Size: size, Hash: b.proof.State.Hash()}.Append(nil))
	}
	b.proof.Certificate = b.Certificate()
	for i := range b.proof.Witnesses {
		index := size + 1 + uint64(i)
		b.proof.Witnesses[i] = verify.Witness{ID: b.Entries[index].ID, Seat: b.Entries[index].Submitter, Index: index, Proof: b.Receipt(index).Proof}
	}
	return b
}

func apiJSON(m proto.Message) json.RawMessage { return logtest.Must(protojson.Marshal(m)) }

// vary adds a true proof, and one false one for each change.
func vary[M proto.Message](b *books, v proofVector, truth M, changes ...change[M]) {
	v.Valid, v.Proof = true, apiJSON(truth)
	b.vectors = append(b.vectors, v)
	for _, c := range changes {
		lie, m := v, proto.CloneOf(truth)
		c.make(m)
		lie.Name, lie.Valid, lie.Proof = v.Name+", with "+c.name, false, apiJSON(m)
		b.vectors = append(b.vectors, lie)
	}
}

type change[M any] struct {
	name string
	make func(M)
}

func (b *books) varyState() {
	type m = *tallyv1.StateProof
	vary(b, proofVector{Type: "state", Name: "the state"}, proofpb.FromState(b.proof), []change[m]{
		{"another time", func(p m) { p.Layout.TimeMs++ }},
		{"a longer table", func(p m) { p.Layout.Tables[0].Rows++ }},
		{"a table left out", func(p m) { p.Layout.Tables = p.GetLayout().GetTables()[1:] }},
		{"other results", func(p m) { p.ResultsRoot[0] ^= 1 }},
		{"one seat twice", func(p m) { p.Witnesses[1] = p.GetWitnesses()[0] }},
	}...)
}

func (b *books) varyRows() {
	type m = *tallyv1.RowProof
	for _, table := range b.proof.Layout.Tables {
		vary(b, proofVector{Type: "row", Name: "the last row of " + table.Name}, proofpb.FromRow(logtest.Must(b.checkpoint.Prove(table.Name, machine.Slot(table.Rows-1)))))
	}
	vary(b, proofVector{Type: "row", Name: "account 100"}, proofpb.FromRow(logtest.Must(b.checkpoint.Prove("accounts", 1))), []change[m]{
		{"another balance", func(p m) { p.Row[23]++ }},
		{"another salt", func(p m) { p.Salt[0]++ }},
		{"a byte moved from the row to the salt", func(p m) { p.Salt, p.Row = append(p.Salt, p.GetRow()[0]), p.GetRow()[1:] }},
		{"another slot", func(p m) { p.Slot++ }},
		{"another table", func(p m) { p.Table = "gaps" }},
		{"a table that is not listed", func(p m) { p.Table = "other" }},
	}...)
}

func (b *books) outcome(index uint64) (verify.Outcome, []verify.Hash) {
	return verify.ParseOutcome(b.outcomes[index]), b.results.Inclusion(index, b.proof.State.Size)
}

func (b *books) varyOutcomes() {
	type m = *tallyv1.OutcomeProof
	proof := func(index uint64) m {
		o, path := b.outcome(index)
		return proofpb.FromOutcome(verify.OutcomeProof{Result: o.Result, Stamp: o.Stamp(), Path: path})
	}
	vary(b, proofVector{Type: "outcome", Name: "a result from before the switch", Index: oldOpen}, proof(oldOpen))
	vary(b, proofVector{Type: "outcome", Name: "the switch", Index: switchAt}, proof(switchAt))
	vary(b, proofVector{Type: "outcome", Name: "an overdraft", Index: refused}, proof(refused), []change[m]{
		{"the result ok", func(p m) { p.Result[1] = 0 }},
		{"another time", func(p m) { p.Stamp.TimeMs++ }},
		{"no stamp", func(p m) { p.Stamp = nil }},
	}...)
}

func (b *books) varyLines() {
	type m = *tallyv1.LineProof
	proof := func(index, account uint64) m {
		o, path := b.outcome(index)
		p, _ := o.ProveLine(account, path)
		return proofpb.FromLineProof(p)
	}
	vary(b, proofVector{Type: "line", Name: "six accounts opened", Index: opened}, proof(opened, 103))
	vary(b, proofVector{Type: "line", Name: "a debit", Index: paid}, proof(paid, 100), []change[m]{
		{"another balance", func(p m) { p.Line.Balance++ }},
		{"another link", func(p m) { p.Line.Previous-- }},
		{"another account", func(p m) { p.Line.Account++ }},
		{"another time", func(p m) { p.TimeMs++ }},
		{"another place", func(p m) { p.Place++ }},
	}...)
}

func (b *books) entry(index uint64) *tallyv1.Entry {
	e, o := b.Entries[index], verify.ParseOutcome(b.outcomes[index])
	return &tallyv1.Entry{
		Index: index, Id: e.ID.String(), Kind: tallyv1.Kind(e.Kind), Submitter: e.Submitter, Command: e.Command, Result: o.Result, Stamp: proofpb.FromStamp(o.Stamp()),
	}
}

func (b *books) varyTail() {
	type m = *tallyv1.TailResponse
	const from, to = 3, 6
	vary(b, proofVector{Type: "tail", Name: "three entries"}, &tallyv1.TailResponse{
		Certificate: string(b.Certificate().Note()), First: from, Entries: []*tallyv1.Entry{b.entry(3), b.entry(4), b.entry(5)},
		Frontier: proofpb.List(b.Tree.Frontier(from).Peaks()), Proof: proofpb.List(b.Tree.Consistency(to, b.Tree.Size())),
		State: proofpb.FromState(b.proof), ResultsFrontier: proofpb.List(b.results.Frontier(from).Peaks()),
		ResultsProof: proofpb.List(b.results.Consistency(to, b.proof.State.Size)),
	}, []change[m]{
		{"another command", func(p m) { p.Entries[1].Command[5]++ }},
		{"another result", func(p m) { p.Entries[2].Result[1] = 0 }},
		{"an entry left out", func(p m) { p.Entries = slices.Delete(p.GetEntries(), 1, 2) }},
		{"another start", func(p m) { p.First = 5 }},
		{"an entry under another index", func(p m) { p.Entries[0].Index++ }},
		{"the next entry's result, behind hashes of other lengths", func(p m) {
			p.First, p.Entries = paid, p.GetEntries()[1:2]
			p.Entries[0].Result, p.Entries[0].Stamp = b.entry(refused).GetResult(), b.entry(refused).GetStamp()
			p.Frontier, p.Proof = proofpb.List(b.Tree.Frontier(paid).Peaks()), proofpb.List(b.Tree.Consistency(paid+1, b.Tree.Size()))
			peak, proof := proofpb.List(b.results.Frontier(paid).Peaks())[0], proofpb.List(b.results.Consistency(paid+1, b.proof.State.Size))
			p.ResultsFrontier, p.ResultsProof = [][]byte{slices.Concat(peak, proof[0])}, append([][]byte{slices.Concat(proof[0], proof[1]), {}}, proof[2:]...)
		}},
	}...)
}

func (b *books) varyBarrier() {
	type m = *tallyv1.BarrierResponse
	truth := &tallyv1.BarrierResponse{
		Certificate: string(b.Certificate().Note()), Entry: b.entry(barrierAt), Place: 1, Leaves: 3, Path: proofpb.List(verify.AppendPath(nil, challengeTree(), 1)),
	}
	truth.Entry.Proof, truth.Entry.Stamp = proofpb.List(b.Receipt(barrierAt).Proof), nil
	v := proofVector{Type: "barrier", Name: "a barrier", Challenge: challenge[:]}
	vary(b, v, truth, []change[m]{
		{"another place", func(p m) { p.Place = 0 }},
		{"an entry that is not in the log", func(p m) { p.Entry.Command = p.GetEntry().GetCommand()[verify.NonceSize:] }},
	}...)
	v.Name, v.Challenge, v.Proof = "an earlier read's barrier", bytes.ToUpper(challenge[:]), apiJSON(truth)
	b.vectors = append(b.vectors, v)
}

type factVector struct {
	Fact  verify.Fact   `json:"fact"`
	Place uint64        `json:"place"`
	Path  []verify.Hash `json:"path"`
}

func (b *books) varyFact() {
	p, _ := b.checkpoint.Facts.Prove(verify.FactBounds, "holds")
	truth := factVector{p.Fact, p.Place, p.Path}
	lie := truth
	lie.Fact.Value = verify.Number(10)
	b.vectors = append(b.vectors,
		proofVector{Type: "fact", Name: "a bound", Valid: true, Proof: logtest.Must(json.Marshal(truth))},
		proofVector{Type: "fact", Name: "a bound, with another value", Proof: logtest.Must(json.Marshal(lie))})
}

func TestThePublishedProofsAreWhatThisBuildWrites(t *testing.T) {
	b := newBooks()
	for _, add := range []func(){b.varyState, b.varyRows, b.varyOutcomes, b.varyLines, b.varyTail, b.varyBarrier, b.varyFact} {
		add()
	}
	made := append(logtest.Must(json.MarshalIndent(proofVectors{b.Genesis, apiJSON(proofpb.FromState(b.proof)), b.vectors}, "", " ")), '\n')
	if *update {
		testkit.Must(t, os.WriteFile(proofVectorsPath, made, 0o644))
	}
	if !bytes.Equal(logtest.Must(os.ReadFile(proofVectorsPath)), made) {
		t.Fatal("a format or the ledger's state has changed, which needs a new version; if only vectors were added, run go test ./verify -update")
	}
}

func fromAPI[M proto.Message](raw json.RawMessage, m M) M {
	if err := protojson.Unmarshal(raw, m); err != nil {
		panic(err)
	}
	return m
}

// The client checks tails and barriers, and the Node.js example checks every vector.
func TestThePublishedProofsGetTheirVerdicts(t *testing.T) {
	var v proofVectors
	testkit.Must(t, json.Unmarshal(logtest.Must(os.ReadFile(proofVectorsPath)), &v))
	history, basis := logtest.Must(verify.NewHistory(v.Genesis)), logtest.Must(proofpb.ToState(fromAPI(v.State, new(tallyv1.StateProof))))
	proved := logtest.Must(history.ProveState(basis))
	for _, p := range v.Proofs {
		var malformed, err error
		switch p.Type {
		case "state":
			err = history.CheckState(logtest.Must(proofpb.ToState(fromAPI(p.Proof, new(tallyv1.StateProof)))))
		case "row":
			var row verify.RowProof
			row, malformed = proofpb.ToRow(fromAPI(p.Proof, new(tallyv1.RowProof)))
			_, err = proved.CheckRow(row)
		case "outcome":
			err = proved.CheckOutcome(p.Index, logtest.Must(proofpb.ToOutcome(fromAPI(p.Proof, new(tallyv1.OutcomeProof)))))
		case "line":
			_, err = proved.CheckLine(p.Index, logtest.Must(proofpb.ToLineProof(fromAPI(p.Proof, new(tallyv1.LineProof)))))
		case "fact":
			fact := verify.FactProof{State: basis}
			testkit.Must(t, json.Unmarshal(p.Proof, &fact))
			_, err = history.CheckFact(fact)
		default:
			continue
		}
		if err = errors.Join(malformed, err); (err == nil) != p.Valid {
			t.Errorf("%s: %v", p.Name, err)
		}
	}
}

func FuzzParseOutcome(f *testing.F) {
	for _, stored := range newBooks().outcomes {
		f.Add(stored)
	}
	f.Fuzz(func(t *testing.T, stored []byte) {
		o := verify.ParseOutcome(stored)
		again := o.Append(nil)
		if leaf := verify.OutcomeLeaf(stored); leaf != o.Stamp().Leaf(o.Result) || leaf != verify.OutcomeLeaf(again) || !bytes.Equal(verify.ResultOf(stored), o.Result) {
			t.Fatalf("%x is read as %+v", stored, o)
		}
	})
}

func FuzzParseAmendment(f *testing.F) {
	fuzzCanonical(f, logtest.Must(verify.ParseAmendment(newBooks().Entries[switchAt].Command)), verify.ParseAmendment, verify.Amendment.Append)
}
