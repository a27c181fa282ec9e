//go:build !unix || race

package flat

// mapMemory leaves every array in the heap, which is the only memory that the race detector watches.
func mapMemory(size int) []byte { return nil }

func unmapMemory(bytes []byte) {}
