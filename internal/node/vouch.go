package node

import (
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// This file has what the mesh needs in order to tell members from former ones before it gives
// out its slots. The sync engine still decides for itself who reads.

// credentialsFor is what this device shows to a peer that has read the genesis.
func (n *Node) credentialsFor(peer op.Key) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.life.Err() != nil {
		return nil
	}
	return n.engine.EncodeCredentials()
}

// vouch reports whether a caller's credentials show it to be a member.
func (n *Node) vouch(peer op.Key, encoded []byte) bool {
	credentials, err := engine.DecodeCredentials(encoded)
	if err != nil {
		return false
	}
	n.vouching.Lock()
	defer n.vouching.Unlock()
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.life.Err() == nil && n.history.Access(peer, limit.Rules, credentials).Member
}
