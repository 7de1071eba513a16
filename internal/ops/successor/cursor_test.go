package successor_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/cli"
	"tally/internal/ops/successor"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// outliveACursor founds a successor on a voter that was behind, and gives the index at which a follower of the lost ones would resume.
func outliveACursor(t *testing.T) (d *drill, cursor uint64) {
	t.Parallel()
	d = newDrill(t, testcluster.Options{NoNotaries: true})
	d.Voters[0].Stop()
	d.Fill(1000, 0)
	cursor = d.submit(pay(1)).Index + 1
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	d.submit(pay(2))
	return d, cursor
}

func TestAFollowerIsRefusedAnIndexThatTheSuccessorHasNotReached(t *testing.T) {
	d, cursor := outliveACursor(t)
	admin := d.Client("admin")
	d.Await(func() (err error) { // The refusal needs a barrier, which a busy machine may not pass in time.
		if err = firstPosting(d, admin, cursor, d.Genesis.ID()); errors.Is(err, client.ErrInvalid) {
			return nil
		}
		return errors.Join(errors.New("it was not refused"), err)
	})
	next := d.submit(pay(3)).Index
	for posting, err := range admin.ResumeMovements(d.Context(), []uint64{1}, next, d.Genesis.ID()) {
		if err != nil || posting.Index != next {
			t.Errorf("from an index of its own: entry %d, %v", posting.Index, err)
		}
		break
	}
}

func TestAFollowerIsRefusedAnAncestorsIndexThatTheSuccessorHasPassed(t *testing.T) {
	d, cursor := outliveACursor(t)
	d.Fill(int(cursor), 0)
	own := d.submit(pay(3)).Index
	ancestor, admin := d.Genesis.Base.Eras[0].Cluster, d.Client("admin")
	for _, readIn := range []verify.ClusterID{{}, ancestor, {1}} {
		if err := firstPosting(d, admin, cursor, readIn); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("from an index of cluster %v: %v", readIn, err)
		}
	}
	end, back := fmt.Sprint(own+1), fmt.Sprint(d.shared(ancestor))
	d.MustFail(1, []string{"follow", "1", "--from", fmt.Sprint(cursor)}, "from index "+back+" on", d.Genesis.ID().String())
	for _, read := range [][]string{{"tail", "--until", end, "--from"}, {"statement", "1", "--since"}} {
		d.MustFail(1, append(read, fmt.Sprint(cursor)), "from index "+back+" on", "--read-in")
		d.MustFail(1, append(read, fmt.Sprint(cursor), "--read-in", ancestor.String()), "from index "+back+" on")
		for _, start := range [][]string{{back}, {back, "--read-in", ancestor.String()}, {fmt.Sprint(own), "--read-in", d.Genesis.ID().String()}} {
			if out := d.MustRun(append(read, start...)...); !strings.Contains("\n"+out, fmt.Sprint("\n", own)) {
				t.Errorf("%s from %q lacks entry %d", read[0], start, own)
			}
		}
	}
	since := time.Now().UTC().Format(time.RFC3339Nano)
	d.MustFail(1, []string{"statement", "1", "--since", since, "--read-in", ancestor.String()}, "from index "+back+" on")
	d.MustRun("statement", "1", "--since", since)
	d.MustRun("tail", "--until", end)
	d.MustRun("balance", "1", "--before", end)
}

// interrupter ends a command once it has printed a text.
type interrupter struct {
	strings.Builder
	at        string
	interrupt func()
}

func (i *interrupter) Write(b []byte) (int, error) {
	_, _ = i.Builder.Write(b)
	if strings.Contains(i.String(), i.at) {
		i.interrupt()
	}
	return len(b), nil
}

func TestAnInterruptedTailCarriesOnAsItSaysInASuccessor(t *testing.T) {
	d, _ := outliveACursor(t)
	own := d.submit(pay(3)).Index
	ctx, cancel := context.WithCancel(d.Context())
	defer cancel()
	var said strings.Builder
	out := &interrupter{at: fmt.Sprint("\n", own, " "), interrupt: cancel}
	cli.Main(ctx, []string{"tail", "--from", "0", "--until", "1000000", "--connection", d.UserDir("admin")}, nil, out, &said)
	_, advice, found := strings.Cut(said.String(), "carry on with ")
	if !found {
		t.Fatalf("it says %s", &said)
	}
	d.MustRun(append([]string{"tail", "--until", fmt.Sprint(d.submit(pay(4)).Index + 1)}, strings.Fields(advice)...)...)
}

// shared is the index at which the eras after an ancestor's begin.
func (d *drill) shared(ancestor verify.ClusterID) uint64 {
	for _, era := range d.Genesis.Base.Eras {
		if era.Cluster != ancestor {
			return era.Start
		}
	}
	return d.Genesis.Inherited()
}

func firstPosting(d *drill, c *client.Client, from uint64, readIn verify.ClusterID) error {
	ctx, cancel := context.WithTimeout(d.Context(), 5*time.Second)
	defer cancel()
	for _, err := range c.ResumeMovements(ctx, []uint64{1}, from, readIn) {
		return err
	}
	return nil
}

func TestAnIndexAmongTheArchivesEntriesIsResumedAtBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	d, _ := foundPastACopy(t, true)
	d.begin(d.Learners[:1], d.Node("d"), d.Node("e"), d.Node("f"))
	d.submit(pay(1))
	ancestor, end := d.Genesis.Base.Eras[0].Cluster.String(), d.Genesis.Inherited()
	for _, from := range []uint64{4000, end} {
		d.MustRun("tail", "--from", fmt.Sprint(from), "--until", fmt.Sprint(from+1), "--read-in", ancestor)
	}
	d.MustFail(1, []string{"tail", "--from", fmt.Sprint(end + 1), "--read-in", ancestor}, fmt.Sprint("from index ", end, " on"))
}

func TestAnIndexAmongTheVotesAfterTheArchivesEntriesIsRefused(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	d := newDrill(t, testcluster.Options{Learners: 1, Unswitched: true, Args: []string{"--archive", place}})
	d.MustRun("archive", "init", place, "--genesis", filepath.Join(d.Dir, config.GenesisFile))
	a, learner := d.Voters[0], d.Learners[0]
	a.Stop()
	d.sealAPack(place)
	payment := pay(9)
	index := d.submit(payment, learner).Index
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	learner.Stop()
	d.fence(a, learner)

	// As if the voter had voted for all that the learner has, and had seen no certificate of it.
	voter, votes := logtest.Must(successor.ReadSurvivor(d.files[0])), logtest.Must(successor.ReadSurvivor(d.files[1]))
	voter.Stretch = votes.Stretch
	voter.Stretch.Endings, voter.Stretch.Tails = nil, []verify.Tail{votes.Certificate.Tail}
	d.files = d.files[:1]
	testkit.Must(t, jsonfile.Write(d.files[0], voter, 0o600))
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...), "--archive", place)
	d.begin(d.Voters[:1], voters...)
	d.mustKeep(payment, index, 9, append(voters, a)...)
	d.MustRun("tail", "--from", fmt.Sprint(archive.PackSize), "--until", fmt.Sprint(index))
	d.MustFail(1, []string{"tail", "--from", fmt.Sprint(archive.PackSize + 1)}, fmt.Sprint("from index ", archive.PackSize, " on"))
}
