//go:build !purego

package ifma

import "golang.org/x/sys/cpu"

// Supported reports whether this processor can compute a Sum.
var Supported = cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512DQ

// In add, subtract and multiply the result may be one of the arguments.

//go:noescape
func add(sum, a, b *elements)

//go:noescape
func subtract(difference, a, b *elements)

//go:noescape
func multiply(product, a, b *elements)

// lookUp sets each lane of chosen to that lane's point times its digit, from −8 to 8.
//
//go:noescape
func lookUp(chosen *addends, table *multiples, digits *[lanes]int8)
