//go:build !linux && !darwin && !windows

package sock

func (Tuning) tune(uintptr) {}
