//go:build !race

package fakeclock

const isRaceBuild = false
