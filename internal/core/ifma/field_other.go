//go:build !amd64 || purego

package ifma

// Supported reports whether this processor can compute a Sum.
var Supported = false

const unsupported = "ifma: used on a processor that is not supported"

func add(sum, a, b *elements)                                       { panic(unsupported) }
func subtract(difference, a, b *elements)                           { panic(unsupported) }
func multiply(product, a, b *elements)                              { panic(unsupported) }
func lookUp(chosen *addends, table *multiples, digits *[lanes]int8) { panic(unsupported) }
