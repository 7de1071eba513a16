package ledger

// Change implements Command.
func (o Open) Change(account uint64) (int64, bool) {
	count := max(o.Count, 1)
	switch {
	case account >= o.Account && account-o.Account < uint64(count):
		return o.Amount, true
	case o.Amount != 0 && account == o.From:
		return -o.Amount * int64(count), true
	}
	return 0, false
}

// Change implements Command.
func (t Transfer) Change(account uint64) (int64, bool) {
	switch account {
	case t.From:
		return -t.Amount, true
	case t.To:
		return t.Amount, true
	}
	return 0, false
}

// Change implements Command.
func (l Legs) Change(account uint64) (net int64, touched bool) {
	for _, leg := range l {
		change, names := leg.Change(account)
		net, touched = net+change, touched || names
	}
	return net, touched
}

// Change implements Command.
func (r Return) Change(account uint64) (int64, bool) { return r.transfer().Change(account) }

func (r Return) transfer() Transfer {
	return Transfer{From: r.Payment.To, To: r.Payment.From, Amount: r.Amount, Asset: r.Asset}
}

func (h Hold) transfer() Transfer {
	return Transfer{From: h.From, To: h.To, Amount: h.Amount, Payee: h.Payee, Asset: h.Asset}
}

// Change implements Command.
func (h Hold) Change(account uint64) (int64, bool) { return 0, account == h.From || account == h.To }

// Change implements Command.
func (Post) Change(uint64) (int64, bool) { return 0, false }

// Change implements Command.
func (Void) Change(uint64) (int64, bool) { return 0, false }

// Change implements Command.
func (m Mandate) Change(account uint64) (int64, bool) { return 0, account == m.Account }

// Change implements Command.
func (l Limit) Change(account uint64) (int64, bool) { return 0, account == l.Account }

// Change implements Command.
func (f Freeze) Change(account uint64) (int64, bool) { return 0, account == f.Account }

// Change implements Command.
func (c Close) Change(account uint64) (int64, bool) { return 0, account == c.Account }

// Change implements Command.
func (Reserve) Change(uint64) (int64, bool) { return 0, false }

// Change implements Command.
func (Note) Change(uint64) (int64, bool) { return 0, false }

// Change implements Command.
func (BeginFile) Change(uint64) (int64, bool) { return 0, false }

// Change implements Command.
func (r Referenced) Change(account uint64) (int64, bool) { return r.Command.Change(account) }

// Change implements Command.
func (l FileLine) Change(account uint64) (int64, bool) { return l.Command.Change(account) }
