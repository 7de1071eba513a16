package parity

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// maxUnknown bounds a decoder's memory and work: it keeps this many equations, and ignores a repair that
// lacks more symbols than this. A loss so large is mended sooner by sending it again.
const maxUnknown = 96

// Decoder works out lost symbols. Its zero value is ready to use.
type Decoder struct {
	// rows are in reduced echelon form: each one's first term has the coefficient 1, and is in no other row.
	rows []*row
}

// row is an equation between symbols that are not yet known.
type row struct {
	terms []term // in order of number
	sum   []byte
}

type term struct {
	number      uint64
	coefficient byte
}

// Add takes a repair, and keeps none of its memory. known gives each symbol that has arrived or been mended.
func (d *Decoder) Add(r Repair, known func(number uint64) (Symbol, bool)) {
	var terms []term
	for number := r.First; number < r.First+uint64(r.Count); number++ {
		c := r.coefficient(number)
		if c == 0 {
			continue
		}
		switch s, ok := known(number); {
		case !ok:
			terms = append(terms, term{number, c})
		case Overhead+s.Len() > len(r.Sum):
			return
		}
	}
	if len(terms) == 0 || len(terms) > maxUnknown || len(d.rows) == maxUnknown || len(r.Sum) < Overhead {
		return
	}
	sum := slices.Clone(r.Sum)
	for number := r.First; number < r.First+uint64(r.Count); number++ {
		if c := r.coefficient(number); c != 0 {
			if s, ok := known(number); ok {
				addSymbol(sum, c, s)
			}
		}
	}
	d.insert(&row{terms, sum})
}

// Learn takes a symbol that has arrived by itself.
func (d *Decoder) Learn(number uint64, s Symbol) {
	for i, r := range d.rows {
		at, found := r.find(number)
		if !found {
			continue
		}
		r.extend(Overhead + s.Len())
		addSymbol(r.sum, r.terms[at].coefficient, s)
		r.terms = slices.Delete(r.terms, at, at+1)
		if at == 0 {
			d.rows = slices.Delete(d.rows, i, i+1)
			d.insert(r)
			return
		}
	}
}

// Mended removes and returns a symbol that the repairs so far determine, if there is one.
func (d *Decoder) Mended() (number uint64, symbol []byte, ok bool) {
	for {
		i := slices.IndexFunc(d.rows, func(r *row) bool { return len(r.terms) == 1 })
		if i < 0 {
			return 0, nil, false
		}
		r := d.rows[i]
		d.rows = slices.Delete(d.rows, i, i+1)
		if end := Overhead + int(binary.BigEndian.Uint16(r.sum)); end <= len(r.sum) {
			return r.terms[0].number, r.sum[Overhead:end], true
		}
	}
}

func (d *Decoder) insert(fresh *row) {
	for _, r := range d.rows {
		fresh.eliminate(r)
	}
	if len(fresh.terms) == 0 {
		return
	}
	fresh.scale(reedsolomon.Inv(fresh.terms[0].coefficient))
	for _, r := range d.rows {
		r.eliminate(fresh)
	}
	d.rows = append(d.rows, fresh)
}

func (r *row) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(r.terms, number, func(t term, n uint64) int { return cmp.Compare(t.number, n) })
}

func (r *row) extend(length int) {
	r.sum = append(r.sum, make([]byte, max(length-len(r.sum), 0))...)
}

func (r *row) scale(c byte) {
	for i := range r.terms {
		r.terms[i].coefficient = products[c][r.terms[i].coefficient]
	}
	field.GalMulSlice(c, r.sum, r.sum)
}

// eliminate subtracts the multiple of other that removes other's first term from r.
func (r *row) eliminate(other *row) {
	at, found := r.find(other.terms[0].number)
	if !found {
		return
	}
	c := r.terms[at].coefficient
	r.extend(len(other.sum))
	field.GalMulSliceXor(c, other.sum, r.sum)

	mine, merged := r.terms, make([]term, 0, len(r.terms)+len(other.terms))
	for _, t := range other.terms {
		for len(mine) > 0 && mine[0].number < t.number {
			merged, mine = append(merged, mine[0]), mine[1:]
		}
		t.coefficient = products[c][t.coefficient]
		if len(mine) > 0 && mine[0].number == t.number {
			t.coefficient, mine = t.coefficient^mine[0].coefficient, mine[1:]
		}
		if t.coefficient != 0 {
			merged = append(merged, t)
		}
	}
	r.terms = append(merged, mine...)
}
