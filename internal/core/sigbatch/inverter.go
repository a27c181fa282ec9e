package sigbatch

import (
	"slices"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// An inverter inverts many elements with one inversion, by Montgomery's trick. The zero inverter is empty.
type inverter struct {
	elements []*fp.Elt
	products []fp.Elt // of each element and all before it
}

// add takes an element that is not zero.
func (v *inverter) add(e *fp.Elt) {
	v.elements, v.products = append(v.elements, e), append(v.products, *e)
	if last := len(v.products) - 1; last > 0 {
		multiply(&v.products[last], e, &v.products[last-1])
	}
}

// invert replaces each element by its inverse, and empties the inverter.
func (v *inverter) invert() {
	if len(v.elements) == 0 {
		return
	}
	var inverse fp.Elt
	fp.Inv(&inverse, &v.products[len(v.products)-1])
	for before, e := range slices.Backward(v.elements[1:]) {
		element := *e
		multiply(e, &inverse, &v.products[before])
		multiply(&inverse, &inverse, &element)
	}
	*v.elements[0] = inverse
	v.elements, v.products = v.elements[:0], v.products[:0]
}
