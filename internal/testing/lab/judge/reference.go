package judge

import (
	"math"

	"tally/internal/testing/lab/record"
	"tally/ledger"
)

// reference is the ledger's rules written as plainly as possible. It shares only the
// encodings of commands and results with the product's ledger.
type reference struct {
	issuer   string
	accounts accountTable
	// owners numbers the owners' names from one, which keeps ten million accounts small.
	owners map[string]uint32
	// histories holds the newest entries of the accounts that remember was given.
	histories map[uint64]*history
}

type account struct {
	balance int64
	last    uint64
	owner   uint32
	issuing bool
}

// accountsPerPage keeps the table of pages in the processor's cache. A map of single accounts takes minutes to fill with 100 million.
const accountsPerPage = 1024

// accountTable holds neighbouring numbers together. An account with no owner is not open.
type accountTable map[uint64]*[accountsPerPage]account

func (all accountTable) get(number uint64) (a account, open bool) {
	if page := all[number/accountsPerPage]; page != nil {
		a = page[number%accountsPerPage]
	}
	return a, a.owner != 0
}

func (all accountTable) set(number uint64, a account) {
	page := all[number/accountsPerPage]
	if page == nil {
		page = new([accountsPerPage]account)
		all[number/accountsPerPage] = page
	}
	page[number%accountsPerPage] = a
}

func newReference(issuer string) *reference {
	return &reference{issuer: issuer, accounts: accountTable{}, owners: map[string]uint32{}, histories: map[uint64]*history{}}
}

// history is a ring of an account's newest entries.
type history struct {
	count uint64
	steps [record.HistoryDepth]record.Step
}

func (h *history) newestFirst() (steps []record.Step) {
	for age := range min(h.count, record.HistoryDepth) {
		steps = append(steps, h.steps[(h.count-1-age)%record.HistoryDepth])
	}
	return steps
}

func (r *reference) remember(number uint64) { r.histories[number] = new(history) }

// apply gives the encoded result of the command in one entry.
func (r *reference) apply(entry record.Step, submitter string, command []byte) []byte {
	parsed, err := ledger.ParseCommand(command)
	result := ledger.Result{Code: ledger.Malformed}
	if transfer, ok := parsed.(ledger.Transfer); ok && err == nil {
		result = r.transfer(entry, submitter, transfer)
	}
	if referenced, ok := parsed.(ledger.Referenced); ok { // The load never uses a reference twice.
		transfer, _ := referenced.Command.(ledger.Transfer)
		const secondEncoding, otherFields = 2, 24
		return append([]byte{secondEncoding, byte(r.transfer(entry, submitter, transfer).Code)}, make([]byte, otherFields)...)
	}
	if open, ok := parsed.(ledger.Open); ok && err == nil {
		result = r.open(entry, submitter, open)
	}
	return result.Encode()
}

func (r *reference) transfer(entry record.Step, submitter string, t ledger.Transfer) ledger.Result {
	to, open := r.accounts.get(t.To)
	switch refusal := r.refuseDebit(submitter, t.From, t.Amount); {
	case t.Amount <= 0 || t.From == t.To:
		return ledger.Result{Code: ledger.Invalid}
	case !open:
		return ledger.Result{Code: ledger.NoAccount}
	case refusal != ledger.OK:
		return ledger.Result{Code: refusal}
	case to.balance > math.MaxInt64-t.Amount:
		return ledger.Result{Code: ledger.Overflow}
	}
	return ledger.Result{Debited: r.post(entry, t.From, -t.Amount), Credited: r.post(entry, t.To, t.Amount)}
}

func (r *reference) open(entry record.Step, submitter string, o ledger.Open) (result ledger.Result) {
	owner, count := o.Owner, uint64(o.Count)
	if owner == "" {
		owner = submitter
	}
	if o.Amount < 0 || count > ledger.MaxOpen {
		return ledger.Result{Code: ledger.Invalid}
	}
	if submitter != r.issuer && (o.Issuing || count > 1 || owner != submitter) {
		return ledger.Result{Code: ledger.Denied}
	}
	for i := range count {
		if _, exists := r.accounts.get(o.Account + i); exists {
			return ledger.Result{Code: ledger.Exists}
		}
	}
	if o.Amount > math.MaxInt64/int64(count) {
		return ledger.Result{Code: ledger.Overflow}
	}
	if total := o.Amount * int64(count); total > 0 {
		if refusal := r.refuseDebit(submitter, o.From, total); refusal != ledger.OK {
			return ledger.Result{Code: refusal}
		}
		result.Debited = r.post(entry, o.From, -total)
	}
	if r.owners[owner] == 0 {
		r.owners[owner] = uint32(len(r.owners) + 1)
	}
	opened := account{balance: o.Amount, last: entry.Index, owner: r.owners[owner], issuing: o.Issuing}
	for i := range count {
		r.accounts.set(o.Account+i, opened)
		r.note(entry, o.Account+i)
	}
	return result
}

func (r *reference) refuseDebit(submitter string, number uint64, amount int64) ledger.Code {
	from, open := r.accounts.get(number)
	switch {
	case !open:
		return ledger.NoAccount
	case from.owner != r.owners[submitter]:
		return ledger.Denied
	case !from.issuing && from.balance < amount:
		return ledger.Overdraft
	case from.balance < math.MinInt64+amount:
		return ledger.Overflow
	}
	return ledger.OK
}

// post changes a balance, and gives the entry that touched the account before.
func (r *reference) post(entry record.Step, number uint64, amount int64) (previous uint64) {
	a, _ := r.accounts.get(number)
	previous, a.last, a.balance = a.last, entry.Index, a.balance+amount
	r.accounts.set(number, a)
	r.note(entry, number)
	return previous
}

func (r *reference) note(entry record.Step, number uint64) {
	if h := r.histories[number]; h != nil {
		h.steps[h.count%record.HistoryDepth] = entry
		h.count++
	}
}

func (r *reference) total() (sum int64) {
	for _, page := range r.accounts {
		for _, a := range page {
			sum += a.balance
		}
	}
	return sum
}
