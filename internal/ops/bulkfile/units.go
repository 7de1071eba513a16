package bulkfile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/ledger"
)

// This file finds each row's asset. Either the row's account is looked up, or the line names its asset and the ledger checks that.
// No amount that depends on its asset is read on a guess that nobody checks.

// Assets is what the ledger says of the assets in a file. It is asked from several goroutines.
type Assets interface {
	Named(code string) (ledger.Asset, error)
	// OfAccount and OfHold give found as false for what does not exist. A hold that has ended still has its asset.
	OfAccount(account uint64) (_ ledger.Asset, found bool, _ error)
	OfHold(hold ledger.HoldID) (_ ledger.Asset, found bool, _ error)
}

// askedOnce keeps what it was told of each account.
type askedOnce struct {
	Assets
	accounts sync.Map
}

func (a *askedOnce) OfAccount(account uint64) (_ ledger.Asset, found bool, _ error) {
	type answer struct {
		ledger.Asset
		found bool
	}
	if kept, asked := a.accounts.Load(account); asked {
		return kept.(answer).Asset, kept.(answer).found, nil
	}
	asset, found, err := a.Assets.OfAccount(account)
	if err == nil {
		a.accounts.Store(account, answer{asset, found})
	}
	return asset, found, err
}

// asset is one of the ledger's, with the signs that mean only it, and the one that it may share with others.
type asset struct {
	ledger.Asset
	signs     []string
	localSign string
}

// unit is what a row's amounts are in.
type unit struct {
	*asset       // nil if it is unknown
	named   bool // by the row
	assumed bool // from earlier rows, so the ledger must check it
}

const (
	// firstLookUps is how many accounts and holds are read even if their lines could leave the check to the ledger.
	firstLookUps = 32
	// rowsAhead and lookUpsAtOnce hide the round trips of a file whose accounts must all be read.
	rowsAhead     = 256
	lookUpsAtOnce = 32
)

// units finds the assets of a file's rows, in their order.
type units struct {
	*table
	accounts map[string]*asset // by their cells
	holds    map[string]*asset // that the file places, by their references
	opened   []openedRange
	assets   map[string]*asset
	lookUps  int
	first    *asset
	several  bool // The file has had another asset than the first.
}

func newUnits(t *table) units {
	return units{table: t, accounts: map[string]*asset{}, holds: map[string]*asset{}, assets: map[string]*asset{}}
}

type openedRange struct {
	first, count uint64
	asset        *asset
}

// mayAssume says that a row can be taken to be in the file's one asset so far. No line can name the asset that has no name.
func (u *units) mayAssume() bool { return u.first != nil && u.first.Code != "" && !u.several }

// mustLookUp says that a row's amounts depend on its asset, and that its line could not have the ledger check it.
func (u *units) mustLookUp(cells []string) bool {
	if u.mayAssume() || !isBlank(u.cell(cells, "asset")) {
		return false
	}
	return slices.ContainsFunc(amountColumns, func(column string) bool {
		cell := strings.TrimSpace(u.cell(cells, column))
		return cell != "" && (u.Decimals == nil || *u.Decimals != 0 || !isDigits(cell))
	})
}

// ofEach gives some rows their units, up to the first that refuses the file.
func (u *units) ofEach(rows []row) {
	for i, err := 0, u.readAhead(rows); i < len(rows); i++ {
		if err == nil {
			rows[i].unit, err = u.of(rows[i].cells)
		}
		rows[i].err = err
	}
}

// readAhead reads the paying accounts that some rows will need, side by side.
func (u *units) readAhead(rows []row) error {
	if u.Assets == nil || u.lookUps < firstLookUps {
		return nil
	}
	group, reading := errgroup.WithContext(context.Background())
	group.SetLimit(lookUpsAtOnce)
	asked := map[string]bool{}
	for i := 0; i < len(rows) && reading.Err() == nil; i++ {
		cell := strings.TrimSpace(u.cell(rows[i].cells, "from"))
		if !u.mustLookUp(rows[i].cells) || u.accounts[cell] != nil || asked[cell] {
			continue
		}
		if account, err := u.whole(cell, 64); err == nil {
			asked[cell] = true
			group.Go(func() error {
				_, _, err := u.Assets.OfAccount(account)
				return err
			})
		}
	}
	return group.Wait()
}

func (u *units) of(cells []string) (found unit, err error) {
	cell := func(column string) string { return strings.TrimSpace(u.cell(cells, column)) }
	rowType, code := strings.ToLower(cell("type")), strings.ToUpper(cell("asset"))
	if u.Assets == nil || rowType != "" && !isType(rowType) || rowType == "" && !strings.ContainsFunc(cell("from"), isDigit) {
		return found, nil // It is no command.
	}
	found.named = code != ""
	ask := u.lookUps < firstLookUps || u.mustLookUp(cells)
	switch rowType {
	case "open":
		found.asset, err = u.open(code, cell)
	case "post":
		found.asset, err = u.ofHold(ask, cell)
	default:
		found.asset, err = u.ofAccounts(ask, cell("from"), cell("to"), cell("account"))
	}
	switch {
	case err != nil:
		return found, err
	case found.asset != nil && found.named && code != found.Code:
		return found, fmt.Errorf("its currency is %.64q, and its account is in %s", cell("asset"), assetName(found.Code))
	case found.asset != nil:
	case found.named:
		found.asset, err = u.named(code)
	case !ask && u.mayAssume(): // What was not found may be opened in another asset, and the next run would read the row otherwise.
		found.asset, found.assumed = u.first, true
	}
	if found.asset != nil {
		u.first = cmp.Or(u.first, found.asset)
		u.several = u.several || found.asset != u.first
	}
	if rowType == "hold" {
		u.holds[cell("reference")] = found.asset
	}
	return found, err
}

func (u *units) keep(found ledger.Asset) *asset {
	if u.assets[found.Code] == nil {
		signs, local := signsOf(found.Code)
		u.assets[found.Code] = &asset{found, signs, local}
	}
	return u.assets[found.Code]
}

func (u *units) named(code string) (*asset, error) {
	if known := u.assets[code]; known != nil {
		return known, nil
	} else if err := ledger.Check(ledger.Define{Asset: code}); err != nil {
		return nil, err
	}
	found, err := u.Assets.Named(code)
	found.Code = code
	return u.keep(found), err
}

// open notes accounts that later rows may use. The ledger refuses the row if the account that funds them has another asset.
func (u *units) open(code string, cell func(string) string) (*asset, error) {
	first, _ := u.whole(cell("account"), 64) // A bad cell stops the file later.
	count, _ := u.whole(cell("count"), 32)
	found, err := u.named(code)
	u.opened = append(u.opened, openedRange{first, max(count, 1), found})
	return found, err
}

func (u *units) ofHold(ask bool, cell func(string) string) (*asset, error) {
	hold := ledger.HoldID{Reference: cell("hold_reference"), Placer: cell("placer")}
	if placed := u.holds[hold.Reference]; placed != nil && hold.Placer == "" || !ask {
		return placed, nil
	}
	hold.Index, _ = u.whole(cell("hold"), 64)
	u.lookUps++
	found, exists, err := u.Assets.OfHold(hold)
	if !exists {
		return nil, err
	}
	return u.keep(found), nil
}

// ofAccounts gives the asset of the first account that the ledger has, or that the file opens.
func (u *units) ofAccounts(ask bool, cells ...string) (*asset, error) {
	for _, cell := range cells {
		known, asked := u.accounts[cell]
		if known != nil {
			return known, nil
		}
		account, err := u.whole(cell, 64)
		if !ask || err != nil {
			continue
		}
		if !asked {
			u.lookUps++
			if found, exists, err := u.Assets.OfAccount(account); err != nil {
				return nil, err
			} else if exists {
				known = u.keep(found)
			}
		}
		for i := 0; known == nil && i < len(u.opened); i++ {
			if account-u.opened[i].first < u.opened[i].count {
				known = u.opened[i].asset
			}
		}
		if u.accounts[strings.Clone(cell)] = known; known != nil {
			return known, nil
		}
	}
	return nil, nil //nolint:nilnil // The asset is unknown.
}
