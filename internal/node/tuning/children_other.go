//go:build !linux

package tuning

// mayHaveChildren is false, since only Linux ties a process to the thread that started it.
func mayHaveChildren() bool { return false }
