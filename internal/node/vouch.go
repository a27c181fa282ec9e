package node

import (
	"context"
	"sync"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A voucher has what the mesh needs in order to tell members from former ones before it gives
// out its slots. The sync engine still decides for itself who reads.
type voucher struct {
	life     context.Context
	stepLock *sync.Mutex
	engine   *engine.Engine
	history  *history.History

	turn sync.Mutex // so that only one caller at a time competes with the steps for their lock
}

// credentialsFor is what this device shows to a peer that has read the genesis.
func (v *voucher) credentialsFor(peer op.Key) []byte {
	v.stepLock.Lock()
	defer v.stepLock.Unlock()
	if v.life.Err() != nil {
		return nil
	}
	return v.engine.CredentialsFor(peer)
}

// vouch reports whether a caller's credentials show it to be a member.
func (v *voucher) vouch(peer op.Key, encoded []byte) bool {
	credentials, err := engine.DecodeCredentials(encoded)
	if err != nil {
		return false
	}
	v.turn.Lock()
	defer v.turn.Unlock()
	v.stepLock.Lock()
	defer v.stepLock.Unlock()
	if v.life.Err() != nil {
		return false
	}
	access := v.history.Access(peer, limit.Rules, credentials)
	return access.Member || access.IsAwaited
}
