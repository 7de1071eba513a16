package bulkfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"tally/ledger"
)

// An amount in CSV means nothing without its asset. This file finds each row's, and reads the amount in it.

// Assets is what the ledger says of the assets in a file.
type Assets interface {
	Named(code string) (ledger.Asset, error)
	// OfAccount and OfHold give found as false for what does not exist.
	OfAccount(account uint64) (_ ledger.Asset, found bool, _ error)
	OfHold(hold ledger.HoldID) (_ ledger.Asset, found bool, _ error)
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

// maxLookUps bounds the accounts and holds that are read for a file in one asset. Further rows name that asset to the ledger instead.
const maxLookUps = 32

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

func (u *units) of(cells []string) (found unit, err error) {
	cell := func(column string) string { return strings.TrimSpace(u.cell(cells, column)) }
	rowType, code := strings.ToLower(cell("type")), strings.ToUpper(cell("asset"))
	if u.Assets == nil || rowType != "" && !isType(rowType) || rowType == "" && !strings.ContainsFunc(cell("from"), isDigit) {
		return found, nil // It is no command.
	}
	found.named = code != ""
	mayAssume := u.first != nil && u.first.Code != "" && !u.several
	switch ask := u.lookUps < maxLookUps || !found.named && !mayAssume && (u.several || u.first != nil && u.first.Defined && u.Decimals == nil); rowType {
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
	case mayAssume:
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
	if placed, here := u.holds[hold.Reference]; here && hold.Placer == "" || !ask {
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

func assetName(asset string) string { return cmp.Or(asset, "an asset with no name") }

// places is how many decimal places a row's amounts have.
func (f Format) places(u unit) int {
	if f.Decimals != nil {
		return *f.Decimals
	} else if u.asset != nil {
		return int(u.Decimals)
	}
	return 0
}

// amount reads an amount, and gives it in the ledger's smallest unit. bare says that it has neither decimal places nor a sign.
func (f Format) amount(cell string, u unit) (amount int64, bare bool, _ error) {
	number, sign := cutSign(cell)
	r, err := onlyReading(cell, f.amountReadings(number))
	if err != nil {
		return 0, false, err
	}
	if sign != "" {
		if err := f.checkSign(sign, u); err != nil {
			return 0, false, fmt.Errorf("%.64q %w", cell, err)
		}
	}
	defined := u.asset != nil && u.Defined
	switch bare = sign == "" && r.fraction == ""; {
	case defined && f.places(u) != int(u.Decimals) && (f.places(u) != 0 || !bare):
		return 0, false, fmt.Errorf("%.64q is in %s, which has %d decimal places and not %d; leave --decimals out", cell, assetName(u.Code), u.Decimals, f.places(u))
	case defined, f.Decimals != nil:
	case f.Assets != nil && u.asset == nil:
		return 0, false, fmt.Errorf("%.64q is in an unknown asset: the row's accounts or hold were not found, the file has too many to look up, "+
			"or the cluster's upgrade is not finished; add a currency column or --decimals", cell)
	case !bare || u.asset != nil && u.Code != "":
		return 0, false, fmt.Errorf("%.64q could be in the ledger's smallest unit or in a larger one, and its asset has no decimal places on record; "+
			"if 1.00 is 100 of the smallest, add --decimals 2, and if it is 1, --decimals 0", cell)
	}
	if amount, err = r.in(f.places(u)); err != nil {
		return 0, false, fmt.Errorf("%.64q %w", cell, err)
	}
	return amount, bare, nil
}

// cutSign parts a number from the currency's sign or code on one side of it.
func cutSign(cell string) (number, sign string) {
	isSign := func(r rune) bool {
		return notDigit(r) && (unicode.IsLetter(r) || unicode.In(r, unicode.Sc, unicode.Zs))
	}
	if number = strings.TrimLeftFunc(cell, isSign); number != cell {
		return number, strings.TrimSpace(strings.TrimSuffix(cell, number))
	}
	number = strings.TrimRightFunc(cell, isSign)
	return number, strings.TrimSpace(cell[len(number):])
}

// checkSign takes the asset's code, or its sign in English, where $ is the US dollar. A row that names its currency may use the local sign too.
func (f Format) checkSign(sign string, u unit) error {
	if f.Assets == nil { // Such a file is only shown or copied.
		if _, err := currency.ParseISO(sign); err == nil || strings.ContainsFunc(sign, isCurrencySign) && !strings.ContainsAny(sign, smallUnits) {
			return nil
		}
		return errors.New("has a word or the sign of a small unit; write it as a plain number, in the unit of the other amounts")
	}
	if u.asset == nil {
		return errors.New("has a currency, and none of the row's accounts was found; check them, or add a currency column")
	}
	if strings.EqualFold(sign, u.Code) || slices.Contains(u.signs, sign) || u.named && sign == u.localSign {
		return nil
	}
	return fmt.Errorf("has %.16q, which may mean another asset than its account's, %s; use the right accounts, or write the amount plainly or with the asset's code", sign, assetName(u.Code))
}

func isCurrencySign(r rune) bool { return unicode.Is(unicode.Sc, r) }

// smallUnits are the currency signs of cents, mills and pfennigs.
const smallUnits = "¢￠₥₰"

// signsOf gives the signs that mean only this asset, and the one that it may share with others.
func signsOf(asset string) (signs []string, local string) {
	code, err := currency.ParseISO(asset)
	if err != nil {
		return nil, ""
	}
	local = fmt.Sprint(currency.NarrowSymbol(code))
	signs = []string{asset[:2] + local, message.NewPrinter(language.English).Sprint(currency.Symbol(code))}
	for all := currency.Query(); all.Next(); {
		if all.Unit() != code && fmt.Sprint(currency.NarrowSymbol(all.Unit())) == local {
			return signs, local
		}
	}
	return append(signs, local), local
}
