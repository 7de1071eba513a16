package bulkfile

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/currency"
)

// This file tells what a person may have meant as a sum of money, which is more than Tally takes as an amount.

// isSum says that a cell is one number, in any notation, with no word beside it but a currency.
// So it takes every amount under any flags, and also US$75, 75 EUR, 75 kr, (75), 75.- and 1.2E+03, which are no amounts.
func isSum(cell string) bool {
	cell = plainDigits(cell)
	if (Format{}).readings(mantissa(cell)) == nil {
		return false
	}
	return wordBeside(cell) == "" || namesCurrency(cell) || strings.ContainsFunc(cell, func(r rune) bool { return unicode.Is(unicode.Sc, r) })
}

// newerCodes are the codes in use that package currency lacks.
var newerCodes = strings.Fields("MRU RMB SLE UYW VED VES XAD XCG ZWG")

// letterSigns are the currency signs that Unicode counts as letters, without their dots and slashes.
// Their case matters, since 10 ft and Rm 12 are no money.
var letterSigns = strings.Fields(`
	Ar Br Bs CFA DA DH DT Dh Dhs Dkr FCFA Fr Ft Gs JD K KD KM KR KSh Kr Ksh Kz Kč L LE Le Lei Lek Lekë MK MT MTn Nkr Nu
	P Q QR R RM RS Rf Rp Rs S SFr SR Sh Skr TL TSh Tk Tsh USh Ush ZK ZiG Zł den din fr kn kr lei leu lv soʻm zł đ ƒ
	р руб грн лв ден дин сом сум тг դր ლ 円 元 圓 圆 块 원 บาท रु रू টাকা ரூ රු ريال ریال دإ رس رق رع دك دب دأ دت دج دم دع دل جم لل שח`)

// label is a reference or memo such as Q1, R1001 or SR-17, though some signs also stand straight before their digits.
var label = regexp.MustCompile(`^(\pL+-|[A-Z]+)\d+$|^\d+[A-Za-z]$`)

// namesCurrency says that the word beside a cell's digits is a currency's sign or code.
func namesCurrency(cell string) bool {
	word := wordBeside(cell)
	_, err := currency.ParseISO(word)
	return err == nil || slices.Contains(newerCodes, strings.ToUpper(word)) || slices.Contains(letterSigns, word) && !label.MatchString(cell)
}

// wordBeside gives the letters before a cell's first digit and after its last.
func wordBeside(cell string) string {
	beside := strings.Replace(cell, strings.TrimFunc(cell, notDigit), "", 1)
	return strings.Join(strings.FieldsFunc(beside, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M) }), "")
}

// plainDigits writes the digits and marks of any script as ASCII has them.
func plainDigits(cell string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == '．' || r == '٫':
			return '.'
		case r == '，' || r == '٬':
			return ','
		case !unicode.IsDigit(r):
			return r
		}
		first := r // Unicode keeps each script's ten digits together, in order.
		for unicode.IsDigit(first - 1) {
			first--
		}
		return '0' + (r-first)%10
	}, cell)
}

// exponent ends a number in scientific notation.
var exponent = regexp.MustCompile(`[.,]?[Ee][+-]?\d+$`)

// mantissa is a cell from its first digit to its last, without an exponent.
func mantissa(cell string) string {
	return exponent.ReplaceAllString(strings.TrimFunc(cell, notDigit), "")
}

// significantDigits are the same for two sums that may be equal, whatever their notation and unit.
func significantDigits(sum string) string {
	return strings.Trim(strings.Join(strings.FieldsFunc(mantissa(plainDigits(sum)), notDigit), ""), "0")
}
