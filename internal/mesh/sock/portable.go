//go:build !linux

package sock

import "errors"

func probeCongestion(string) error { return errors.ErrUnsupported }

func deferPort(uintptr) {}

// direct is empty here: every unblocked write waits for Flush.
type direct struct{}

func (c *Conn) prepare() {}

func (c *Conn) tryWrite([]byte) int { return 0 }
