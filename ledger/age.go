package ledger

import "sort"

// From version 6 on a reference may be remembered for good, but a dated payment can still be returned only for 90 days.
// Its row has no room for a time. So a row among the days says that no entry from its own up to the next row's booked
// a reference over a day after its time. The first row is the switch to version 6, and stands for all earlier entries too.
const (
	dayWidth   = 16
	dayEntryAt = 0
	dayTimeAt  = 8
)

// noteDay follows the switch, and the booking of a reference.
func (b *book) noteDay() {
	if count := b.days.Len(); b.version < 6 || count > 0 && b.step.Time < row(b.days.Read(count-1)).i64(dayTimeAt)+day.Milliseconds() {
		return
	}
	_, r := b.days.Append()
	row(r).setU64(dayEntryAt, b.step.Index)
	row(r).setI64(dayTimeAt, b.step.Time)
}

// tooOldToReturn says that both a payment's date and its booking are over 90 days ago.
func (b *book) tooOldToReturn(entry uint64, date int64) bool {
	if b.days.Len() == 0 || date == noDate {
		return false
	}
	return max(date, b.bookedBy(entry))+Remembered.Milliseconds() <= b.step.Time
}

// bookedBy gives a time that is at most a day after an entry which booked a reference. It needs version 6.
func (b *book) bookedBy(entry uint64) int64 {
	later := sort.Search(int(b.days.Len()), func(i int) bool { return row(b.days.Read(slot(i))).u64(dayEntryAt) > entry })
	return row(b.days.Read(slot(max(0, later-1)))).i64(dayTimeAt) + day.Milliseconds()
}
