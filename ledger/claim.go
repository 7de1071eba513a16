package ledger

// The second release's tally bulk keeps its progress on the sender's machine. All that the ledger sees of one of its
// files is the claim that comes first: a plain open of an empty account, whose number is at least firstClaim.
const firstClaim = 1 << 63

func (o Open) couldClaimFile() bool {
	return o.Account >= firstClaim && o == Open{Account: o.Account, Count: 1}
}

// openClaim keeps the two ways of sending files apart, since neither can see the other's lines.
func (b *book) openClaim(submitter string, o Open) Result {
	if b.nameRow(submitter).u32(nameRoundsAt) != 0 && !b.index.overlaps(o.Account, o.Account) {
		return Result{Code: Denied}
	}
	result := b.open(submitter, o)
	if result.Code == OK {
		b.missLines(submitter)
	}
	return result
}

// missLines notes that a name has sent lines up to now which the ledger does not know.
func (b *book) missLines(owner string) {
	row(b.names.Write(b.name(owner).at)).setI64(nameLinesFloorAt, b.step.Time)
}

// claimant gives the name whose file an account may stand for.
func (b *book) claimant(number uint64, balance int64, terms slot) (string, bool) {
	owner := b.termsBySlot[terms].owner
	return owner, number >= firstClaim && balance == 0 && checkName("owner", owner) == nil
}
