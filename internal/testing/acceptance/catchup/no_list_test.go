package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The hub has an earlier write of the phone's, but neither its note nor its list of keepers,
// as when the hub is killed before it first saves those.
func TestAnEmptiedFolderThatIsHandedNoListWaitsForEveryMember(t *testing.T) {
	c := newHub(t, clerksNotes)
	dir, keeperDir := newClerk(c, "*"), newClerk(c, "*")
	open := func(dir string, peer *tidewatch.DB) *tidewatch.DB {
		return c.Open(dir, tidewatch.Options{Peers: must(peer.Status()).Addrs})
	}
	phone := open(dir, c.Hub)
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	awaitOp(t, c.Hub, addNote(t, phone, 1, "first"))
	must(0, c.Hub.Close())
	keeper := open(keeperDir, phone)
	awaitOp(t, keeper, addNote(t, phone, 2, "saved"))
	must(0, errors.Join(keeper.Close(), phone.Close()))
	journal := must(local.Open(must(disk.Dir(c.Dir)), local.Options{}))
	must(0, errors.Join(journal.Put("keepers", nil), journal.Put("notes", nil), journal.Close()))

	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	wantNoAnswer(t, open(keyOnly(t, dir), c.Hub), time.Minute)
}
