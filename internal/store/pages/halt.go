package pages

import (
	"context"
	"runtime/debug"
	"sync"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// SQLite looks for an interrupt only between instructions, and one instruction, such
// as a call of instr() or json_patch() on megabytes, can run for hours. This SQLite is
// Go code that keeps all its state in one mapping of memory. Taking that mapping away
// makes its next load fault, and the fault unwinds it as a panic.

// A halter takes a connection's memory away, and gives it back.
type halter struct {
	// mu is held while the connection's files read or write SQLite's memory, so that
	// no fault happens under one of the store's locks.
	mu     sync.Mutex
	memory []byte // all that SQLite may ever use
	watch  uint64 // counts the calls of Watch that have ended
	halted bool
}

// Watch makes a call into SQLite on this goroutine panic if it is still running
// shortly after ctx has ended. After such a panic the connection can only be closed.
// The caller must defer the function that Watch returns.
func (c *Conn) Watch(ctx context.Context) (end func()) {
	h := c.file.halter
	watch := h.watch
	panicked := debug.SetPanicOnFault(true)
	stop := func() bool { return true }
	if ctx.Done() != nil {
		stop = context.AfterFunc(ctx, func() {
			time.Sleep(limit.InterruptGrace)
			h.halt(watch)
		})
	}
	return func() {
		stop()
		h.resume()
		debug.SetPanicOnFault(panicked)
	}
}

func (h *halter) halt(watch uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.watch == watch {
		h.halted = true
		protect(h.memory, true)
	}
}

func (h *halter) resume() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watch++
	if h.halted {
		h.halted = false
		protect(h.memory, false)
	}
}

// enter keeps SQLite's memory in place until leave. It fails if that is gone already.
func (h *halter) enter() error {
	h.mu.Lock()
	if h.halted {
		h.mu.Unlock()
		return sqlite3.INTERRUPT
	}
	return nil
}

func (h *halter) leave() { h.mu.Unlock() }

// An emptyExtension adds nothing to SQLite. Loading an extension is the driver's one
// way to show where a connection's memory is.
type emptyExtension struct{}

func (emptyExtension) Xsqlite3_extension_init(_, _, _ int32) int32 { return 0 }

func (h *halter) findMemory(conn *sqlite3.Conn) error {
	load := func(env *sqlite3.ExtEnv) emptyExtension {
		used := *env.Slice()
		h.memory = used[:cap(used)]
		return emptyExtension{}
	}
	//lint:ignore SA1019 The method that replaces this function needs Go 1.27.
	return sqlite3.ExtensionInit(conn, load, func() (_, _, _, _ int64) { return })
}
