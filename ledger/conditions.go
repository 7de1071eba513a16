package ledger

import (
	"slices"

	"tally/internal/base/wire"
)

// A command may carry conditions: the payee and the asset that it expects, and that an owner is still to be invited.
// They can only refuse it or let it pass, so they are no part of what it does.

// WithoutPayees takes the conditions out of a command: the payees and assets that it expects, and [Open.ToBeInvited].
// A [Duplicate] is not checked against them.
func WithoutPayees(c Command) Command {
	switch c := c.(type) {
	case Open:
		c.ToBeInvited = false
		return c
	case Transfer:
		return c.bare()
	case Hold:
		c.Payee, c.Asset = "", ""
		return c
	case Legs:
		legs := slices.Clone(c)
		for i := range legs {
			legs[i] = legs[i].bare()
		}
		return legs
	case Post, Return, Mandate, Limit:
		return withAssets(c, func() string { return "" })
	case Referenced:
		c.Command = WithoutPayees(c.Command)
		return c
	case FileLine:
		c.Command = WithoutPayees(c.Command)
		return c
	case RunLine:
		c.Command = WithoutPayees(c.Command)
		return c
	}
	return c
}

func (t Transfer) bare() Transfer { return Transfer{From: t.From, To: t.To, Amount: t.Amount} }

// withAssets gives each amount of a command the next asset. It is nil if the command can expect none.
func withAssets(c Command, next func() string) Command {
	switch c := c.(type) {
	case Transfer:
		c.Asset = next()
		return c
	case Legs:
		for i := range c {
			c[i].Asset = next()
		}
		return c
	case Hold:
		c.Asset = next()
		return c
	case Post:
		c.Asset = next()
		return c
	case Return:
		c.Asset = next()
		return c
	case Mandate:
		c.Asset = next()
		return c
	case Limit:
		c.Asset = next()
		return c
	}
	return nil
}

func (l Legs) namesAssets() bool {
	return slices.ContainsFunc(l, func(t Transfer) bool { return t.Asset != "" })
}

// beginAsset and endAsset stand around an operation that may expect an asset. With none they write nothing.
func beginAsset(w *wire.Writer, asset string) {
	if asset != "" {
		w.U8(opInAssets)
	}
}

func endAsset(w *wire.Writer, asset string) {
	if asset != "" {
		w.Text(asset)
	}
}

func readInAssets(r *wire.Reader) Command {
	named := false
	c := withAssets(readWithoutAssets(r, r.U8()), func() string {
		asset := r.Text()
		named = named || asset != ""
		return asset
	})
	if !named {
		r.Fail("it expects no asset, or its operation can expect none")
	}
	return c
}

// needsVersion6 says that earlier versions could not decode a command. Anyone may have logged its bytes under them.
func needsVersion6(c Command) bool {
	switch c := c.(type) {
	case RunLine:
		return needsVersion6(c.Command)
	case FileLine:
		return needsVersion6(c.Command)
	case Referenced:
		return c.After != 0 || needsVersion6(c.Command)
	case Open:
		return c.ToBeInvited
	case Transfer:
		return c.Asset != ""
	case Legs:
		return c.namesAssets()
	case Hold:
		return c.Asset != ""
	case Post:
		return c.Asset != ""
	case Return:
		return c.Asset != ""
	case Mandate:
		return c.Asset != ""
	case Limit:
		return c.Asset != ""
	case Define, Spend, Approver, Approve, Reject, Prepare, Settle:
		return true
	}
	return false
}
