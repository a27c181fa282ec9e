package node

import (
	"encoding/json"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// Nothing changes among the peers of a device that only reads, and it may be killed at any time.
func TestTheTimeOfTheLastSyncIsSavedNowAndThen(t *testing.T) {
	hub := foundHost(t)
	phone := hub.enrol()
	phone.Close()
	phone = startHost(t, phone.fs, Config{Signer: phone.config.Signer, Peers: must(hub.Status()).Addrs, syncSaveGap: time.Millisecond})
	savedMs := func() int64 {
		var saved savedPeers
		text, _ := disk.ReadFile(phone.fs, peersFile)
		json.Unmarshal(text, &saved)
		return saved.LastSyncMs
	}
	phone.eventually("it is synced", phone.synced)
	for range 3 { // The first saves may have other causes.
		before := savedMs()
		phone.eventually("a later time is saved", func() bool { return savedMs() > before })
	}
}
