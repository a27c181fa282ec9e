//go:build !unix

package tuning

import "time"

func processorTime() (used time.Duration, known bool) { return 0, false }
