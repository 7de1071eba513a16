package successor_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/ops/site"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestASuccessorWithNotariesStartsOnceAndOnlyOnAWord(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]string{"three survivors": nil, "two new voters": {"d", "e"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, testcluster.Options{})
			for _, n := range slices.Concat(d.Voters, d.Notaries) {
				n.Kill()
			}
			kept := len(d.Voters) - len(lost)
			voters, notaries := slices.Concat(d.Voters[:kept], d.planVoters(lost...)), slices.Clone(d.Notaries[:kept])
			d.fence(voters[:kept]...)
			found := d.found(voters[kept:]...)
			for _, name := range lost {
				notary := d.PlanNotary(name)
				notaries, found = append(notaries, notary), append(found, "--notary", name+"="+notary.Address)
			}
			d.mustFound(found)
			for _, n := range slices.Concat(voters[:kept], notaries[:kept]) {
				d.MustRun(d.join(n)...)
			}
			var unused []func()
			for _, n := range voters {
				unused = append(unused, testcluster.RawCopy(t, n.DataDir))
			}
			for _, n := range slices.Concat(notaries, voters) {
				n.Start()
			}
			d.AwaitAlarm("", "resume_needed")
			d.Resume()
			d.submit(pay(10), voters...)

			for i, n := range voters {
				n.Kill()
				n.LoseMark()
				if unused[i](); i < kept {
					d.MustRun(d.join(n, "--override")...) // A survivor asks for that after a reboot.
				}
			}
			for _, n := range voters {
				n.Start()
			}
			for _, name := range []string{"witness.json", "permits.json"} { // Only the notaries are to remember.
				testkit.Must(t, os.RemoveAll(filepath.Join(d.UserDir(site.Admin), name)))
			}
			d.MustFail(4, []string{"resume", "--never-restored", "--old-host-off", "--no-witnesses"}, "nothing was resumed", "-notary holds a certificate")
		})
	}
}
