package verify_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

var update = flag.Bool("update", false, "rewrite the published vectors")

// The file is published for other implementations; spec/formats.md describes it.
const vectorsPath = "testdata/vectors.json"

type vectors struct {
	Genesis     verify.Genesis      `json:"genesis"`
	Cluster     verify.ClusterID    `json:"cluster"`
	NoteKeys    []string            `json:"note_keys"`
	Successor   verify.Genesis      `json:"successor_genesis"`
	SuccessorID verify.ClusterID    `json:"successor_cluster"`
	Leaves      []leafVector        `json:"leaves"`
	Receipts    []receiptVector     `json:"receipts"`
	Consistency []consistencyVector `json:"consistency"`
	State       verify.State        `json:"state"`
	StateHash   verify.Hash         `json:"state_hash"`
}

type entryVector struct {
	ID         verify.ID   `json:"id"`
	Kind       verify.Kind `json:"kind"`
	Submitter  string      `json:"submitter"`
	Command    []byte      `json:"command"`
	Attachment []byte      `json:"attachment"`
}

func vectorOf(e verify.Entry) entryVector {
	return entryVector{e.ID, e.Kind, e.Submitter, append([]byte{}, e.Command...), append([]byte{}, e.Attachment...)}
}

type leafVector struct {
	Entry entryVector `json:"entry"`
	Full  []byte      `json:"full"`
	Leaf  []byte      `json:"leaf"`
	Hash  verify.Hash `json:"hash"`
}

type receiptVector struct {
	Name        string        `json:"name"`
	Valid       bool          `json:"valid"`
	Successor   bool          `json:"successor"`
	Handovers   [][]byte      `json:"handovers"`
	Entry       entryVector   `json:"entry"`
	Index       uint64        `json:"index"`
	Certificate string        `json:"certificate"`
	Proof       []verify.Hash `json:"proof"`
}

type consistencyVector struct {
	Valid   bool          `json:"valid"`
	OldSize uint64        `json:"old_size"`
	OldRoot verify.Hash   `json:"old_root"`
	Size    uint64        `json:"size"`
	Root    verify.Hash   `json:"root"`
	Proof   []verify.Hash `json:"proof"`
}

func receiptOf(name string, log *logtest.Log, index uint64) receiptVector {
	v := receiptVector{
		Name: name, Valid: true, Successor: log.Genesis.Base != nil, Handovers: [][]byte{}, Entry: vectorOf(log.Entries[index]),
		Index: index, Certificate: string(log.Certificate().Note()), Proof: log.Receipt(index).Proof,
	}
	for _, h := range log.Handovers {
		v.Handovers = append(v.Handovers, h.Append(nil))
	}
	return v
}

func goodReceipts() []receiptVector {
	log := logtest.New("vectors")
	log.Fill(1)
	good := []receiptVector{receiptOf("the only entry", log, 0)}
	log.Readmit(2)
	good = append(good, receiptOf("under the certificate that hands over", log, 0))
	successor := twoChanges().Successor()
	successor.Readmit(2)
	successor.Fill(1)
	cosigned := receiptOf("with a witness's signature first", twoChanges(), 10)
	cosigned.Certificate = strings.Replace(cosigned.Certificate, "\n\n", "\n\n— witness.example/w1 "+strings.Repeat("d2l0", 25)+"\n", 1)
	return append(good,
		receiptOf("the last entry, two memberships later", twoChanges(), 10),
		receiptOf("an old entry under a new membership", twoChanges(), 1),
		receiptOf("an inherited entry in a successor", successor, 5),
		cosigned)
}

func badReceipts() (bad []receiptVector) {
	log := twoChanges()
	add := func(name string, change func(*receiptVector)) {
		v := receiptOf(name, log, 8)
		change(&v)
		v.Valid = false
		bad = append(bad, v)
	}
	under := func(name string, c verify.Certificate) {
		add(name, func(v *receiptVector) { v.Certificate = string(c.Note()) })
	}
	edit := func(name, from, to string) {
		add(name, func(v *receiptVector) { v.Certificate = strings.Replace(v.Certificate, from, to, 1) })
	}
	add("another command", func(v *receiptVector) { v.Entry.Command[0] ^= 1 })
	add("another attachment", func(v *receiptVector) { v.Entry.Attachment[0] ^= 1 })
	add("another submitter", func(v *receiptVector) { v.Entry.Submitter = "mallory" })
	add("another index", func(v *receiptVector) { v.Index++ })
	add("an index past the end", func(v *receiptVector) { v.Index += 16 })
	add("a flipped proof", func(v *receiptVector) { v.Proof[1] = flipped(v.Proof[1]) })
	add("a short proof", func(v *receiptVector) { v.Proof = v.Proof[1:] })
	add("a long proof", func(v *receiptVector) { v.Proof = append(v.Proof, v.Proof[0]) })
	add("a missing last handover", func(v *receiptVector) { v.Handovers = v.Handovers[:1] })
	add("a skipped handover", func(v *receiptVector) { v.Handovers = v.Handovers[1:] })
	add("a handover with a flipped proof", func(v *receiptVector) { v.Handovers[1][len(v.Handovers[1])-1] ^= 1 })
	add("a handover that the new membership signed", func(v *receiptVector) {
		h := log.Handovers[1]
		h.Certificate = signed(h.Certificate.Tail, 1, 1)
		v.Handovers[1] = h.Append(nil)
	})
	add("a certified handover that skips a generation", func(v *receiptVector) {
		next := log.Next(0)
		next.Seats[0].Generation++
		h := handoverTo(log, next)
		fork := log.Fork()
		fork.Append(next.Entry())
		v.Handovers, v.Certificate, v.Proof = append(v.Handovers, h.Append(nil)), string(h.Certificate.Note()), fork.Receipt(8).Proof
	})
	add("one signature", func(v *receiptVector) { v.Certificate = v.Certificate[:strings.LastIndex(v.Certificate, "— ")] })
	add("an old epoch with no proof to the newest", func(v *receiptVector) {
		v.Entry, v.Index = vectorOf(log.Entries[0]), 0
		v.Certificate, v.Proof = string(log.Blocks[0].Certificate.Note()), log.Tree.Inclusion(0, 3)
	})
	add("an ancestor's certificate past the base", func(v *receiptVector) {
		fork := log.Fork()
		fork.Fill(1)
		v.Successor, v.Handovers, v.Certificate, v.Proof = true, [][]byte{}, string(fork.Certificate().Note()), fork.Receipt(8).Proof
	})
	edit("a changed time", "time 1", "time 2")
	edit("a number with a leading zero", "epoch 2", "epoch 02")
	retired, other := log.Tail, log.Tail
	retired.Epoch, other.Cluster = 0, logtest.New("other").Genesis.ID()
	under("one seat twice", log.Certify(log.Tail, 1, 1))
	under("an old generation", signed(log.Tail, 0, 1))
	under("two retired voters past their epoch", signed(retired, 0, 0))
	under("another cluster with the same keys", log.Certify(other, 0, 1))
	return bad
}

func makeVectors() vectors {
	log := twoChanges()
	v := vectors{
		Genesis: log.Genesis, Cluster: log.Genesis.ID(), Successor: log.Successor().Genesis, SuccessorID: log.Successor().Genesis.ID(),
		Receipts: slices.Concat(goodReceipts(), badReceipts()),
		State:    verify.State{Size: 11, Log: log.Tail.Root, Results: verify.LeafHash(nil), Machine: verify.MachineHash(0, nil)},
	}
	v.StateHash = v.State.Hash()
	for seat := range verify.Seats {
		v.NoteKeys = append(v.NoteKeys, log.Genesis.Membership.NoteKey(seat))
	}
	bare := verify.Entry{ID: logtest.Entry(0).ID, Kind: verify.KindCommand, Submitter: "zoë", Command: []byte{0, 255}}
	claim := verify.Entry{Kind: verify.KindStateHash, Submitter: "a", Command: verify.Claim{Size: 11, Hash: v.StateHash}.Append(nil)}
	for _, e := range []verify.Entry{log.Entries[0], bare, log.Entries[3], claim} {
		v.Leaves = append(v.Leaves, leafVector{vectorOf(e), e.Append(nil), e.AppendLeaf(nil), e.Leaf()})
	}
	for _, old := range []uint64{0, 4, 7, 11} {
		good := consistencyVector{true, old, log.Tree.Frontier(old).Root(), 11, log.Tail.Root, log.Tree.Consistency(old, 11)}
		otherRoot, long := good, good
		otherRoot.Valid, otherRoot.OldRoot = false, flipped(good.OldRoot)
		long.Valid, long.Proof = false, append(slices.Clone(good.Proof), good.Root)
		v.Consistency = append(v.Consistency, good, otherRoot, long)
	}
	return v
}

// Signed and hashed bytes must never change within a version, or old receipts stop verifying.
func TestThePublishedVectorsAreWhatThisBuildWrites(t *testing.T) {
	made := append(logtest.Must(json.MarshalIndent(makeVectors(), "", " ")), '\n')
	if *update {
		if err := os.WriteFile(vectorsPath, made, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(logtest.Must(os.ReadFile(vectorsPath)), made) {
		t.Fatal("a format has changed, which needs a new version; if only vectors were added, run go test ./verify -update")
	}
}

func TestThePublishedVectorsGetTheirVerdicts(t *testing.T) {
	var v vectors
	if err := json.Unmarshal(logtest.Must(os.ReadFile(vectorsPath)), &v); err != nil {
		t.Fatal(err)
	}
	for _, r := range v.Receipts {
		if err := r.check(v); (err == nil) != r.Valid {
			t.Errorf("%s: %v", r.Name, err)
		}
	}
	for i, c := range v.Consistency {
		if err := verify.CheckConsistency(c.OldSize, c.OldRoot, c.Proof, c.Size, c.Root); (err == nil) != c.Valid {
			t.Errorf("consistency vector %d: %v", i, err)
		}
	}
}

func (r receiptVector) check(v vectors) error {
	if r.Successor {
		v.Genesis = v.Successor
	}
	var handovers []verify.Handover
	for _, raw := range r.Handovers {
		handovers = append(handovers, logtest.Must(verify.ParseHandover(raw)))
	}
	history, err := verify.NewHistory(v.Genesis, handovers...)
	if err != nil {
		return err
	}
	certificate, err := verify.ParseNote([]byte(r.Certificate))
	if err != nil {
		return err
	}
	e := r.Entry
	entry := verify.Entry{ID: e.ID, Kind: e.Kind, Submitter: e.Submitter, Command: e.Command, Attachment: e.Attachment}
	return history.CheckReceipt(verify.Receipt{Index: r.Index, Certificate: certificate, Proof: r.Proof}, entry.Leaf())
}
