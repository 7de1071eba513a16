package record

// Failure is the kind of error that a try ended with.
type Failure uint8

// The failures. After any but the first two, the client has said that this try saved nothing.
const (
	Unanswered Failure = iota // the run ended first
	Unknown
	Expired // no other try saves it either
	Full
	Unavailable
	Other
)

func (f Failure) String() string {
	return [...]string{"unanswered", "unknown", "expired", "full", "unavailable", "other"}[f]
}

// Refused reports whether the client said that this try saved nothing.
func (a Answer) Refused() bool { return !a.Saved && a.Failure > Unknown }
