//go:build !linux && !darwin && !windows

package sock

func (Tuning) tune(uintptr) {}

func outstanding(uintptr) int { return 0 }
