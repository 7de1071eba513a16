package retention

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	"tally/internal/storage/fragments"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// acquaint has a node ask some sources in turn, through the wire's formats.
func acquaint(s node, sources ...fragments.Source) {
	s.UsePeers(func() (peers []fragments.Peer) {
		for i, source := range sources {
			peers = append(peers, fragments.Peer{Address: fmt.Sprint(i), Ask: func(ctx context.Context, q fragments.Question) (fragments.Answer, error) {
				answer, err := source(ctx, logtest.Must(fragments.ParseQuestion(q.Encode())))
				if err != nil {
					return answer, err
				}
				return fragments.ParseAnswer(q, answer.Encode(q))
			}})
		}
		return peers
	})
}

// forging answers as a source does, but with one bit wrong in every hash and command.
func forging(source fragments.Source) fragments.Source {
	return func(ctx context.Context, q fragments.Question) (fragments.Answer, error) {
		answer, err := source(ctx, q)
		for name, hashes := range answer.Hashes {
			hashes[name.N%2][0] ^= 1
			answer.Hashes[name] = hashes
		}
		for i := range answer.Records {
			answer.Records[i].Entry.ID[15] ^= 1
		}
		return answer, err
	}
}

func TestNodesPutTheirPartsOfALostPackTogether(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100, 20)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		start, rest, neither := open(t, h.retaining(disk.NewMem(), objects)), open(t, h.retaining(disk.NewMem(), objects)), open(t, h.retaining(disk.NewMem(), objects))
		h.jump(t, start, 8, 2*pack+7) // Less than a pack.
		end := logtest.Must(start.SkippedLogs())[0].End.Size()
		testkit.Must(t, rest.Install(h.anchor(end), h.Handovers))
		h.fill(t, rest)
		testkit.Must(t, neither.Install(h.anchor(2*pack+7), h.Handovers))
		objects.lose(t, "*00000.*")

		acquaint(start, forging(rest.Fragments), rest.Fragments)
		h.checkServed(t, start, 0, end-1, end, pack-1)
		acquaint(rest, forging(start.Fragments), start.Fragments)
		h.checkServed(t, rest, 0, end-1)
		acquaint(neither, forging(start.Fragments), forging(rest.Fragments))
		_, err := neither.Record(0)
		testkit.WantError(t, err, store.ErrPruned)
		acquaint(neither, forging(start.Fragments), forging(rest.Fragments), start.Fragments, rest.Fragments)
		testkit.Must(t, neither.Records(0, pack, func(index uint64, r store.Record) error {
			if r.Entry.Leaf() != h.Entries[index].Leaf() {
				t.Fatalf("entry %d is %+v", index, r)
			}
			return nil
		}))
	})
}

func TestALearnersRootsProveThePacksBesideTwoThatAreLost(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100, 20)
	synctest.Test(t, func(t *testing.T) {
		objects, learner := h.archived(t)
		learner.SetFloor(learner.Size())
		testkit.Must(t, retainAWhile(learner))
		if learner.First() < 4*pack {
			t.Fatalf("the learner has pruned only %d entries", learner.First())
		}
		s := open(t, h.retaining(disk.NewMem(), objects))
		testkit.Must(t, s.Install(h.anchor(4*pack+7), h.Handovers))
		objects.lose(t, "*04096.*")
		objects.lose(t, "*08192.*")
		acquaint(s, forging(learner.Fragments), learner.Fragments)
		h.checkServed(t, s, 7, 3*pack+7)
	})
}

func TestReadsOfWhatNobodyHoldsDoNotCallEveryNodeAgain(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100, 20)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := open(t, h.retaining(disk.NewMem(), objects))
		testkit.Must(t, s.Install(h.anchor(2*pack+7), h.Handovers))
		objects.lose(t, "*00000.*")
		var calls atomic.Int32
		acquaint(s, func(context.Context, fragments.Question) (fragments.Answer, error) {
			calls.Add(1)
			return fragments.Answer{}, nil
		}, func(ctx context.Context, _ fragments.Question) (fragments.Answer, error) {
			calls.Add(1)
			<-ctx.Done()
			return fragments.Answer{}, ctx.Err()
		})
		for index := range uint64(20) {
			_, err := s.Record(index)
			testkit.WantError(t, err, store.ErrPruned)
		}
		if calls.Load() != 2 {
			t.Errorf("two nodes had %d calls", calls.Load())
		}
	})
}
