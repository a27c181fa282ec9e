package node

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/watch"
)

// A busySource is a node on which something happens just before each flush that its stream asks for.
type busySource struct {
	watch.Source
	beforeFlush func()
}

func (s busySource) Flushed() (*replica.Snapshot, error) {
	s.beforeFlush()
	return s.Source.Flushed()
}

func TestAConflictThatIsToldLateDoesNotCallACancelledWriteLive(t *testing.T) {
	t.Parallel()
	a := foundWith(t, testSchema)
	a.note("a")
	clerk := a.enrolByFile("clerk", "*")
	must(a.noteOnce("", `DELETE FROM notes`))
	stranded := *must(clerk.noteOnce("", `UPDATE notes SET body = x'01'`)).Op

	// A write keeps each flush ahead of what the reader has been told, so the conflict's line has to wait.
	isBusy, written := false, 0
	cursor := watch.NewCursor(busySource{clerk.Watched(), func() {
		if isBusy {
			must(clerk.notes(clerk.note(fmt.Sprint("b", written))))
			written++
		}
	}}, watch.Bookmark{})
	var last watch.Change
	hear := func() {
		for _, line := range must(cursor.Next(clerk.ctx())) {
			if line.Op == stranded {
				last = line
			}
		}
	}
	carry := func() {
		must(0, carryAll(a, clerk))
		must(clerk.notes(must(a.Status()).Heads...))
	}
	must(clerk.notes(stranded))
	hear()
	carry()
	isBusy = true
	if hear(); written == 0 || last.Status != apitype.Live || last.Conflict != "" {
		t.Fatalf("no line waits, and the last was %+v", last)
	}
	isBusy = false

	must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: clerk.key, KeepNone: true}}))
	carry()
	if hear(); last.Status != apitype.Cancelled {
		t.Errorf("the last word on a cancelled write is %+v", last)
	}
}
