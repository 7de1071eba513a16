package network

import (
	"math"
	"sync/atomic"
	"time"
)

// Lateness is how long after their due time delayed bytes were handed on: the error that the
// network itself adds to each crossing. Times are in milliseconds, rounded up by at most 5%.
type Lateness struct {
	Deliveries int64   `json:"deliveries"`
	P50        float64 `json:"p50"`
	P99        float64 `json:"p99"`
	P999       float64 `json:"p999"`
	Max        float64 `json:"max"`
	// Unplanned counts, since the start, the real packets' frames that the network itself could not carry.
	Unplanned uint64 `json:"unplanned_drops,omitempty"`
}

// histogram counts microseconds in buckets that grow by bucketRatio. It takes no lock,
// because every delivery in the process passes through it.
type histogram [400]atomic.Int64

const bucketRatio = 1.05

func (h *histogram) add(late time.Duration) {
	bucket := math.Ceil(math.Log(max(float64(late)/float64(time.Microsecond), 1)) / math.Log(bucketRatio))
	h[min(int(bucket), len(h)-1)].Add(1)
}

// TakeLateness sums up the deliveries since the last call.
func (n *Network) TakeLateness() Lateness {
	var counts [len(n.lateness)]int64
	var total int64
	for i := range counts {
		counts[i] = n.lateness[i].Swap(0)
		total += counts[i]
	}
	quantile := func(q float64) float64 {
		left := int64(math.Ceil(q * float64(total)))
		for i, count := range counts {
			if left -= count; count > 0 && left <= 0 {
				return math.Ceil(math.Pow(bucketRatio, float64(i))) / 1000
			}
		}
		return 0
	}
	late := Lateness{Deliveries: total, P50: quantile(0.5), P99: quantile(0.99), P999: quantile(0.999), Max: quantile(1)}
	if n.packets != nil {
		late.Unplanned = n.packets.Unplanned()
	}
	return late
}
