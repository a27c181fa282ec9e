package catchup_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests are of the first release's export files. Those lack the standard raise, which the importing device makes by itself.

// backdated returns a county's twin under rules 1, which has no hub, and the operations of that twin with its raise.
// It replaces each of some folders by the empty folder of its twin.
func backdated(c *County, dirs ...*string) (*County, []*op.Op) {
	b := Backdate(c.T, 1)
	ops := OpsOf(c.T, b.Device(c.Hub))
	for _, dir := range dirs {
		*dir = b.Dir(must(tidewatch.DeviceKey(*dir)))
	}
	return &County{T: c.T, Id: b.ID(c.Id)}, ops
}

// unstatedFile is in the format of the first release.
func unstatedFile(c *County, ops []*op.Op) []byte {
	var file bytes.Buffer
	writer := opfile.NewWriter(&file, c.Id)
	for _, o := range ops {
		must(0, writer.Write(o))
	}
	must(0, writer.Close())
	return file.Bytes()
}

func withoutRaise(ops []*op.Op) []*op.Op {
	return slices.DeleteFunc(slices.Clone(ops), schema.IsStandardRaise)
}

func TestAnOldFileFillsAGroupThatIsEmpty(t *testing.T) {
	fakeclock.Test(t, testAnOldFileFillsAGroupThatIsEmpty)
}

func testAnOldFileFillsAGroupThatIsEmpty(t *testing.T) {
	c := newHub(t, clerksTasks)
	writerDir, readerDir := newClerk(c, "north"), newClerk(c, "north")
	c, ops := backdated(c, &writerDir, &readerDir)
	for _, dir := range []string{writerDir, readerDir} {
		must(0, importInto(c, dir, unstatedFile(c, withoutRaise(ops))))
	}
	c.Hub = c.Open(writerDir, tidewatch.Options{})
	addNorthernBulk(c)

	// A working replica that stops in the middle of a backlog is not in its first download, so a copy of its folder gives a backup.
	must(0, halfFill(c, readerDir).Close())
	copied := c.Open(BackUp(t, readerDir), tidewatch.Options{Offline: true, Copied: true, AsTool: true})
	if err := copied.Export(t.Context(), io.Discard, tidewatch.Holdings{}); err != nil {
		t.Errorf("a copy of the folder gives no backup: %v", err)
	}

	reader := c.Open(readerDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the reader is synced in the north", Follows(t, reader, "north"))
}

func TestAnOldFileFinishesItsOwnImportThatWasCutShort(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	addNorthernBulk(c)
	c, ops := backdated(c, &dir)
	file := unstatedFile(c, withoutRaise(ops))
	wantCutShort(t, importInto(c, dir, file[:len(file)/2]))
	must(0, importInto(c, dir, file))
	wantAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}))
}

// The raise counts once, so it does not make up for the one operation that a file lacks.
func TestAnOldFileThatLacksOneOperationFinishesNoImport(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	for id := range 2 {
		must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, '')`, id))
	}
	c, ops := backdated(c, &dir)
	signed := withoutRaise(ops)
	file := unstatedFile(c, signed)
	wantCutShort(t, importInto(c, dir, file[:len(file)-1]))

	isLast := func(o *op.Op) bool { return o == signed[len(signed)-1] }
	for _, older := range [][]*op.Op{slices.DeleteFunc(slices.Clone(signed), isLast), slices.DeleteFunc(ops, isLast)} {
		must(0, importInto(c, dir, unstatedFile(c, older)))
		wantPartRefused(c, dir)
	}
}
