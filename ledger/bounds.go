package ledger

// bound is a limit that the operator can log, on what one name may add to the state or, for two, all names together.
type bound int

const (
	boundAccounts bound = iota // that a name other than the issuer opens
	boundHolds
	boundMandates // on a name's accounts
	boundFiles
	boundRanges
	boundReferences  // of all names
	boundAllAccounts // of all names

	boundCount
	boundsOfNames = boundReferences // those before this are counted for each name
)

var boundNames = [boundCount]string{"accounts", "holds", "mandates", "files", "ranges", "references", "all_accounts"}

type bounds [boundCount]uint64

var defaultBounds = bounds{100_000, 100_000, 100_000, 100_000, 100_000, 1 << 24, MaxRecords}

func readBounds(logged map[string]uint64) bounds {
	b := defaultBounds
	for i, name := range boundNames {
		if value, set := logged[name]; set {
			b[i] = min(value, MaxRecords)
		}
	}
	return b
}
