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
)

// An amount in CSV means nothing without its asset. This file reads it in that asset, which units.go finds.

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
	case defined && f.places(u) != int(u.Decimals) && f.places(u) != 0:
		return 0, false, fmt.Errorf("%.64q is in %s, which has %d decimal places and not %d; send the rows in %[2]s as a file of their own, with --decimals %[3]d", cell, assetName(u.Code), u.Decimals, f.places(u))
	case defined && f.places(u) != int(u.Decimals) && (sign != "" || r.fraction != "" && (r.fraction != "0" || u.Decimals == 1)): // A column of floats has cents as 2500.0.
		return 0, false, fmt.Errorf("%.64q is written like an amount in %s, which has %d decimal places, and --decimals 0 says that it is in the smallest unit; "+
			"write each amount as a whole number of that unit, in plain digits", cell, assetName(u.Code), u.Decimals)
	case defined, f.Decimals != nil:
	case f.Assets != nil && u.asset == nil:
		return 0, false, fmt.Errorf("%.64q is in an unknown asset: the row's accounts or hold were not found, "+
			"or the cluster's upgrade is not finished; check them, or add a currency column", cell)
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
