//go:build !unix

package local

import (
	"errors"
	"syscall"
)

func narrow(syscall.RawConn) error { return errors.ErrUnsupported }
