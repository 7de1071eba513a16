package manysha

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
)

var noise = func() []byte {
	b := make([]byte, 2*mostBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

type job struct {
	message       []byte
	inRoom, flush bool
}

func compare(t *testing.T, jobs []job) {
	t.Helper()
	h, sums := Get(), make([][sha256.Size]byte, len(jobs))
	for i, j := range jobs {
		if j.inRoom {
			j.message = append(h.Room(), j.message...)
		}
		if h.Add(&sums[i], j.message); j.flush {
			h.Flush()
		}
	}
	h.Done()
	for i, j := range jobs {
		if sums[i] != sha256.Sum256(j.message) {
			t.Fatalf("message %d of %d, with %d bytes, has the wrong sum", i, len(jobs), len(j.message))
		}
	}
}

func TestEveryLengthHashesAsInTheStandardLibrary(t *testing.T) {
	t.Parallel()
	t.Log("lanes:", haveLanes)
	var jobs []job
	for n := range roomBytes + 3*block {
		jobs = append(jobs, job{message: noise[n:][:n]}, job{message: noise[n+1:][:n], inRoom: true})
	}
	for n := mostBytes - block; n < mostBytes+2; n++ {
		jobs = append(jobs, job{message: noise[n%61:][:n]})
	}
	compare(t, jobs)
}

func TestAnyNumberOfNodesHashAsInTheStandardLibrary(t *testing.T) {
	t.Parallel()
	for count := range 3 * lanes {
		h, sums := Get(), make([][sha256.Size]byte, count)
		for i := range sums {
			h.AddNode(&sums[i], (*[sha256.Size]byte)(noise[count+i:]), (*[sha256.Size]byte)(noise[count+i+sha256.Size:]))
		}
		h.Done()
		for i := range sums {
			if sums[i] != sha256.Sum256(append([]byte{1}, noise[count+i:][:2*sha256.Size]...)) {
				t.Fatalf("node %d of %d has the wrong sum", i, count)
			}
		}
	}
}

func BenchmarkNodes(b *testing.B) {
	sums := make([][sha256.Size]byte, 256)
	for b.Loop() {
		h := Get()
		for i := range sums {
			h.AddNode(&sums[i], (*[sha256.Size]byte)(noise[i:]), (*[sha256.Size]byte)(noise[2*i:]))
		}
		h.Done()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(sums)), "ns/op")
}

// Three bytes of the plan make a message: two for its length, and one for how it is added. The plan is also hashed itself.
func FuzzAgainstTheStandardLibrary(f *testing.F) {
	for count := range 3 * lanes {
		f.Add(noise[count:][:3*count])
	}
	f.Fuzz(func(t *testing.T, plan []byte) {
		var jobs []job
		for ; len(plan) >= 3 && len(jobs) < 20*lanes; plan = plan[3:] {
			length, how := (int(plan[0])<<8|int(plan[1]))>>(plan[2]%8+1), plan[2]
			jobs = append(jobs, job{noise[len(plan)%mostBytes:][:length], how&8 != 0, how >= 248}, job{message: plan, inRoom: how&16 != 0})
		}
		compare(t, jobs)
	})
}

func BenchmarkSums(b *testing.B) {
	for _, length := range []int{20, 65, 1000} {
		for _, count := range []int{4, 16, 40, 256} {
			sums := make([][sha256.Size]byte, count)
			each := func(name string, hash func()) {
				b.Run(fmt.Sprintf("bytes=%d/count=%d/%s", length, count, name), func(b *testing.B) {
					for b.Loop() {
						hash()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/op")
				})
			}
			each("standard", func() {
				for i := range sums {
					sums[i] = sha256.Sum256(noise[i:][:length])
				}
			})
			each("lanes", func() {
				h := Get()
				for i := range sums {
					h.Add(&sums[i], noise[i:][:length])
				}
				h.Done()
			})
		}
	}
}
