package ledger

import (
	"bytes"

	"tally/verify"
)

// The second release's tally bulk keeps its progress on the sender's machine. All that the ledger sees of one of its
// files is the claim that comes first: a plain open of an empty account, whose number is at least firstClaim.
// Its memo is "tally bulk run " and a token of 26 letters.
const (
	firstClaim    = 1 << 63
	claimMemoSize = 41
)

func (o Open) couldClaimFile() bool {
	return o.Account >= firstClaim && o == Open{Account: o.Account, Count: 1}
}

// IsFileClaim tells by its memo, which the ledger does not see, that a command starts a file of an earlier release's tally bulk.
// Its lines would follow as plain transfers, whatever batches have paid, so from version 4 on voters turn it away.
func IsFileClaim(command, memo []byte) bool {
	if !bytes.HasPrefix(memo, []byte("tally bulk run ")) {
		return false
	}
	parsed, _ := ParseCommand(command)
	o, isOpen := parsed.(Open)
	o.Owner = ""
	return isOpen && o.couldClaimFile()
}

// NameOwner gives the bytes under which the submitter should send a command. They are the same, except that
// an open which version 3 could take for the start of an earlier release's bulk file names its owner.
// From version 4 on it makes no difference.
func NameOwner(command []byte, submitter string) []byte {
	if len(command) < 2 || command[0] != firstEncoding || command[1] != opOpen {
		return command
	}
	parsed, _ := ParseCommand(command)
	if o, isOpen := parsed.(Open); isOpen && o.couldClaimFile() {
		o.Owner = verify.Owner(submitter)
		return o.Encode()
	}
	return command
}

// openClaim keeps the two ways of sending files apart, since neither can see the other's lines.
func (b *book) openClaim(submitter string, o Open) Result {
	if b.nameRow(submitter).u32(nameRoundsAt) != 0 && !b.anyOpen(o.Account, o.Account) {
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
	at := nameMissedAt
	if b.version < 3 {
		at = nameLinesFloorAt
	}
	row(b.names.Write(b.name(owner).at)).setI64(at, b.step.Time)
}

// claimant gives the name whose file an account may stand for.
func (b *book) claimant(number uint64, balance int64, terms slot) (string, bool) {
	owner := b.termsBySlot[terms].owner
	return owner, number >= firstClaim && balance == 0 && checkName("owner", owner) == nil
}

// noteClaimsOfVersion2 has the next files of each name with a claim vouched for. A file that is begun
// goes on, unless a claim came after its beginning: that run may have paid the lines that are left.
func (b *book) noteClaimsOfVersion2() {
	newest := map[slot]uint64{} // of each name's claims
	for _, r := range used(b.accounts) {
		if r.u64(keyAt) < firstClaim {
			continue
		}
		if owner, claims := b.claimant(r.u64(keyAt), r.i64(accountBalanceAt), r.slot(accountTermsAt)); claims {
			at := b.name(owner).at
			row(b.names.Write(at)).setI64(nameMissedAt, b.step.Time)
			newest[at] = max(newest[at], r.u64(changedAt))
		}
	}
	for at, r := range used(b.files) {
		if newest[r.slot(fileNameAt)] > r.u64(fileBeganAt) {
			row(b.files.Write(at)).setI64(fileFloorAt, -1) // which no floor equals
		}
	}
}
