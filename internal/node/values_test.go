package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A member of north that keeps asking for south is sent south's operations up to its revocation there.
func TestAPeerThatReadsUpToItsRevocationGetsNoValuesOfThatGroup(t *testing.T) {
	status := engine.PeerStatus{Member: true, Reads: wire.Scope{Groups: []string{"south"}}, IsCutShort: true}
	for rules := range uint32(2) {
		p := valuePeer(status, history.Access{Member: true, Groups: []string{"north"}}, 1+rules)
		if p.Reads.Has("south") || p.MayRead.Has("south") {
			t.Errorf("under rules %d, the peer is %+v", 1+rules, p)
		}
	}
}
