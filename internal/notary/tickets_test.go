package notary

import "testing"

func TestALanesChainOnlyGrows(t *testing.T) {
	var tickets Tickets
	lives := uint64(0)
	grant := func(t Ticket) Grant { return tickets.Grant(t, func() uint64 { lives += 2; return lives }) }
	life, x, y := grant(Ticket{}).Life, Link{}.Next([]byte("x")), Link{}.Next([]byte("y"))
	xx := x.Next([]byte("x"))
	for _, step := range []struct {
		what   string
		ticket Ticket
		want   ChainEnd
	}{
		{"under another life", Ticket{life + 2, 1, 0, []Link{{}, x}}, ChainEnd{}},
		{"from beyond the end", Ticket{life, 1, 1, []Link{x, xx}}, ChainEnd{}},
		{"the first", Ticket{life, 1, 0, []Link{{}, x}}, ChainEnd{1, x}},
		{"a longer rival", Ticket{life, 1, 0, []Link{{}, y, y.Next(nil)}}, ChainEnd{1, x}},
		{"one that covers the first", Ticket{life, 1, 0, []Link{{}, x, xx}}, ChainEnd{2, xx}},
		{"the first again", Ticket{life, 1, 0, []Link{{}, x}}, ChainEnd{2, xx}},
		{"in another lane", Ticket{life, 2, 0, []Link{{}, y}}, ChainEnd{1, y}},
	} {
		if got := grant(step.ticket); got.ChainEnd != step.want || got.Life != life {
			t.Errorf("a ticket, %s, gets %+v", step.what, got)
		}
	}
	for lane := range uint64(maxLanes) {
		grant(Ticket{life, 3 + lane, 0, []Link{{}, x}})
	}
	if got := grant(Ticket{life, 1, 0, []Link{{}, y}}); got.Life == life || got.Count != 0 || len(tickets.Lanes) > maxLanes {
		t.Errorf("a notary that has had too many lanes keeps %d, and gives %+v", len(tickets.Lanes), got)
	}
}
