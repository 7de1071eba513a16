package cli_test

import (
	"fmt"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestACorrectedFileIsComparedWithItsBatchBeforeAndAfterTheSwitch(t *testing.T) {
	s := startSession(t, testcluster.Options{SixthRules: true, Clients: []string{"ann", "carol"}})
	s.MustRun("open", "2", "--owner", "ann", "--amount", "1000", "--from", "1")
	s.MustRun("open", "3", "--count", "2")
	ann := func(args ...string) []string { return append(args, "--connection", s.UserDir("ann")) }
	s.MustRun(ann("approver", "2", "carol", "--over", "100")...)
	for round := range 2 {
		send := func(batch, rows string, total int, flags ...string) []string {
			file := s.write("pay.csv", fmt.Sprintf("from,to,amount,reference\n"+rows, round))
			return ann(append([]string{"bulk", file, "--batch", fmt.Sprint(batch, round), "--total", fmt.Sprint(total)}, flags...)...)
		}
		first := send("may", "2,3,1%[1]d,3/202%[1]d\n2,99,5,B%[1]d\n2,4,500,C%[1]d\n", 515+round)
		s.MustFail(4, first, "1 booked", "2 refused")
		s.want(0, "waits for approval", ann("batch", "unpaid", first[1], "--batch", first[3], "--total", first[5])...)
		s.MustFail(4, send("wrong", "2,4,600,C%d\n", 600), "nothing is paid", "tally reject")
		const corrected = "2,3,1%[1]d,Mar-2%[1]d\n2,4,5,B%[1]d\n"
		s.MustFail(4, send("june", corrected, 15+round), "line 2 has a new reference", "--not-correcting "+first[3])
		s.wantBalance(3, []int{10, 31}[round])
		s.want(0, "2 booked", send("june", corrected, 15+round, "--not-correcting", first[3])...)
		if round == 0 {
			s.MustRun("upgrade", "finish")
		}
	}
}
