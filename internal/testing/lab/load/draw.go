package load

import (
	"math"
	"math/rand/v2"

	"tally/internal/testing/lab/scenario"
)

// zipf draws account numbers from 0 to n-1, the k-th most used with a weight of k to the
// power of -skew. The standard library's Zipf needs a skew above one, and scenarios use
// lower ones too, so this is Hörmann and Derflinger's rejection-inversion, good for any.
type zipf struct {
	n         uint64
	skew      float64
	low, high float64 // the range of area that is drawn from
}

// scatter spreads the hot accounts over the whole range, as real ones are, so that a ledger
// gains nothing from their being neighbours. It is a prime above any number of accounts.
const scatter = 4294967311

func newZipf(n int, skew float64) zipf {
	z := zipf{n: uint64(n), skew: skew}
	z.low, z.high = z.area(1.5)-1, z.area(float64(n)+0.5)
	return z
}

// area is the integral of the weight from 1 to x.
func (z zipf) area(x float64) float64 {
	if z.skew == 1 {
		return math.Log(x)
	}
	return math.Expm1((1-z.skew)*math.Log(x)) / (1 - z.skew)
}

func (z zipf) inverseArea(area float64) float64 {
	if z.skew == 1 {
		return math.Exp(area)
	}
	return math.Exp(math.Log1p(max(area*(1-z.skew), -1)) / (1 - z.skew))
}

// rank draws a number from 1 to n.
func (z zipf) rank(random *rand.Rand) uint64 {
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		x := z.inverseArea(area)
		k := min(max(math.Round(x), 1), float64(z.n))
		// The upper half of each rank's interval always lies under its weight.
		if x >= k || area >= z.area(k+0.5)-math.Pow(k, -z.skew) {
			return uint64(k)
		}
	}
}

func (z zipf) draw(random *rand.Rand) uint64 { return z.account(z.rank(random)) }

// account gives the account that has a rank.
func (z zipf) account(rank uint64) uint64 { return rank * (scatter % z.n) % z.n }

// pick draws one of n choices in proportion to their weights.
func pick(random *rand.Rand, n int, weight func(int) float64) int {
	var total float64
	for i := range n {
		total += weight(i)
	}
	point := random.Float64() * total
	for i := range n - 1 {
		if point -= weight(i); point < 0 {
			return i
		}
	}
	return n - 1
}

func drawSize(random *rand.Rand, classes []scenario.SizeClass) int {
	class := classes[pick(random, len(classes), func(i int) float64 { return classes[i].Weight })]
	return class.Min + random.IntN(class.Max-class.Min+1)
}
