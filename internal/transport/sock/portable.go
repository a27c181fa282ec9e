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

// Widen does nothing here.
func (c *Conn) Widen() {}

// Narrow does nothing here: the receive window stays as the system sized it.
func (c *Conn) Narrow(int) {}

// Serve runs the connection's reader.
func (c *Conn) Serve(read func()) { read() }

// Collect has nothing to do, since nothing is held.
func (c *Conn) Collect() {}

// Collecting is never so.
func (c *Conn) Collecting() bool { return false }

// reviewTimeout does nothing here, where only retransmissions are timed.
func reviewTimeout(uintptr) {}

// RestartCongestion does nothing here, where there is no BBR.
func (Tuning) RestartCongestion(*Conn) {}

func (c *Conn) read(b []byte) (int, error) { return c.Stream.Read(b) }

func (c *Conn) tryWrite([]byte) int { return 0 }
