package multisha_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"tally/internal/base/multisha"
)

func TestEveryPairOfLengthsHashesAsTheStandardLibraryDoes(t *testing.T) {
	var data [4096]byte
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:])
	var batch multisha.Batch
	for first := range 200 {
		for second := range 200 {
			messages := [][]byte{data[:first], data[1000:][:second], data[first : first+15*second], data[7:][:first], data[second:]}[:1+(first+second)%5]
			sums := make([][sha256.Size]byte, len(messages))
			for i, message := range messages {
				batch.Add(&sums[i], message)
			}
			batch.Flush()
			for i, message := range messages {
				if sums[i] != sha256.Sum256(message) {
					t.Fatalf("message %d of those with the lengths %d and %d has the hash %x", i, first, second, sums[i])
				}
			}
		}
	}
}

func BenchmarkSixteenMessages(b *testing.B) {
	var sums [16][sha256.Size]byte
	for _, size := range []int{20, 65, 512, 1000} {
		message := make([]byte, size)
		b.Run(fmt.Sprint("singly/", size), func(b *testing.B) {
			for b.Loop() {
				for i := range sums {
					sums[i] = sha256.Sum256(message)
				}
			}
		})
		b.Run(fmt.Sprint("batch/", size), func(b *testing.B) {
			var batch multisha.Batch
			for b.Loop() {
				for i := range sums {
					batch.Add(&sums[i], message)
				}
				batch.Flush()
			}
		})
	}
}
