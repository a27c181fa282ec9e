package node

import (
	"bytes"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestAListOfPeersThatCouldNotBeSavedIsSavedOnceThereIsRoom(t *testing.T) {
	t.Parallel()
	hub, member := newDatabase(t), op.GenerateSigner().Key()
	var refusals atomic.Int32
	hub.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write && c.Name == journalFile {
			refusals.Add(1)
			return disk.ErrFull
		}
		return nil
	})
	hub.mu.Lock()
	hub.registrar.Keep(member, wire.KeeperList{Keys: []op.Key{hub.key}, Sig: [64]byte{1}})
	hub.mu.Unlock()
	hub.eventually("the save has failed", func() bool { return refusals.Load() > 0 })
	hub.fs.SetHook(nil)
	hub.eventually("the list is saved", func() bool { return bytes.Contains(hub.replica.Log.Journal().Get(keepersFact), member[:]) })
}
