package sigbatch

import fp "github.com/cloudflare/circl/math/fp25519"

// The curve is −x² + y² = 1 + d·x²·y², over the integers modulo 2²⁵⁵ − 19. These constants are from RFC 8032.
var (
	one    = fp.Elt{1}
	curveD = quotient(-121665, 121666)
	twiceD = quotient(-2*121665, 121666)
	baseY  = quotient(4, 5)
)

// quotient is a/b in the field, fully reduced. B must be positive.
func quotient(a, b int) (q fp.Elt) {
	small := func(n int) *fp.Elt { return &fp.Elt{byte(n), byte(n >> 8), byte(n >> 16)} }
	fp.Inv(&q, small(b))
	fp.Mul(&q, &q, small(max(a, -a)))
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

func affine(x, y *fp.Elt) point {
	p := point{x: *x, y: *y, z: one}
	fp.Mul(&p.t, x, y)
	return p
}

// An addend is a point in the form in which it is cheapest to add, or to subtract.
type addend struct {
	sumAndDifference [2]fp.Elt // y+x and y−x
	twiceZ, twiceDT  fp.Elt
	isAffine         bool // z is 1, which saves a multiplication
}

func (q *addend) set(p *point) {
	q.sumAndDifference = [2]fp.Elt{p.y, p.x}
	fp.AddSub(&q.sumAndDifference[0], &q.sumAndDifference[1])
	fp.Add(&q.twiceZ, &p.z, &p.z)
	fp.Mul(&q.twiceDT, &p.t, &twiceD)
	q.isAffine = p.z == one
}

// A sign is 0 for plus and 1 for minus. It serves as an index, since a branch on it could not be predicted.
type sign uint8

// add adds q to p, or subtracts it.
func (p *point) add(q *addend, s sign) {
	var e, h fp.Elt
	var pair [2]fp.Elt
	fp.AddSub(&p.y, &p.x)
	if q.isAffine {
		fp.Add(&pair[0], &p.z, &p.z)
	} else {
		fp.Mul(&pair[0], &p.z, &q.twiceZ)
	}
	fp.Mul(&pair[1], &p.t, &q.twiceDT)
	fp.Mul(&h, &p.y, &q.sumAndDifference[s&1])
	fp.Mul(&e, &p.x, &q.sumAndDifference[^s&1])
	fp.AddSub(&pair[0], &pair[1])
	fp.AddSub(&h, &e)
	p.setQuotients(&e, &pair[s&1], &h, &pair[^s&1])
}

func (p *point) double() {
	var e, f, g, h fp.Elt
	fp.Add(&e, &p.x, &p.y)
	fp.Sqr(&f, &p.z)
	fp.Sqr(&g, &p.x)
	fp.Sqr(&h, &p.y)
	fp.Sqr(&e, &e)
	fp.Add(&f, &f, &f)
	fp.AddSub(&h, &g)
	fp.Sub(&f, &f, &g)
	fp.Sub(&e, &e, &h)
	p.setQuotients(&e, &g, &h, &f)
}

// setQuotients makes p the point (e/g, h/f).
func (p *point) setQuotients(e, g, h, f *fp.Elt) {
	fp.Mul(&p.z, f, g)
	fp.Mul(&p.x, e, f)
	fp.Mul(&p.y, g, h)
	fp.Mul(&p.t, e, h)
}

// hasSmallOrder reports whether eight times p is the identity. It is false if z is zero, as it is in no point.
func (p point) hasSmallOrder() bool {
	for range 3 {
		p.double()
	}
	return fp.IsZero(&p.x) && equal(&p.y, &p.z) && !fp.IsZero(&p.z)
}
