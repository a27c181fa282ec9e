package names_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A countingHistory counts the entries that are read, and gives zeros for them while it fails.
type countingHistory struct {
	dag.Reader
	reads int
	fails bool
}

func (h *countingHistory) Entry(i dag.Index) dag.Entry {
	if h.reads++; h.fails {
		return dag.Entry{}
	}
	return h.Reader.Entry(i)
}

func TestAHubReadsAnOperationOnceToFindWhichViewsExcludeIt(t *testing.T) {
	const groups = 40
	held := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	for group := range groups {
		held.Add(syncnet.Weave([]*syncnet.Author{syncnet.NewAuthor("member", group).In(fmt.Sprint("group", group))}, 5)...)
	}
	h := &countingHistory{Reader: held}
	d := names.NewDirectory(h)
	viewOf := func(group int) *names.View { return d.Within(wire.Scope{Groups: []string{fmt.Sprint("group", group)}}) }

	h.fails = true
	if viewOf(0).Excludes(held.Len()) {
		t.Error("an operation that cannot be read is taken to be out of view")
	}
	h.fails, h.reads = false, 0
	for group := range groups {
		view := viewOf(group)
		for i := dag.Index(1); i <= held.Len(); i++ {
			if view.Excludes(i) == view.Has(held.Entry(i).Author) {
				t.Fatalf("the view of group %d is wrong about operation %d", group, i)
			}
		}
	}
	if h.reads > int(held.Len()) {
		t.Errorf("%d operations took %d reads", held.Len(), h.reads)
	}
}
