//go:build race

package scenario

// The race detector makes SQLite ten times slower.
const (
	racing     = true
	usualSeeds = 6
)
