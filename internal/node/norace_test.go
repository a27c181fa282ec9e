//go:build !race

package node

const isRaceBuild = false
