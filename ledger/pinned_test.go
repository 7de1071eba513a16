package ledger_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/ledger"
)

type pinnedBytes struct {
	bytes []byte
	hex   string
}

// version4Bytes are written out from spec/ledger-formats.md.
func version4Bytes() []pinnedBytes {
	const (
		feb, hold, ann = "00000003 666562", "0000000000000000 00000001 48", "00000003 616e6e"
		zeros          = "000000000000000000000000000000"
		transfer       = "02 000000000000000a 0000000000000014 0000000000000005 00000000"
	)
	id := ledger.HoldID{Reference: "H", Placer: "ann"}
	overlap, _ := ledger.OverlapQuery("feb", []ledger.Command{pay(10, 20, 5), ledger.Note("")})
	return []pinnedBytes{
		{
			ledger.BeginRun{Batch: "feb", Run: 7, Paid: ledger.Digest{1}, File: ledger.Digest{2}, Lines: 3, Waived: 4}.Encode(),
			"02 11" + feb + "0000000000000007 01" + zeros + "02" + zeros + "00000003 0000000000000004",
		},
		{ledger.RunLine{Run: 7, Turn: 2, Place: 9, Command: pay(10, 20, 5)}.Encode(), "02 12 0000000000000007 00000002 00000009" + transfer},
		{ledger.CloseBatch{Batch: "feb"}.Encode(), "02 13" + feb},
		{ledger.Post{Hold: id, Amount: 5}.Encode(), "02 14" + hold + ann + "0000000000000005"},
		{ledger.Void{Hold: id}.Encode(), "02 15" + hold + ann},
		{dated("H", time.Time{}, pay(10, 20, 5)).Encode(), "02 0e 00000001 48 ffffc77cedd32800" + transfer},
		{ledger.HoldQuery(id), "0203" + hold + ann},
		{ledger.BatchQuery("feb", ledger.Digest{2}), "020a" + feb + "02" + zeros},
		{ledger.BookedLinesQuery("feb", 1), "020b" + feb + "00000001"},
		{overlap, "020c" + feb + transfer + "0d 00000000"},
		{ledger.OpenBatchesQuery(1), "020d 0000000000000001"},
		{ledger.BoundFileQuery(ledger.Digest{2}), "020e 02" + zeros},
		{ledger.HoldPlacesQuery(id), "020f" + hold + ann},
		{ledger.MandatePlaceQuery(10, "ann"), "0210 000000000000000a" + ann},
		{ledger.MaySeeQuery(make([]byte, 128)), "0211" + strings.Repeat("00", 128)},
	}
}

func unhex(t *testing.T, text string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestTheBytesOfVersion4AreAsDocumented(t *testing.T) {
	t.Parallel()
	hash := func(text string) string { return fmt.Sprintf("%x", sha256.Sum256(unhex(t, text))) }
	const five, six = "000000000000000a 0000000000000014 0000000000000005", "000000000000000a 0000000000000014 0000000000000006"
	one, two := ledger.Digest{1}, ledger.Digest{2}
	digest := func(d ledger.Digest) []byte { return d[:] }
	key := func(k ledger.Key) []byte { return k[:] }
	for _, p := range append(version4Bytes(), []pinnedBytes{
		{digest(ledger.LineName(ledger.Transfer{From: 10, To: 20, Amount: 5, Payee: "bob"})), hash("6e 00 02" + five + "00000000")[:32]},
		{digest(ledger.LineName(dated("R", time.UnixMilli(1), ledger.Legs{pay(10, 20, 6), pay(10, 20, 5)}))), hash("6e 01 52 0000000000000001 03" + five + six)[:32]},
		{digest(ledger.Chain(one, two)), hash(fmt.Sprintf("63 %x %x", one, two))[:32]},
		{digest(ledger.FileDigest([]ledger.Digest{two, one, two})), hash(fmt.Sprintf("%x %x %x", one, two, two))[:32]},
		{key(ledger.HoldKey(ledger.HoldID{Index: 9})), "01" + hash("01 0000000000000009 00000000")[:46]},
		{key(ledger.HoldKey(ledger.HoldID{Reference: "H", Placer: "ann"})), "02" + hash("02 0000000000000000 00000003 616e6e 48")[:46]},
		{key(ledger.MandateKey(10, "ann")), "03" + hash("03 000000000000000a 00000003 616e6e")[:46]},
		{key(ledger.OlderHoldsKey("ann")), "04" + hash("04 0000000000000000 00000003 616e6e")[:46]},
	}...) {
		if string(p.bytes) != string(unhex(t, p.hex)) {
			t.Errorf("%x, want %s", p.bytes, p.hex)
		}
	}
}

func TestTheBytesOfVersion5AreAsDocumented(t *testing.T) {
	t.Parallel()
	const feb, zeros = "00000003 666562", "000000000000000000000000000000"
	for _, p := range []pinnedBytes{
		{
			ledger.BeginRun{Batch: "feb", Run: 7, Paid: ledger.Digest{1}, File: ledger.Digest{2}, Lines: 3, Waived: 4, Compared: 5, Asked: 6}.Encode(),
			"02 16" + feb + "0000000000000007 01" + zeros + "02" + zeros + "00000003 0000000000000004 0000000000000005 0000000000000006",
		},
		{ledger.StandingQuery("feb", ledger.Digest{2}), "0212" + feb + "02" + zeros},
		{ledger.NewestBatchesQuery(), "0213"},
		{ledger.PastRunsQuery("feb"), "0214" + feb},
	} {
		if string(p.bytes) != string(unhex(t, p.hex)) {
			t.Errorf("%x, want %s", p.bytes, p.hex)
		}
	}
}

// Every node must reach this state, whatever its build, since state hashes cover it.
func TestTheStateOfVersion4IsPinned(t *testing.T) {
	t.Parallel()
	b, hold := newBankOf(t, 3, map[string]uint64{"payments": 64, "closed_lines": 64}), ledger.Hold{From: 10, To: 20, Amount: 5, Timeout: time.Hour}
	b.want(ledger.OK, issuer, pay(1, 10, 1e6))
	b.want(ledger.OK, "ann", ref("older", hold))
	b.upgradeTo(4)
	b.want(ledger.OK, "ann", ledger.Mandate{Account: 10, Name: "bob", Limit: 9})
	b.want(ledger.OK, "bob", dated("undated", time.Time{}, hold))
	for _, c := range bills(1, 70) {
		b.want(ledger.OK, "ann", c)
	}
	b.start(ledger.OK, "feb", 0, bills(100, 70)...).send(ledger.OK, bills(100, 70)...)
	b.start(ledger.OK, "mar", 0, bills(200, 2)...).send(ledger.OK, ref("R", ledger.Legs{pay(10, 30, 1), pay(10, 30, 2)}))
	if got := fmt.Sprintf("%x", sha256.Sum256(stateOf(t, b.Ledger))); got[:32] != "0842da5a38fab2c16da911d711494513" {
		t.Errorf("the state's digest is %.32s", got)
	}
}
