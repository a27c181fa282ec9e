package catchup_test

import (
	"errors"
	"os"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The app gives no option. The copy lacks a write that the hub has, so a write from there would fork the key.
func TestOpenDetectsACopiedFolder(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	copied := t.TempDir()
	must(0, errors.Join(phone.Close(), os.CopyFS(copied, os.DirFS(dir))))
	options := tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}
	phone = c.Open(dir, options)
	if phone.IsCopy() {
		t.Fatal("the original is taken for a copy")
	}
	must(0, phone.Ready(t.Context()))
	Await(t, c.Hub, must(AddTask(t, phone, "north", "own")))
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	phone = c.Open(copied, options)
	if _, err := AddTask(t, phone, "north", "fork"); !phone.IsCopy() || !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Fatalf("the copy is known for one: %t, and its write gave %v", phone.IsCopy(), err)
	}
	must(0, errors.Join(c.Hub.Resume(), phone.Ready(t.Context())))
	WantRows(t, `[["north" 2] ["south" 1]]`, TasksOf(t, phone))
	must(0, phone.Close())
	if c.Open(copied, options).IsCopy() {
		t.Error("the folder is still a copy, though it has caught up")
	}
}
