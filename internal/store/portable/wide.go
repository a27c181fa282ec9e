package portable

import "math"

// A wide is the sum of two floats, of which the first is the nearest to it. This is
// double-double arithmetic (Dekker, 1971), and has about 104 bits.
//
// Every product is converted with float64(), which forbids the compiler to fuse it with
// a sum. math.FMA is exact by definition, with or without the instruction.
type wide struct{ hi, lo float64 }

func of(x float64) wide { return wide{hi: x} }

// sum is a + b exactly.
func sum(a, b float64) wide {
	s := a + b
	partOfB := s - a
	return wide{s, (a - (s - partOfB)) + (b - partOfB)}
}

func (a wide) plus(b wide) wide {
	high, low := sum(a.hi, b.hi), sum(a.lo, b.lo)
	s := sum(high.hi, high.lo+low.hi)
	return sum(s.hi, s.lo+low.lo)
}

func (a wide) negated() wide     { return wide{-a.hi, -a.lo} }
func (a wide) minus(b wide) wide { return a.plus(b.negated()) }

func (a wide) times(b wide) wide {
	product := float64(a.hi * b.hi)
	rest := math.FMA(a.hi, b.hi, -product) + (float64(a.hi*b.lo) + float64(a.lo*b.hi))
	return sum(product, rest)
}

func (a wide) over(b wide) wide {
	quotient := a.hi / b.hi
	return sum(quotient, a.minus(b.times(of(quotient))).hi/b.hi)
}

func (a wide) root() wide {
	if a.hi == 0 {
		return a
	}
	r := math.Sqrt(a.hi)
	return sum(r, a.minus(of(r).times(of(r))).hi/(r+r))
}

// series adds up the terms from first on, until they no longer matter. Next gives the nth.
func series(first wide, next func(n float64) wide) wide {
	const negligible = 0x1p-100
	total := first
	for n := 1.0; ; n++ {
		term := next(n)
		total = total.plus(term)
		if !(math.Abs(term.hi) > math.Abs(total.hi)*negligible) {
			return total
		}
	}
}
