// Package hostile holds the tests of what valid operations can cost a replica. It has no code
// of its own.
//
// Each attack is a history that a stolen key could write if no role had an allowance.
// TestCostsGrowLinearly runs each at two sizes. BenchmarkAttacks sends each, at a size that
// takes minutes to write, to a real process, and says how long that is held up:
//
//	go test ./internal/testing/hostile -run - -bench . -benchtime 1x -timeout 1h
package hostile
