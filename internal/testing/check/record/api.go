package record

// These types are the JSON of docs/api.md. One request and one answer serve every method.

// The methods that are recorded.
const (
	Submit           = "LogService/Submit"
	Expect           = "LogService/SubmitStream expect" // one expected leaf, which only a stream can name
	GetCertificate   = "LogService/GetCertificate"
	GetHandovers     = "LogService/GetHandovers"
	GetEntry         = "LogService/GetEntry"
	Lookup           = "LogService/Lookup"
	ProveConsistency = "LogService/ProveConsistency"
	ProveResult      = "LogService/ProveResult"
	Tail             = "LogService/Tail"
	GetBalance       = "LedgerService/GetBalance"
	ListAccounts     = "LedgerService/ListAccounts"
	GetHistory       = "LedgerService/GetHistory"
	Barrier          = "LogService/Barrier"
	FindReference    = "LedgerService/FindReference"
	GetHold          = "LedgerService/GetHold"
	GetMandate       = "LedgerService/GetMandate"
	GetStatus        = "AdminService/GetStatus"
)

// The kinds of entry.
const (
	KindCommand    = "KIND_COMMAND"
	KindOpaque     = "KIND_OPAQUE"
	KindMembership = "KIND_MEMBERSHIP"
	KindBarrier    = "KIND_BARRIER"
	KindCheckpoint = "KIND_CHECKPOINT"
	KindStateHash  = "KIND_STATE_HASH"
	KindFacts      = "KIND_FACTS"
	KindSearch     = "KIND_SEARCH"
	KindRun        = "KIND_RUN"
)

// MaxCommand is the most bytes in a command and its attachment.
const MaxCommand = 1 << 20

// Request holds the fields of any request.
type Request struct {
	Command     *Command  `json:"command,omitempty"`
	Submitter   string    `json:"submitter,omitempty"` // of an expected command, who need not be the caller, or of a reference
	Freshness   Freshness `json:"freshness,omitzero"`
	ID          string    `json:"id,omitempty"`
	Index       uint64    `json:"index,omitempty"`
	Account     uint64    `json:"account,omitempty"`
	Limit       int       `json:"limit,omitempty"`
	Start       uint64    `json:"start,omitempty"`
	OldSize     uint64    `json:"oldSize,omitempty"`
	AfterEpoch  uint64    `json:"afterEpoch,omitempty"`
	From        uint64    `json:"from,omitempty"`
	Until       uint64    `json:"until,omitempty"`
	Attachment  bool      `json:"attachment,omitempty"`
	Attachments bool      `json:"attachments,omitempty"`

	// The last release knows none of these.
	Unproved      bool      `json:"unproved,omitempty"`
	Postings      bool      `json:"postings,omitempty"`
	Prove         bool      `json:"prove,omitempty"`
	Wait          bool      `json:"wait,omitempty"`
	ProveResults  bool      `json:"proveResults,omitempty"`
	Challenge     []byte    `json:"challenge,omitempty"`
	Reference     Reference `json:"reference,omitzero"`
	Hold          uint64    `json:"hold,omitempty"`
	HoldReference string    `json:"holdReference,omitempty"`
	Placer        string    `json:"placer,omitempty"`
	Name          string    `json:"name,omitempty"`
}

// Reference is a sender's name for a command.
type Reference struct {
	Text string `json:"text"`
	Date string `json:"date"`
}

// Command is what a client submits.
type Command struct {
	ID         string `json:"id"`
	Data       []byte `json:"data"`
	Attachment []byte `json:"attachment,omitempty"`
	Opaque     bool   `json:"opaque,omitempty"`
	Checksum   uint64 `json:"checksum,string,omitempty"`
}

// Entry is the entry that the command becomes.
func (c Command) Entry(submitter string) Entry {
	e := Entry{ID: c.ID, Kind: KindCommand, Submitter: submitter, Command: c.Data, Attachment: c.Attachment}
	if c.Opaque {
		e.Kind = KindOpaque
	}
	return e
}

// Freshness says how new a read must be.
type Freshness struct {
	MinIndex       uint64 `json:"minIndex,omitempty"`
	MaxStalenessMs int64  `json:"maxStalenessMs,omitempty"`
	Barrier        bool   `json:"barrier,omitempty"`
}

// Answer holds the fields of any answer.
type Answer struct {
	Verified    *Verified  `json:"verified,omitempty"`
	Certificate string     `json:"certificate,omitempty"`
	Entry       *Entry     `json:"entry,omitempty"`
	Entries     []Entry    `json:"entries,omitempty"`
	First       uint64     `json:"first,string,omitempty"`
	Next        uint64     `json:"next,string,omitempty"`
	Final       bool       `json:"final,omitempty"`
	OldRoot     []byte     `json:"oldRoot,omitempty"`
	Proof       [][]byte   `json:"proof,omitempty"`
	Handovers   [][]byte   `json:"handovers,omitempty"`
	Account     *Account   `json:"account,omitempty"`
	Accounts    []Account  `json:"accounts,omitempty"`
	State       *State     `json:"state,omitempty"`
	Node        *Status    `json:"node,omitempty"`
	Rows        []Row      `json:"rows,omitempty"`
	Movements   []Movement `json:"movements,omitempty"`

	// Of a barrier:
	Place  uint64   `json:"place,string,omitempty"`
	Leaves uint64   `json:"leaves,string,omitempty"`
	Path   [][]byte `json:"path,omitempty"`

	// Of a reference, a hold or a mandate:
	Status    string `json:"status,omitempty"`
	Found     bool   `json:"found,omitempty"`
	From      uint64 `json:"from,string,omitempty"`
	To        uint64 `json:"to,string,omitempty"`
	Amount    int64  `json:"amount,string,omitempty"`
	ExpiresMs int64  `json:"expiresMs,string,omitempty"`
	Left      int64  `json:"left,string,omitempty"`
}

// Verified is the prefix that an answer comes from.
type Verified struct {
	Index     uint64 `json:"index,string"`
	LogTimeMs int64  `json:"logTimeMs,string"`
	Root      []byte `json:"root"`
}

// Entry is one element of the log.
type Entry struct {
	Index          uint64    `json:"index,string"`
	ID             string    `json:"id"`
	Kind           string    `json:"kind"`
	Submitter      string    `json:"submitter,omitempty"`
	Command        []byte    `json:"command,omitempty"`
	Attachment     []byte    `json:"attachment,omitempty"`
	AttachmentSize uint32    `json:"attachmentSize,omitempty"`
	AttachmentHash []byte    `json:"attachmentHash,omitempty"`
	Result         []byte    `json:"result,omitempty"`
	Proof          [][]byte  `json:"proof,omitempty"`
	ResultProof    [][]byte  `json:"resultProof,omitempty"`
	Stamp          *Stamp    `json:"stamp,omitempty"`
	Postings       []Posting `json:"postings,omitempty"`
}

// Posting is one account's side of a payment.
type Posting struct {
	Account uint64 `json:"account,string"`
	More    uint32 `json:"more,omitempty"`
	Amount  int64  `json:"amount,string"`
	Asset   string `json:"asset,omitempty"`
	Balance *int64 `json:"balance,string,omitempty"`
	Held    int64  `json:"held,string,omitempty"`
}

// Stamp is the rest of a result's leaf, from the switch on.
type Stamp struct {
	TimeMs    int64  `json:"timeMs,string"`
	Salt      []byte `json:"salt"`
	Lines     uint32 `json:"lines"`
	LinesRoot []byte `json:"linesRoot"`
}

// Account is an account of the ledger.
type Account struct {
	Number  uint64 `json:"number,string"`
	Owner   string `json:"owner"`
	Issuing bool   `json:"issuing"`
	Balance int64  `json:"balance,string"`
	Last    uint64 `json:"last,string"`
	Asset   string `json:"asset,omitempty"`
	Held    int64  `json:"held,string,omitempty"`
	Credit  int64  `json:"credit,string,omitempty"`
	Frozen  bool   `json:"frozen,omitempty"`
	Closed  bool   `json:"closed,omitempty"`
}

// Movement is what an entry of a history did to the account.
type Movement struct {
	Proof *struct {
		Line Line `json:"line"`
	} `json:"proof,omitempty"`
}

// Line is what one entry did to one account, and to as many more.
type Line struct {
	Account  uint64 `json:"account,string"`
	More     uint32 `json:"more"`
	Previous uint64 `json:"previous,string"`
	Change   int64  `json:"change,string"`
	Balance  int64  `json:"balance,string"`
	Held     int64  `json:"held,string"`
}

// Row is a row of a table, with its proof.
type Row struct {
	Table string `json:"table"`
	Slot  uint64 `json:"slot,string"`
	Salt  []byte `json:"salt"`
	Row   []byte `json:"row"`
	Path  []byte `json:"path"`
}

// Layout lists the parts of a state.
type Layout struct {
	TimeMs   int64   `json:"timeMs,string"`
	Snapshot []byte  `json:"snapshot"`
	Facts    Table   `json:"facts"`
	Tables   []Table `json:"tables"`
}

// Table is the tree over one table's rows.
type Table struct {
	Name string `json:"name"`
	Rows uint64 `json:"rows,string"`
	Root []byte `json:"root"`
}

// State is a state proof.
type State struct {
	Size        uint64    `json:"size,string"`
	LogRoot     []byte    `json:"logRoot"`
	ResultsRoot []byte    `json:"resultsRoot"`
	MachineHash []byte    `json:"machineHash"`
	Witnesses   []Witness `json:"witnesses"`
	Layout      *Layout   `json:"layout,omitempty"`
}

// Witness is where a seat logged a state hash.
type Witness struct {
	Seat  string `json:"seat"`
	Index uint64 `json:"index,string"`
}

// Status is the part of a node's status that the checker reads.
type Status struct {
	NotReady      string `json:"notReady"`
	VerifiedIndex uint64 `json:"verifiedIndex,string"`
	LogTimeMs     int64  `json:"logTimeMs,string"`
	Alarms        []struct {
		Code   string `json:"code"`
		Detail string `json:"detail"`
	} `json:"alarms"`
	Voter struct {
		State      string `json:"state"`
		WaitingFor string `json:"waitingFor"`
		Seat       string `json:"seat"`
		Proven     bool   `json:"proven"`
		Key        []byte `json:"key"`
		Notary     struct {
			Assured bool   `json:"assured"`
			Away    bool   `json:"away"`
			Vouches bool   `json:"vouches"`
			Problem string `json:"problem"`
		} `json:"notary"`
	} `json:"voter"`
	Notary struct {
		Requests uint64 `json:"requests,string"`
	} `json:"notary"`
	Storage struct {
		FirstIndex uint64 `json:"firstIndex,string"`
	} `json:"storage"`
}

// Voting reports whether the node holds a seat under a key that has been admitted.
func (s *Status) Voting() bool { return s.Voter.State == "VOTER_STATE_VOTING" && s.Voter.Proven }
