package sigbatch

import fp "github.com/cloudflare/circl/math/fp25519"

// The curve is −x² + y² = 1 + d·x²·y², over the integers modulo 2²⁵⁵ − 19. These constants are from RFC 8032.
var (
	one    = fp.Elt{1}
	half   = quotient(1, 2)
	curveD = quotient(-121665, 121666)
	twiceD = quotient(-2*121665, 121666)
	baseY  = quotient(4, 5)
)

// quotient is a/b in the field, fully reduced. B must be positive.
func quotient(a, b int) (q fp.Elt) {
	small := func(n int) *fp.Elt { return &fp.Elt{byte(n), byte(n >> 8), byte(n >> 16)} }
	fp.Inv(&q, small(b))
	multiply(&q, &q, small(max(a, -a)))
	if a < 0 {
		fp.Neg(&q, &q)
	}
	fp.Modp(&q)
	return q
}

func equal(a, b *fp.Elt) bool {
	var difference fp.Elt
	fp.Sub(&difference, a, b)
	return fp.IsZero(&difference)
}

// A point is (x/z, y/z), with t = x·y/z. The formulas are those of Hisil, Wong, Carter and Dawson,
// "Twisted Edwards curves revisited". On this curve they hold for all points, with no exceptions.
type point struct{ x, y, z, t fp.Elt }

var identity = point{y: one, z: one}

// point is the decompressed point. Its z is a half, so that its addend needs no scale.
func (c *compressed) point() point {
	p := point{z: half}
	multiply(&p.x, &c.x, &half)
	multiply(&p.y, &c.y, &half)
	multiply(&p.t, &p.x, &c.y)
	return p
}

// An addend is a point in the form in which it is cheapest to add, or to subtract.
type addend struct {
	unscaled
	twiceZ   fp.Elt
	isScaled bool // Otherwise twice z is 1, which saves a multiplication, and twiceZ is not read.
}

// An unscaled is an addend without its z.
type unscaled struct {
	sumAndDifference [2]fp.Elt // y+x and y−x
	twiceDT          fp.Elt
}

func (q *addend) set(p *point) {
	q.sumAndDifference = [2]fp.Elt{p.y, p.x}
	fp.AddSub(&q.sumAndDifference[0], &q.sumAndDifference[1])
	fp.Add(&q.twiceZ, &p.z, &p.z)
	multiply(&q.twiceDT, &p.t, &twiceD)
	q.isScaled = p.z != half
}

// A sign is 0 for plus and 1 for minus. It serves as an index, since a branch on it could not be predicted.
type sign uint8

// add adds q to p, or subtracts it.
func (p *point) add(q *addend, s sign) {
	var e, h fp.Elt
	fp.AddSub(&p.y, &p.x)
	if q.isScaled {
		multiply(&p.z, &p.z, &q.twiceZ)
	}
	multiply(&p.t, &p.t, &q.twiceDT)
	multiply(&h, &p.y, &q.sumAndDifference[s&1])
	multiply(&e, &p.x, &q.sumAndDifference[^s&1])
	fp.AddSub(&p.z, &p.t)
	fp.AddSub(&h, &e)
	pair := [2]*fp.Elt{&p.z, &p.t}
	p.setQuotients(&e, pair[s&1], &h, pair[^s&1])
}

func (p *point) double() {
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	square(&f, &p.z)
	square(&g, &p.x)
	square(&h, &p.y)
	square(&e, &e)
	fp.Add(&f, &f, &f)
	fp.AddSub(&h, &g)
	fp.Sub(&f, &f, &g)
	fp.Sub(&e, &e, &h)
	p.setQuotients(&e, &g, &h, &f)
}

// setQuotients makes p the point (e/g, h/f). G and f may be p's own z and t.
func (p *point) setQuotients(e, g, h, f *fp.Elt) {
	multiply(&p.x, e, f)
	multiply(&p.y, g, h)
	multiply(&p.z, f, g)
	multiply(&p.t, e, h)
}

// setOddMultiples fills some addends with p, three times p, five times p, and so on.
func setOddMultiples(multiples []addend, p point) {
	twice := p
	twice.double()
	var stride addend
	stride.set(&twice)
	multiples[0].set(&p)
	for i := 1; i < len(multiples); i++ {
		p.add(&stride, 0)
		multiples[i].set(&p)
	}
}

// hasSmallOrder reports whether eight times p is the identity. It is false if z is zero, as it is in no point.
func (p point) hasSmallOrder() bool {
	for range 3 {
		p.double()
	}
	return fp.IsZero(&p.x) && equal(&p.y, &p.z) && !fp.IsZero(&p.z)
}
