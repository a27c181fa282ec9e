//go:build race

package node

const isRaceBuild = true
