package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"tally/ledger"
)

// tried is a command whose reference, if it has one, is among so few that it is often refused, tried again and forgotten.
func (d *drawer) tried(submitter string) ledger.Command {
	date := pick(d.Rand, time.UnixMilli(d.b.step.Time), time.UnixMilli(d.b.step.Time), today, time.Time{})
	text := fmt.Sprintf("%0*d", d.IntN(5), d.IntN(900))
	switch c := d.command(submitter).(type) {
	case ledger.Referenced:
		return dated(text, date, c.Command)
	case ledger.RunLine:
		if d.IntN(4) > 0 {
			c.Command = dated(text, date, c.Command)
		}
		return c
	case ledger.BeginRun:
		c.Compared, c.Asked = pick(d.Rand, 0, d.b.step.Index), pick(d.Rand, 0, 1, d.b.step.Index)
		c.File[0] = byte(d.IntN(8) / 6)
		return pick[ledger.Command](d.Rand, c, c, c, c, c, ledger.CloseBatch{Batch: c.Batch})
	default:
		return c
	}
}

// The digest is what 8b2565ed gives for the same commands, ids and denials. Later builds must replay them alike.
func TestEntriesOfVersions4And5ReplayToTheReleasedResultsAndStates(t *testing.T) {
	t.Parallel()
	all, seen := sha256.New(), map[ledger.Code]bool{}
	for seed := range uint64(9) {
		bounds := map[string]uint64{"references": 256, "holds": 3, "payments": 128, "closed_lines": 128, "dated": []uint64{0, 2048, 1 << 26}[seed/3]}
		b := switchedTo(t, 3+seed%3, ledger.New(issuer), bounds)
		d := newDrawer(b, seed, 6)
		for i := range 6000 {
			if i == 3000 {
				b.upgradeTo(5)
			}
			submitter := pick(d.Rand, people...)
			c := d.command(submitter)
			if b.terms.Version >= 4 {
				c = d.tried(submitter)
			}
			command := c.Encode()
			if d.IntN(20) == 0 { // It may become an operation that only a later version knows.
				command[1] = byte(d.IntN(30))
			}
			if b.step.IDTime = b.step.Time + d.Int64N(200_000) - 100_000; d.IntN(40) == 0 {
				fmt.Fprintf(all, "%v\n", b.Deny(&b.step, submitter, command))
				continue
			}
			raw := b.execute(submitter, command)
			if seen[ledger.Code(raw[1])] = true; raw[1] == byte(ledger.OK) {
				d.note(submitter, c)
			}
			fmt.Fprintf(all, "%v %v\n", raw, b.step.Lines)
			if d.IntN(100) == 0 {
				b.pass(time.Duration(d.IntN(10)/3) * 24 * time.Hour)
				all.Write(stateOf(t, b.Ledger))
			}
		}
	}
	if got := fmt.Sprintf("%x", all.Sum(nil)[:16]); got != "3966ba00381e2d3df6ba13d9ecb70604" || !seen[ledger.Displaced] || !seen[ledger.TooOld] || !seen[ledger.Overlap] {
		t.Errorf("the digest is %s, of the results %v", got, seen)
	}
}
