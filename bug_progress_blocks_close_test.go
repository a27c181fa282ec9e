package tidewatch_test

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAStalledProgressFunctionHoldsUpClose(t *testing.T) {
	knownbug.Expect(t, "progress-blocks-close")
	db, _ := foundPantry(t)
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))

	stalled, released := make(chan struct{}), make(chan struct{})
	defer close(released)
	stall := sync.OnceFunc(func() {
		close(stalled)
		<-released
	})
	r, w := io.Pipe()
	go db.Import(t.Context(), r, 0, func(tidewatch.Progress) { stall() })
	must(w.Write(file.Next(file.Len() - 1)))
	time.Sleep(2 * limit.ProgressGap) // A quicker import reports nothing.
	must(w.Write(file.Bytes()))
	must(0, w.Close())
	select {
	case <-stalled:
	case <-time.After(10 * time.Second):
		t.Fatal("the import reported no progress")
	}

	closed := make(chan error, 1)
	go func() { closed <- db.Close() }()
	select {
	case <-closed:
	case <-time.After(3 * time.Second):
		t.Fatal("Close waits for the caller's progress function")
	}
}
