package conformance_test

// request is one line to a driver. README.md says which operation uses which fields.
type request struct {
	ID     uint64 `json:"id,string"`
	Op     string `json:"op"`
	Handle uint64 `json:"handle,string,omitempty"`

	Folder    string `json:"folder,omitempty"`
	TimeoutMS int64  `json:"timeout_ms,string,omitempty"`

	payment
	// Command is a LedgerCommand, as protobuf.
	Command []byte `json:"command,omitempty"`
	// Fields stands in for it, as JSON.
	Fields string `json:"fields,omitempty"`
	Under  string `json:"under,omitempty"`
	File   bool   `json:"file,omitempty"`

	Account  uint64   `json:"account,string,omitempty"`
	MinIndex uint64   `json:"min_index,string,omitempty"`
	Accounts []string `json:"accounts,omitempty"`
	Cursor   string   `json:"cursor,omitempty"`

	Count  int   `json:"count,string,omitempty"`
	Window int   `json:"window,string,omitempty"`
	GapNS  int64 `json:"gap_ns,string,omitempty"`

	check
}

type payment struct {
	From      uint64 `json:"from,string,omitempty"`
	To        uint64 `json:"to,string,omitempty"`
	Amount    int64  `json:"amount,string,omitempty"`
	Reference string `json:"reference,omitempty"`
	DateMS    int64  `json:"date_ms,string,omitempty"`
	Payee     string `json:"payee,omitempty"`
	Asset     string `json:"asset,omitempty"`
	Memo      string `json:"memo,omitempty"`
	After     uint64 `json:"after,string,omitempty"`
}

// check is one proof, with all that it rests on.
type check struct {
	Type        string   `json:"type,omitempty"`
	Genesis     string   `json:"genesis,omitempty"`
	Handovers   [][]byte `json:"handovers,omitempty"`
	State       []byte   `json:"state,omitempty"`
	Attestation []byte   `json:"attestation,omitempty"`
	Proof       []byte   `json:"proof,omitempty"`
	Index       uint64   `json:"index,string,omitempty"`
	Challenge   []byte   `json:"challenge,omitempty"`

	OldSize uint64 `json:"old_size,string,omitempty"`
	OldRoot []byte `json:"old_root,omitempty"`
	Size    uint64 `json:"size,string,omitempty"`
	Root    []byte `json:"root,omitempty"`

	FactType uint8  `json:"fact_type,string,omitempty"`
	Key      string `json:"key,omitempty"`
	Value    []byte `json:"value,omitempty"`
	Place    uint64 `json:"place,string,omitempty"`
}

// The kinds of error.
const (
	refused    = "refused"
	waiting    = "waiting"
	retry      = "retry"
	unknown    = "unknown"
	unverified = "unverified"
	invalid    = "invalid"
	bug        = "bug"
)

// answer is one line from a driver.
type answer struct {
	ID      uint64 `json:"id,string"`
	Error   string `json:"error"`
	Code    string `json:"code"`
	Message string `json:"message"`

	Text      string     `json:"text"`
	Index     uint64     `json:"index,string"`
	Duplicate bool       `json:"duplicate"`
	Decimals  string     `json:"decimals"`
	Account   account    `json:"account"`
	Movements []movement `json:"movements"`
	WaitsUS   []int      `json:"waits_us"`
}

type account struct {
	Number  uint64 `json:"number,string"`
	Owner   string `json:"owner"`
	Asset   string `json:"asset"`
	Balance int64  `json:"balance,string"`
	Held    int64  `json:"held,string"`
	Credit  int64  `json:"credit,string"`
	Issuing bool   `json:"issuing"`
	Frozen  bool   `json:"frozen"`
	Closed  bool   `json:"closed"`
	Last    uint64 `json:"last,string"`
}

type movement struct {
	Account      uint64 `json:"account,string"`
	TimeMS       int64  `json:"time_ms,string"`
	Change       int64  `json:"change,string"`
	Balance      int64  `json:"balance,string"`
	Held         int64  `json:"held,string"`
	Hidden       bool   `json:"hidden"`
	Submitter    string `json:"submitter"`
	Reference    string `json:"reference"`
	Counterparty string `json:"counterparty"`
	Memo         string `json:"memo"`
	Requester    string `json:"requester"`
}
