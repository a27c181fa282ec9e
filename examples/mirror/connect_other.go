//go:build !linux

package main

import "syscall"

// boundResending leaves it to the system how long unacknowledged bytes are sent again.
func boundResending(string, string, syscall.RawConn) error { return nil }
