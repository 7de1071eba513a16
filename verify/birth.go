package verify

import "bytes"

// A mark at the start of a genesis's nonce names the rules that its voters put in force before any command. A field of
// its own would make the file unreadable to receipt checkers that have no need to know. Every mark begins with that of
// rules 2, which is all that a client needs to demand proofs from the first entry on.

// numberedMark and one byte with the rules' number are the mark from rules 6 on, which leaves 15 random bytes.
// It departs from the mark of rules 3, so only a nonce of rules 1 or 2 can hit it, and at most one in 2^64.
const numberedMark = "rules 2\nborn in "

// spelledMarks are the marks up to rules 5, which left no room for another.
var spelledMarks = [...]string{
	FirstRules:  "",
	SecondRules: "rules 2\n",
	ThirdRules:  "rules 2\nrules 3\n",
	FourthRules: "rules 2\nrules 3\nand 4\n",
	FifthRules:  "rules 2\nrules 3\nand 4\n& 5\n",
}

func birthRules(nonce Hash) uint64 {
	if rest, numbered := bytes.CutPrefix(nonce[:], []byte(numberedMark)); numbered && rest[0] >= SixthRules {
		return uint64(rest[0])
	}
	rules := uint64(FifthRules)
	for !bytes.HasPrefix(nonce[:], []byte(spelledMarks[rules])) {
		rules--
	}
	return rules
}

func markBirth(random Hash, rules uint64) Hash {
	mark := append([]byte(numberedMark), byte(rules))
	if rules < SixthRules {
		mark = []byte(spelledMarks[rules])
	}
	copy(random[:], mark)
	for birthRules(random) != rules { // The random bytes have spelled the rest of a later mark.
		random[len(mark)]++
	}
	return random
}

// NewNonce makes the nonce of a new cluster that starts under Rules, from random bytes.
func NewNonce(random Hash) Hash { return markBirth(random, Rules) }

// SuccessorNonce makes the nonce of this cluster's successor from random bytes. It has the same BirthRules,
// since it inherits the entry that put them in force.
func (g Genesis) SuccessorNonce(random Hash) Hash { return markBirth(random, g.BirthRules()) }

// BirthRules are the rules that the cluster's voters put in force before any command. Later ones wait for its operator.
// They are above Rules if a later release made the genesis.
func (g Genesis) BirthRules() uint64 { return birthRules(g.Nonce) }

// BornSwitched reports whether the cluster starts under rules 2 or later.
func (g Genesis) BornSwitched() bool { return g.BirthRules() > FirstRules }
