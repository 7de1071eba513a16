package ledger

const (
	reservationWidth   = 128
	reservationFirstAt = 0
	reservationLastAt  = 8
	reservationOwnerAt = 16 // never empty: the issuer stands for nobody else
)

// reservation finds the lowest reservation that has a number from first to last. Reservations never overlap.
func (b *book) reservation(first, last uint64) (at slot, r row) {
	b.reservedByLast.Ascend(first, func(_ uint64, found slot) bool {
		if next := row(b.reservations.Read(found)); next.u64(reservationFirstAt) <= last {
			at, r = found, next
		}
		return false
	})
	return at, r
}

func (b *book) reservedForAnother(number uint64, name string) bool {
	_, r := b.reservation(number, number)
	return r != nil && r.text(reservationOwnerAt, MaxName) != name
}

func (b *book) reserve(submitter string, c Reserve) Code {
	at, old := b.reservation(c.First, c.Last)
	switch {
	case submitter != b.issuer:
		return Denied
	case !c.Release && b.version >= 7 && b.isNobody(c.Owner):
		return UnknownOwner
	case old != nil && (old.u64(reservationFirstAt) != c.First || old.u64(reservationLastAt) != c.Last):
		return Exists
	case old == nil && !c.Release && b.atBound(submitter, boundRanges):
		return Full
	}
	if old != nil {
		b.reservations.Free(at)
		b.reservedByLast.Delete(c.Last)
		b.count(b.name(submitter), boundRanges, -1)
	}
	if c.Release {
		return OK
	}
	if c.Owner == "" {
		c.Owner = submitter
	}
	at, bytes := b.reservations.Add()
	r := row(bytes)
	r.setU64(reservationFirstAt, c.First)
	r.setU64(reservationLastAt, c.Last)
	r.setText(reservationOwnerAt, c.Owner)
	b.reservedByLast.Set(c.Last, at)
	b.count(b.name(submitter), boundRanges, 1)
	return OK
}
