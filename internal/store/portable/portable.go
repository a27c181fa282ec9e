// Package portable replaces SQLite's inexact mathematical functions with ones that give
// the same bits on every processor, so that generated columns are the same on every replica.
//
// SQLite's own end in Go's math package, which has assembly for some processors and fused
// operations on others. These use only operations that IEEE 754 defines exactly. They
// work to about 100 bits, so nearly every result is the nearest float.
package portable

import (
	"errors"
	"math"
	"math/big"
	"sync"

	"github.com/ncruces/go-sqlite3"
)

var (
	unary = map[string]func(float64) float64{
		"exp":   func(x float64) float64 { return exp(of(x)) },
		"ln":    logarithmIn(of(1)),
		"log":   logarithmIn(ln10),
		"log10": logarithmIn(ln10),
		"log2":  logarithmIn(ln2),
		"sin":   circular(func(sine, _ wide) wide { return sine }),
		"cos":   circular(func(_, cosine wide) wide { return cosine }),
		"tan":   circular(wide.over),
		"asin":  func(x float64) float64 { return angle(of(x), otherLeg(x)) },
		"acos":  func(x float64) float64 { return angle(otherLeg(x), of(x)) },
		"atan":  func(x float64) float64 { return angle(of(x), of(1)) },
	}
	binary = map[string]func(x, y float64) float64{
		"pow":   pow,
		"power": pow,
		"log":   logarithm,
		"atan2": func(y, x float64) float64 { return angle(of(y), of(x)) },
	}
)

// Register replaces the functions on a connection. Like SQLite's, they give NULL
// for an argument that is no number, or is outside their domain.
func Register(db *sqlite3.Conn) (err error) {
	const pure = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	for name, f := range unary {
		err = errors.Join(err, db.CreateFunction(name, 1, pure, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			if isNumber(args[0]) {
				ctx.ResultFloat(f(args[0].Float()))
			}
		}))
	}
	for name, f := range binary {
		err = errors.Join(err, db.CreateFunction(name, 2, pure, func(ctx sqlite3.Context, args ...sqlite3.Value) {
			// SQLite's log converts its second argument, whatever that is.
			if isNumber(args[0]) && (name == "log" || isNumber(args[1])) {
				ctx.ResultFloat(f(args[0].Float(), args[1].Float()))
			}
		}))
	}
	return err
}

func isNumber(v sqlite3.Value) bool {
	t := v.NumericType()
	return t == sqlite3.INTEGER || t == sqlite3.FLOAT
}

var (
	ln2    = wide{0x1.62e42fefa39efp-1, math.Ln2 - 0x1.62e42fefa39efp-1}
	ln10   = wide{0x1.26bb1bbb55516p+1, math.Ln10 - 0x1.26bb1bbb55516p+1}
	halfPi = wide{0x1.921fb54442d18p+0, math.Pi/2 - 0x1.921fb54442d18p+0}
)

// beyondExp is a number whose exponential no float can hold, nor that of its negative.
const beyondExp = 800

func exp(x wide) float64 {
	switch {
	case x.hi > beyondExp:
		return math.Inf(1)
	case x.hi < -beyondExp:
		return 0
	}
	doublings := math.Round(x.hi / ln2.hi)
	rest, term := x.minus(ln2.times(of(doublings))), of(1)
	power := series(term, func(n float64) wide {
		term = term.times(rest).over(of(n))
		return term
	})
	return math.Ldexp(power.hi, int(doublings))
}

// oddSeries is x + x·step/3 + x·step²/5 and so on.
func oddSeries(x, step wide) wide {
	power := x
	return series(x, func(n float64) wide {
		power = power.times(step)
		return power.over(of(n + n + 1))
	})
}

// ln takes a positive, finite number.
func ln(x float64) wide {
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = fraction+fraction, exponent-1
	}
	s := sum(fraction, -1).over(sum(fraction, 1))
	half := oddSeries(s, s.times(s))
	return half.plus(half).plus(ln2.times(of(float64(exponent))))
}

// logarithmIn gives the logarithm to the base whose natural one is given.
func logarithmIn(lnOfBase wide) func(float64) float64 {
	return func(x float64) float64 {
		switch {
		case x <= 0:
			return math.NaN()
		case math.IsInf(x, 1):
			return x
		}
		return ln(x).over(lnOfBase).hi
	}
}

func logarithm(base, x float64) float64 {
	switch {
	case base <= 1:
		return math.NaN()
	case math.IsInf(base, 1):
		return logarithmIn(of(1))(x) / base
	}
	return logarithmIn(ln(base))(x)
}

func pow(x, y float64) float64 {
	isExact := x == 0 || math.Abs(x) == 1 || y == 0 || math.IsInf(x, 0) || math.IsInf(y, 0)
	switch {
	case isExact: // The result is 0, 1 or infinite, or its negative, or no number.
		return math.Pow(x, y)
	case x < 0 && y != math.Trunc(y):
		return math.NaN()
	case x < 0 && math.Mod(y, 2) != 0:
		return -pow(-x, y)
	}
	l := ln(math.Abs(x))
	if rough := l.hi * y; math.Abs(rough) > beyondExp {
		return exp(of(rough))
	}
	return exp(l.times(of(y)))
}

// circular makes a function of an angle from its sine and its cosine.
func circular(f func(sine, cosine wide) wide) func(float64) float64 {
	return func(x float64) float64 {
		if math.IsInf(x, 0) {
			return math.NaN()
		}
		quarters, rest := reduce(x)
		step := rest.times(rest).negated()
		// expansion is the Taylor series whose first term is rest to the power of first.
		expansion := func(term wide, first float64) wide {
			return series(term, func(n float64) wide {
				degree := first + n + n
				term = term.times(step).over(of(float64(degree * (degree - 1))))
				return term
			})
		}
		sine, cosine := expansion(rest, 1), expansion(of(1), 0)
		for range quarters {
			sine, cosine = cosine, sine.negated()
		}
		return f(sine, cosine).hi
	}
}

// fractionBits of 2/π are enough to reduce the largest float.
const fractionBits = 1280

// quartersPerRadian is 2/π in fixed point, by Machin's formula.
var quartersPerRadian = sync.OnceValue(func() *big.Int {
	const bits = fractionBits + 64
	arccot := func(x int64) *big.Int {
		total, power := new(big.Int), new(big.Int).Lsh(big.NewInt(1), bits)
		power.Quo(power, big.NewInt(x))
		for n := int64(1); power.Sign() != 0; n += 2 {
			total.Add(total, new(big.Int).Quo(power, big.NewInt(n)))
			power.Quo(power, big.NewInt(-x*x))
		}
		return total
	}
	quarterPi := new(big.Int).Lsh(arccot(5), 2)
	quarterPi.Sub(quarterPi, arccot(239))
	half := new(big.Int).Lsh(big.NewInt(1), bits+fractionBits-1)
	return half.Quo(half, quarterPi)
})

// reduce splits an angle into 0 to 3 quarter turns and at most an eighth of a turn, as Payne and Hanek do.
func reduce(x float64) (quarters uint, rest wide) {
	if math.Abs(x) < math.Pi/4 {
		return 0, of(x)
	}
	const mantissaBits = 53
	fraction, exponent := math.Frexp(x)
	turned := big.NewInt(int64(math.Ldexp(fraction, mantissaBits)))
	turned.Mul(turned, quartersPerRadian())
	point := uint(fractionBits + mantissaBits - exponent)

	whole := new(big.Int).Lsh(big.NewInt(1), point-1)
	whole.Add(whole, turned).Rsh(whole, point)
	quarters = whole.Bit(1)<<1 | whole.Bit(0)
	left := new(big.Float).SetInt(turned.Sub(turned, whole.Lsh(whole, point)))
	left.SetMantExp(left, -int(point))
	rest.hi, _ = left.Float64()
	rest.lo, _ = left.Sub(left, big.NewFloat(rest.hi)).Float64()
	return quarters, rest.times(halfPi)
}

// otherLeg is the square root of 1 - x², or no number.
func otherLeg(x float64) wide { return sum(1, -x).times(sum(1, x)).root() }

// angle is that of the point (x, y), from -π to π.
func angle(y, x wide) float64 {
	isExact := func(v wide) bool { return v.hi == 0 || math.IsInf(v.hi, 0) || math.IsNaN(v.hi) }
	switch {
	case isExact(x) || isExact(y): // The result is a multiple of π/4, or no number.
		return math.Atan2(y.hi, x.hi)
	case y.hi < 0:
		return -angle(y.negated(), x)
	case y.hi > math.Abs(x.hi):
		return halfPi.minus(arctan(x.over(y))).hi
	case x.hi < 0:
		return halfPi.plus(halfPi).plus(arctan(y.over(x))).hi
	}
	return arctan(y.over(x)).hi
}

// arctan takes a number from -1 to 1. It halves a large angle, so that the series is short.
func arctan(x wide) wide {
	const small = 0.125
	if !(math.Abs(x.hi) > small) {
		return oddSeries(x, x.times(x).negated())
	}
	half := arctan(x.over(of(1).plus(of(1).plus(x.times(x)).root())))
	return half.plus(half)
}
