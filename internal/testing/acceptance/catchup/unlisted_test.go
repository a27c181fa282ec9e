package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// The hub has the phone's note of progress and no list of its keepers, as when either has run an earlier build.
func TestAnEmptiedFolderThatIsHandedNoListAsksEveryMember(t *testing.T) {
	fakeclock.Test(t, testAnEmptiedFolderThatIsHandedNoListAsksEveryMember)
}

func testAnEmptiedFolderThatIsHandedNoListAsksEveryMember(t *testing.T) {
	c := newHub(t, clerksNotes)
	dir, keeperDir := newClerk(c, "*"), newClerk(c, "*")
	open := func(dir string, peer *tidewatch.DB) *tidewatch.DB {
		return c.Open(dir, tidewatch.Options{Peers: must(peer.Status()).Addrs})
	}
	phone := open(dir, c.Hub)
	wantAnswer(t, phone)
	time.Sleep(7 * time.Second) // more than the time between two notes
	keeper := open(keeperDir, phone)
	wantAnswer(t, keeper)
	must(0, c.Hub.Close())
	awaitOp(t, keeper, addNote(t, phone, 1, "saved"))
	must(0, errors.Join(keeper.Close(), phone.Close()))
	folder := must(disk.Dir(c.Dir))
	journal := must(local.Open(folder, local.Options{}))
	must(0, errors.Join(journal.Put("keepers", nil), journal.Close()))

	c.Hub, dir = c.Open(c.Dir, tidewatch.Options{}), keyOnly(t, dir)
	phone = open(dir, c.Hub)
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)
	must(0, phone.Close())
	phone = open(dir, c.Hub) // The hub now has a later note, which shows nothing.
	wantNoAnswer(t, phone, 2*limit.CatchUpPatience)
	open(keeperDir, phone)
	wantAnswer(t, phone)
	WantRows(t, `[[1]]`, must(phone.Query(t.Context(), `SELECT id FROM notes`)))
}
