//go:build !windows

package sock

import "syscall"

// sourceErrors are those of unusableSource.
var sourceErrors = []error{syscall.EADDRNOTAVAIL, syscall.EADDRINUSE, syscall.EINVAL}
