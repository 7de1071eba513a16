package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"tally/verify"
)

// Check says why the ledger would refuse a command as [Invalid] whatever its state, or returns nil.
func Check(c Command) error {
	if c == nil {
		return errors.New("there is no command")
	}
	return c.check()
}

// CheckOwner refuses an encoded [Open] for an owner that no credential could have. Nobody could debit its accounts.
func CheckOwner(command []byte) error {
	if len(command) < 2 || command[1] != opOpen {
		return nil
	}
	c, _ := ParseCommand(command)
	open, _ := c.(Open)
	return checkOptionalName("owner", open.Owner)
}

func isLetterOrDigit(b byte) bool {
	return 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || '0' <= b && b <= '9'
}

// checkName is the rule for the names of owners. It is written out here because the ledger's rules must never change.
func checkName(field, name string) error {
	valid := name != "" && len(name) <= MaxName && isLetterOrDigit(name[0])
	for i := 1; valid && i < len(name); i++ {
		valid = isLetterOrDigit(name[i]) || strings.IndexByte("._@-", name[i]) >= 0
	}
	if valid {
		return nil
	}
	if owner := verify.Owner(name); owner != name && checkName(field, owner) == nil {
		return fmt.Errorf("the %s %.80q has a +, and the ledger knows such a credential only by its owner: give the owner, %q", field, name, owner)
	}
	return fmt.Errorf("no credential can have the %s %.80q: a name is 1 to %d letters, digits and . _ @ -, and starts with a letter or digit", field, name, MaxName)
}

func checkOptionalName(field, name string) error {
	if name == "" {
		return nil
	}
	return checkName(field, name)
}

// checkAsset allows no small letters, so that eur and EUR cannot become two assets.
func checkAsset(asset string) error {
	if len(asset) > MaxAsset || strings.Trim(asset, "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789") != "" {
		return fmt.Errorf("an asset is up to %d capital letters and digits, such as EUR, not %.80q", MaxAsset, asset)
	}
	return nil
}

func checkPositive(field string, amount int64) error {
	if amount <= 0 {
		return fmt.Errorf("the %s must be positive, not %d", field, amount)
	}
	return nil
}

func checkNotNegative(field string, amount int64) error {
	if amount < 0 {
		return fmt.Errorf("the %s must be zero or positive, not %d", field, amount)
	}
	return nil
}

func checkReferenceText(text string) error { return checkText("reference", text) }

func checkText(field, text string) error {
	control := strings.ContainsFunc(text, func(r rune) bool { return r < ' ' || r == 0x7f })
	if text == "" || len(text) > MaxReference || control || strings.Trim(text, " ") != text || !utf8.ValidString(text) {
		return fmt.Errorf("a %s is 1 to %d bytes of text, with no control character and no space at either end, not %.140q", field, MaxReference, text)
	}
	return nil
}

// Check says why the ledger could book nothing under the reference.
func (r Reference) Check() error {
	if r.Date.UnixMilli() <= 0 && !r.Date.IsZero() {
		return fmt.Errorf("the date of the reference %.140q must be after 1970", r.Text)
	}
	return checkReferenceText(r.Text)
}

func (o Open) check() error {
	if count := uint64(max(o.Count, 1)); count > MaxOpen || o.Account+count-1 < o.Account {
		return fmt.Errorf("the count must be at most %d, and stay within the account numbers", MaxOpen)
	}
	return cmp.Or(checkNotNegative("amount", o.Amount), checkOptionalName("owner", o.Owner), checkAsset(o.Asset))
}

func (t Transfer) check() error {
	if t.From == t.To {
		return fmt.Errorf("from and to must be two different accounts, and both are %d", t.From)
	}
	if err := checkPositive("amount", t.Amount); err != nil {
		return err
	}
	if err := checkAsset(t.Asset); err != nil {
		return err
	}
	return checkOptionalName("payee", t.Payee)
}

func (l Legs) check() error {
	if len(l) == 0 || len(l) > MaxLegs {
		return fmt.Errorf("a command has 1 to %d legs, not %d", MaxLegs, len(l))
	}
	for i, leg := range l {
		if err := leg.check(); err != nil {
			return fmt.Errorf("leg %d: %w", i+1, err)
		}
	}
	return nil
}

func checkTimeout(what string, timeout time.Duration) error {
	if timeout < time.Millisecond || timeout > MaxTimeout {
		return fmt.Errorf("%s needs a timeout from 1 ms to %d days, not %v", what, MaxTimeout/day, timeout)
	}
	return nil
}

func (h Hold) check() error { return cmp.Or(checkTimeout("a hold", h.Timeout), h.transfer().check()) }

func (h HoldID) check() error {
	switch {
	case h.Reference == "" && h.Placer != "":
		return errors.New("a hold's placer goes with its reference")
	case h.Reference == "":
		return nil
	case h.Index != 0:
		return errors.New("name a hold by its entry or by its reference, not by both")
	}
	return cmp.Or(checkReferenceText(h.Reference), checkOptionalName("placer", h.Placer))
}

func (p Post) check() error {
	return cmp.Or(p.Hold.check(), checkPositive("amount", p.Amount), checkAsset(p.Asset))
}
func (v Void) check() error { return v.Hold.check() }

func (m Mandate) check() error {
	return cmp.Or(checkName("name", m.Name), checkNotNegative("limit", m.Limit), checkAsset(m.Asset))
}

func (r Return) check() error {
	p := r.Payment
	return cmp.Or(checkName("submitter", p.Submitter), p.Reference.Check(), p.transfer().check(), checkPositive("amount", r.Amount), checkAsset(r.Asset))
}

func (l Limit) check() error {
	return cmp.Or(checkNotNegative("credit", l.Credit), checkAsset(l.Asset))
}
func (Freeze) check() error { return nil }
func (Close) check() error  { return nil }
func (Note) check() error   { return nil }

func (r Reserve) check() error {
	if r.First > r.Last {
		return fmt.Errorf("the range's first number, %d, is above its last, %d", r.First, r.Last)
	}
	return checkOptionalName("owner", r.Owner)
}

func (r Referenced) check() error {
	if _, twice := r.Command.(Referenced); twice || isOuter(r.Command) {
		return fmt.Errorf("a %T takes no reference", r.Command)
	}
	return cmp.Or(r.Reference.Check(), Check(r.Command))
}

func (b BeginFile) check() error {
	if b.Round == 0 || b.Lines == 0 || b.Overlap >= overlapChoices {
		return errors.New("a file needs a round and a count of lines from 1, and a known choice for overlaps")
	}
	return nil
}

func checkLine(c Command) error {
	if c == nil || isOuter(c) {
		return fmt.Errorf("a %T cannot be a line of a file", c)
	}
	if r, _ := c.(Referenced); r.After != 0 {
		return errors.New("a line of a file names no refusal: a run that begins after the refusal tries it again")
	}
	return nil
}

// check leaves the line's own command to be judged in its turn.
func (l FileLine) check() error {
	if err := checkLine(l.Command); err != nil {
		return err
	}
	if l.After >= l.Number {
		return fmt.Errorf("line %d cannot come after line %d", l.Number, l.After)
	}
	return nil
}

// valid is the check of the version in force. From version 4 on, a hold has no name but its reference.
func (b *book) valid(c Command) bool {
	if b.version < 4 {
		return c.check() == nil && !hasUndated(c)
	}
	_, nameless := c.(Hold)
	return c.check() == nil && !nameless
}

func hasUndated(c Command) bool {
	switch c := c.(type) {
	case Referenced:
		return c.Reference.Date.IsZero() || hasUndated(c.Command)
	case Return:
		return c.Payment.Reference.Date.IsZero()
	}
	return false
}
