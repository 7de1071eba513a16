package ledger

// bound is a limit that the operator can log, on what one name may add to the state or all names together.
type bound int

const (
	boundAccounts bound = iota // that a name other than the issuer opens
	boundHolds
	boundMandates // on a name's accounts
	boundFiles    // and batches
	boundRanges
	boundReferences // that are dated; see [book.divideReferences]
	boundAllAccounts
	boundUndated
	boundOpenLines
	boundClosedLines
	boundPayments // by hand
	boundDated    // references, remembered or spent
	boundRecent   // references in the window, once there are runs

	boundCount
	boundsOfNames = boundReferences // those before this are counted for each name
)

var boundNames = [boundCount]string{
	"accounts", "holds", "mandates", "files", "ranges", "references", "all_accounts", "undated", "open_lines", "closed_lines", "payments", "dated", "recent_references",
}

type bounds [boundCount]uint64

var defaultBounds = bounds{100_000, 100_000, 100_000, 100_000, 100_000, 1 << 24, MaxRecords, 1 << 25, 1 << 25, 1 << 24, 1 << 20, 1 << 26, 1 << 20}

func readBounds(logged map[string]uint64, version uint64) bounds {
	b := defaultBounds
	for i, name := range boundNames {
		most := uint64(MaxRecords)
		if version >= 6 && bound(i) == boundAllAccounts {
			most, b[i] = MaxAccounts, MaxAccounts
		}
		if value, set := logged[name]; set {
			b[i] = min(value, most)
		}
	}
	return b
}

// blocksUnder is a bound on rows, in blocks.
func (b *book) blocksUnder(of bound) int { return int(max(1, b.bounds[of]/blockRows)) }

// mayKeep says whether a name may add blocks that are not forgotten, given its own and those of all names.
// It must leave as many free as it then has, so that no name can take all the room from the others.
func (b *book) mayKeep(of bound, own, all, more int) bool { return own+all+2*more <= b.blocksUnder(of) }
