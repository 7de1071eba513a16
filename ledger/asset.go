package ledger

import (
	"fmt"
	"strconv"
	"strings"

	"tally/internal/base/wire"
	"tally/machine"
)

// MaxDecimals is the most decimal places of an asset. With more, one whole unit would not fit in a balance.
const MaxDecimals = 18

// Define gives an asset its decimal places, once and for good. Only the issuer may. It changes no balance,
// and every amount in a command stays a whole number of the smallest unit. It needs version 6.
type Define struct {
	// Asset need not have accounts yet. Empty is the cluster's unnamed asset.
	Asset    string
	Decimals uint8
}

// Encode implements Command.
func (d Define) Encode() []byte { return encode(d) }

// Change implements Command.
func (Define) Change(uint64) (int64, bool) { return 0, false }

func (d Define) write(w *wire.Writer) {
	w.U8(opDefine)
	w.Text(d.Asset)
	w.U8(d.Decimals)
}

func (d Define) check() error {
	if d.Decimals > MaxDecimals {
		return fmt.Errorf("an asset has at most %d decimal places", MaxDecimals)
	}
	return checkAsset(d.Asset)
}

// An asset gets a row when it is defined.
const (
	assetWidth      = 16
	assetCodeAt     = 0
	assetDecimalsAt = 14
	assetUsedAt     = 15 // always 1, since a row of zeros is free

	maxAssets = 1 << 20
)

func (b *book) define(submitter string, d Define) Code {
	switch a := b.assetsByCode[d.Asset]; {
	case submitter != b.issuer:
		return Denied
	case a.Defined && a.Decimals != d.Decimals:
		return Exists
	case a.Defined:
		return OK
	case b.assets.Len() >= maxAssets:
		return Full
	}
	_, r := b.assets.Append()
	row(r).setText(assetCodeAt, d.Asset)
	r[assetDecimalsAt], r[assetUsedAt] = d.Decimals, 1
	b.indexAsset(r)
	return OK
}

func (b *book) indexAsset(r row) {
	a := b.asset(r.text(assetCodeAt, MaxAsset))
	a.Decimals, a.Defined = r[assetDecimalsAt], true
	b.assetsByCode[a.Code] = a
}

// useAsset follows the opening of an account.
func (b *book) useAsset(code string) {
	a := b.asset(code)
	a.Used = true
	b.assetsByCode[code] = a
}

func (b *book) asset(code string) Asset {
	a := b.assetsByCode[code]
	a.Code = code
	return a
}

// holds says whether an account has the asset that a command expects. An empty one expects none.
func (a *account) holds(asset string) bool { return asset == "" || asset == a.asset }

// Asset is what the ledger knows of an asset.
type Asset struct {
	Code string
	// Decimals is how many decimal places it has, if it is Defined. With 2, an amount of 1250 is 12.50.
	Decimals uint8
	Defined  bool
	// Used says that an account has been opened in it.
	Used bool
}

// Format writes an amount of the smallest unit with the asset's decimal places.
func (a Asset) Format(amount int64) string {
	digits, negative := strings.CutPrefix(strconv.FormatInt(amount, 10), "-")
	if places := int(a.Decimals); places > 0 {
		digits = strings.Repeat("0", max(0, places+1-len(digits))) + digits
		digits = digits[:len(digits)-places] + "." + digits[len(digits)-places:]
	}
	if negative {
		return "-" + digits
	}
	return digits
}

// AssetQuery asks for an asset by its code. Any caller may, from version 6 on. ParseAsset reads the answer.
func AssetQuery(code string) []byte {
	w := newQuery(queryAsset)
	w.Text(code)
	return w
}

// AssetOfQuery is AssetQuery for the asset of an account. If that is not open, the answer is "not found".
// It tells no more than the result of a transfer to the account would.
func AssetOfQuery(account uint64) []byte {
	w := newQuery(queryAssetOf)
	w.U64(account)
	return w
}

// ParseAsset decodes the answer to an AssetQuery or an AssetOfQuery.
func ParseAsset(answer []byte) (Asset, error) {
	r := wire.NewReader(answer)
	a := Asset{Code: r.Text(), Decimals: r.Below(MaxDecimals + 1), Defined: r.Bool(), Used: r.Bool()}
	if err := r.Done(); err != nil {
		return Asset{}, fmt.Errorf("not an asset: %w", err)
	}
	return a, nil
}

func (b *book) answerAsset(code string) ([]byte, error) {
	if err := checkAsset(code); err != nil {
		return nil, fmt.Errorf("%w: %w", machine.ErrBadQuery, err)
	}
	var w wire.Writer
	a := b.asset(code)
	w.Text(a.Code)
	w.U8(a.Decimals)
	w.Bool(a.Defined)
	w.Bool(a.Used)
	return w, nil
}

func (b *book) answerAssetOf(number uint64) ([]byte, error) {
	a, open := b.find(number)
	if !open {
		return nil, fmt.Errorf("%w: account %d is not open", machine.ErrNotFound, number)
	}
	return b.answerAsset(a.asset)
}
