package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"
	"time"

	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

func ownersOf(t *testing.T, l *ledger.Ledger) map[string]ledger.Owner {
	t.Helper()
	snapshot, owners := l.Snapshot().(*machine.TableSnapshot), map[string]ledger.Owner{}
	defer snapshot.Release()
	snapshot.Digests() // The next snapshot builds on them.
	for _, table := range snapshot.Provable {
		rows := ledger.Rows(func(_ string, at machine.Slot) ([]byte, error) {
			row := make([]byte, table.Width)
			return row, table.Read(row, at)
		})
		for at := machine.Slot(0); at < table.Len && table.Name == ledger.OwnersTable; at++ {
			owner, err := rows.Owner(at)
			if err != nil {
				t.Fatal(err)
			}
			owners[owner.Name] = owner
		}
	}
	return owners
}

// plainChains follows a ledger's entries one at a time.
type plainChains map[string]ledger.Owner

func (p plainChains) follow(b *bank, result []byte, sight func(owner string) ledger.Sight) {
	lines := map[string][]machine.Line{}
	slices.SortFunc(b.step.Lines, func(x, y machine.Line) int { return int(x.Account) - int(y.Account) })
	for _, line := range b.step.Lines {
		account, _ := b.Account(line.Account)
		lines[account.Owner] = append(lines[account.Owner], line)
	}
	for name, own := range lines {
		owner := p[name]
		link := ledger.Link{Index: b.step.Index, Time: b.step.Time, Sight: sight(name), Source: ledger.SourceOf(b.step.Leaf, result), Lines: own}
		owner.Name, owner.Chain = name, link.Extend(owner.Chain)
		for _, line := range own {
			if line.Previous == link.Index {
				owner.Accounts += uint64(line.More) + 1
			}
		}
		p[name] = owner
	}
}

func TestEachOwnersRowChainsAllItsLinesWheneverSnapshotsAreTaken(t *testing.T) {
	t.Parallel()
	seldom, often, random := newBankOf(t, 3, nil), newBankOf(t, 3, nil), rand.New(rand.NewPCG(1, 2))
	seldom.want(ledger.OK, "ann", ledger.Legs{pay(10, 20, 1)})
	often.want(ledger.OK, "ann", ledger.Legs{pay(10, 20, 1)})
	if often = often.restored(); len(ownersOf(t, often.Ledger)) > 0 {
		t.Fatal("version 3 has rows of owners")
	}
	seldom.upgrade()
	often.upgrade()
	want := plainChains{}
	for _, name := range []string{issuer, "ann", "bob", "house"} {
		want[name] = ledger.Owner{Name: name, Accounts: 1}
	}
	for i := range uint64(40_000) {
		who := random.Uint64N(3)
		sender, from, to := []string{"ann", "bob", "house"}[who], 10+10*who, 10+10*((who+1+random.Uint64N(2))%3)
		var command ledger.Command = pay(from, to, 1+random.Int64N(30))
		switch random.IntN(50) {
		case 0:
			command = ledger.Legs{pay(from, to, 1), pay(from, 60-from-to, 2)}
		case 1:
			command = ref(strconv.FormatUint(i, 10), ledger.Hold{From: from, To: to, Amount: 1, Timeout: time.Second})
		case 2:
			sender, command = issuer, ledger.Open{Account: 100 + 4*i, Count: 3, Owner: fmt.Sprint("owner", i%97), From: 1, Amount: int64(i % 2)}
		case 3:
			often.pass(time.Second)
			seldom.pass(time.Second)
			want.follow(seldom, nil, func(string) ledger.Sight { return ledger.Expiry })
		}
		seldom.step.Leaf = verify.LeafHash(fmt.Append(nil, i))
		often.step.Leaf = seldom.step.Leaf
		often.execute(sender, command.Encode())
		want.follow(seldom, seldom.execute(sender, command.Encode()), func(owner string) ledger.Sight {
			if owner != sender && ledger.IsLegs(command.Encode()) {
				return ledger.Withheld
			}
			return ledger.Shown
		})
		if random.IntN(2000) == 0 {
			often = often.restored()
		}
	}
	if got := ownersOf(t, seldom.Ledger); !maps.Equal(got, want) {
		t.Errorf("ann has the row %+v, want %+v; there are %d rows, want %d", got["ann"], want["ann"], len(got), len(want))
	}
	if !bytes.Equal(stateOf(t, seldom.Ledger), stateOf(t, often.Ledger)) {
		t.Error("the state depends on when snapshots were taken")
	}
}

// BenchmarkChains times transfers among 1,000 owners, with a snapshot after every 40,000. Its accounts fit the processor's cache.
func BenchmarkChains(b *testing.B) {
	const owners, each = 1000, 16
	bank, random := switched(b, ledger.New(issuer), nil), rand.New(rand.NewPCG(1, 1))
	bank.want(ledger.OK, issuer, ledger.Open{Account: owners * each, Issuing: true})
	var names [owners]string
	for i := range names {
		names[i] = fmt.Sprint("owner", i)
		bank.want(ledger.OK, issuer, ledger.Open{Account: uint64(i * each), Count: each, Owner: names[i], From: owners * each, Amount: 1e12})
	}
	commands := make([][]byte, 40*owners)
	for i := range commands {
		commands[i] = pay(uint64(i%owners*each)+random.Uint64N(each), random.Uint64N(owners*each), 1).Encode()
	}
	for i := 0; b.Loop(); i++ {
		bank.step.Index, bank.step.Lines = bank.step.Index+1, bank.step.Lines[:0]
		bank.Execute(&bank.step, names[i%owners], commands[i%len(commands)])
		if i%len(commands) == 0 {
			bank.Snapshot().Release()
		}
	}
}

func FuzzParseLink(f *testing.F) {
	f.Add((&ledger.Link{Index: 7, Time: -9, Sight: ledger.Expiry, Lines: []machine.Line{{Account: 3, More: 1, Change: -2}}}).Append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if link, err := ledger.ParseLink(raw); err == nil {
			if again, err := ledger.ParseLink(link.Append(nil)); err != nil || !reflect.DeepEqual(link, again) {
				t.Errorf("%+v comes back as %+v: %v", link, again, err)
			}
		}
	})
}
