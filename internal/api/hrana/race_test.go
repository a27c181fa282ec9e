//go:build race

package hrana_test

// The race detector makes SQLite about twenty times slower, so this still takes longer than the ordinary count.
const slowRows = "100000"
