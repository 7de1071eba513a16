package verify

// MaxLines is the most lines that one entry may have.
const MaxLines = 4096

// Line is what one entry did to one account. An entry has at most one for each.
type Line struct {
	Account uint64 `json:"account"`
	// Previous is the index of the entry that changed the account before this one, or zero.
	Previous uint64 `json:"previous"`
	Change   int64  `json:"change"`
	// Balance and Held are the account's after the entry.
	Balance int64 `json:"balance"`
	Held    int64 `json:"held"`
}
