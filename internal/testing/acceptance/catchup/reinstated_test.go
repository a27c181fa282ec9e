package catchup_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The news of the withdrawal comes in a file of the south, so that the north is sure to be later.
func TestAReinstatedDeviceWithAnEmptyDiskDoesNotWriteBeforeItsOwnWritesAreBack(t *testing.T) {
	c := newHub(t, clerksTasks)
	phone, dir := c.Enrol("clerk", "north")
	south, _ := c.Enrol("clerk", "south")
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 1, 'own')`)))
	key := phone.Key()
	must(0, phone.Close())
	revocation := *must(c.Hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: key, KeepAll: true}})).Op

	phone = c.Open(keyOnly(t, dir), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	must(0, phone.Pause())
	awaitOp(t, south, *must(c.Hub.Do(t.Context(), tidewatch.Action{Withdraw: &revocation})).Op)
	must(phone.Import(t.Context(), bytes.NewReader(exportOf(t, south)), 0, nil))
	if _, err := phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 2, 'fork')`); err == nil {
		t.Error("it writes in the north without its earlier write there")
	}
}
