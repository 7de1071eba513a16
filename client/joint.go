package client

import (
	"sync"

	"tally/verify"
)

// joint gathers the receipts of one response that its joint proof stands for.
type joint struct {
	places  []int // among the answers
	entries []verify.Included
	proof   []verify.Hash
}

var joints = sync.Pool{New: func() any { return new(joint) }}

func (j *joint) add(place int, r *Receipt) {
	j.places, j.entries = append(j.places, place), append(j.entries, verify.Included{Index: r.Index, Leaf: r.Leaf})
}

// check verifies them all, and gives each the proof that it would have had alone.
func (j *joint) check(answers []answer, raw []byte, c *verify.Certificate) (err error) {
	if len(j.entries) == 0 {
		return nil
	}
	if j.proof, err = appendHashes(j.proof[:0], raw); err != nil {
		return err
	}
	if err := verify.CheckJoint(j.entries, j.proof, c.Size, c.Root); err != nil {
		return err
	}
	for i, place := range j.places {
		answers[place].receipt.Proof = j.entries[i].Proof
	}
	return nil
}

func (j *joint) release() {
	clear(j.entries)
	j.places, j.entries = j.places[:0], j.entries[:0]
	joints.Put(j)
}
