package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

const notesByOrg = `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`

func TestADeviceThatIsKilledAsItOpensAGroupIsWholeThereIfItFollowedIt(t *testing.T) {
	t.Parallel()
	for _, follow := range [][]string{nil, {"south"}, {"north"}} {
		fs, signer := disktest.New(), op.GenerateSigner()
		must(replica.Found(fs, signer, op.Genesis{Rules: limit.Rules, Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: notesByOrg}, time.Now()))
		must(0, NoteFounding(fs, signer.Key()))
		founder := startHost(t, fs, Config{Signer: signer, Follow: follow, Offline: true})
		var mu sync.Mutex
		var killed []*disktest.FS
		fs.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Sync && c.Name == journalFile {
				mu.Lock()
				defer mu.Unlock()
				killed = append(killed, fs.Kill())
			}
			return nil
		})
		must(founder.Do(founder.ctx(), replica.Action{Grants: []apitype.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "south"}}}))
		must(0, founder.Close())

		founder.config.Follow = nil
		opened := 0
		for i, remains := range killed {
			n := must(founder.startOffline(remains))
			n.mu.Lock()
			isOpened, isWhole := n.floor.IsOpened("south"), n.floor.IsWhole("south")
			n.mu.Unlock()
			if wasFollowed := len(follow) == 0 || follow[0] == "south"; isWhole != (isOpened && wasFollowed) {
				t.Errorf("following %q and killed at fsync %d, whether the group is opened is %v, and whole, %v", follow, i, isOpened, isWhole)
			}
			if isOpened {
				opened++
			}
		}
		if opened == 0 {
			t.Error("no kill came after the grant")
		}
	}
}

// The ledger counts a group as open once its grant is staged, and a step may review the floor while that grant is being saved.
func TestAReviewDuringTheSaveOfAnOpeningLeavesTheOpenerWhole(t *testing.T) {
	t.Parallel()
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Rules: limit.Rules, Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: notesByOrg}, time.Now()))
	must(0, NoteFounding(fs, signer.Key()))
	founder := startHost(t, fs, Config{Signer: signer, Follow: []string{"south"}, Offline: true})
	var reviewed atomic.Bool
	fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Sync && c.Name == journalFile {
			founder.mu.Lock()
			defer founder.mu.Unlock()
			founder.floor.refresh()
			reviewed.Store(true)
		}
		return nil
	})
	must(founder.Do(founder.ctx(), replica.Action{Grants: []apitype.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: "south"}}}))
	fs.SetHook(nil)
	founder.mu.Lock()
	defer founder.mu.Unlock()
	if isWhole := founder.floor.IsWhole("south"); !reviewed.Load() || !isWhole {
		t.Errorf("whether there was a review is %v, and whether the opener is whole, %v", reviewed.Load(), isWhole)
	}
}
