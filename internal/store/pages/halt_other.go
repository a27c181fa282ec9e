//go:build !unix

package pages

// protect does nothing here, where SQLite's memory need not be one mapping. A
// statement runs on until SQLite notices the interrupt.
func protect([]byte, bool) {}
