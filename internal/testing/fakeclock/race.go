//go:build race

package fakeclock

// Go 1.26's race detector can crash under a fake clock. See journal/bugs/fixed/race-detector-crashes-in-bubble.md.
const isRaceBuild = true
