package tuning

import (
	"errors"

	"golang.org/x/sys/unix"
)

// mayHaveChildren reports whether the calling thread may have started a process that is still there. The end of the thread
// would send that process its Pdeathsig. The caller is locked to its thread.
func mayHaveChildren() bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_ALL, 0, &info, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WNOTHREAD|unix.WALL, nil)
	return !errors.Is(err, unix.ECHILD)
}
