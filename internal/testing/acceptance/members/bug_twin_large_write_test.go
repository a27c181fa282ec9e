package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// With no copy, the write takes 25 s to cross.
func TestBugARunningCopyKeepsALargeWriteFromCrossingASlowLine(t *testing.T) {
	knownbug.Expect(t, "twin-starves-large-write")
	// On a busy machine the copy can miss a turn, which lets the write through. The write must cross every time.
	for _, name := range []string{"first", "second", "third", "fourth"} {
		t.Run(name, crossBesideARunningCopy)
	}
}

func crossBesideARunningCopy(t *testing.T) {
	t.Parallel()
	c := foundWithHub(t, `CREATE ROLE member GRANTED BY founder; CREATE TABLE maps (id TEXT PRIMARY KEY, image BLOB)`)
	dir := t.TempDir()
	phone := OpenOffline(t, dir)
	c.Grant(phone.Key(), "member", "north")
	Carry(t, c.Hub, phone)
	must(0, phone.Close())
	written := must(c.Hub.Exec(t.Context(), `INSERT INTO maps VALUES ('north', randomblob(500000))`))
	for _, folder := range []string{BackUp(t, dir), dir} {
		phone = c.Open(folder, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 20_000)}})
	}
	AwaitOpWithin(t, 2*Convergence, phone, *written.Op)
}
