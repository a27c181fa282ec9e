//go:build !linux && !js

package disk

// Uncache does nothing. Darwin and the BSDs either discard the pages that they have
// failed to write or keep them dirty, so what reads back after a Sync is on the disk.
func (file) Uncache() error { return nil }
