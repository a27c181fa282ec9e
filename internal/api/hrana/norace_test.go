//go:build !race

package hrana_test

// slowRows is how many rows a query counts in order to be slow.
const slowRows = "500000"
