//go:build !race

package scenario

const (
	racing     = false
	usualSeeds = enoughSeeds
)
