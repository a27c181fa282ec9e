//go:build !race

package api_test

// slowRows is a count that takes longer than limit.QuickWriteTime, and far less than limit.StatementTime.
const slowRows = "300000"
