//go:build !linux

package sock

import "errors"

func probeCongestion(string) error { return errors.ErrUnsupported }

func deferPort(uintptr) {}

// direct is empty here: every unblocked write waits for Flush.
type direct struct{}

func (c *Conn) prepare() {}

// Hold does nothing here: data wakes the reader as it comes.
func (c *Conn) Hold(bool) {}

// Narrow does nothing here: the receive window stays as the system sized it.
func (c *Conn) Narrow(bool) {}

// Collect has nothing to wait for.
func (c *Conn) Collect(done *func()) { (*done)() }

func (c *Conn) tryWrite([]byte) int { return 0 }
