package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestAStartOnAFullDiskKnowsItsGeneration(t *testing.T) {
	a := foundHost(t)
	a.note("a")
	must(locked(a.Node, func() (any, error) {
		a.floor.Retire()
		return nil, nil
	}))
	must(0, a.floor.save())
	generation := a.floor.savedGeneration.Load()
	a.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write {
			return disk.ErrFull
		}
		return nil
	})
	a.config.AcceptOldDisk = true // That changes the floor, so the start has to save it.
	a.Node = must(a.Restart())
	if got := a.floor.savedGeneration.Load(); generation == 0 || got != generation {
		t.Errorf("the receipts are of generation %d, and were of %d", got, generation)
	}
}
