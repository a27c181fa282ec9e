//go:build race

package api_test

// The race detector makes SQLite about twenty times slower.
const slowRows = "30000"
