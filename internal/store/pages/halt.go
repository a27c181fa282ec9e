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
	// running is the Done channel of the present call of Watch, or nil.
	running <-chan struct{}
	halted  bool

	// The statements of a transaction share a context, so the wait for its end outlasts a call of Watch.
	// These belong to the connection's goroutine.
	awaited     <-chan struct{}
	stopWaiting func() bool
}

// Watch makes a call into SQLite on this goroutine panic if it is still running
// shortly after ctx has ended. After such a panic the connection can only be closed.
// The caller must defer Unwatch, with what Watch returns.
func (c *Conn) Watch(ctx context.Context) (panickedOnFault bool) {
	h, done := c.file.halter, ctx.Done()
	h.mu.Lock()
	h.running = done
	h.mu.Unlock()
	if done != nil && (done != h.awaited || ctx.Err() != nil) {
		h.forget()
		h.awaited, h.stopWaiting = done, context.AfterFunc(ctx, func() {
			time.Sleep(limit.InterruptGrace)
			h.halt(done)
		})
	}
	return debug.SetPanicOnFault(true)
}

// Unwatch ends Watch.
func (c *Conn) Unwatch(panickedOnFault bool) {
	c.file.halter.resume()
	debug.SetPanicOnFault(panickedOnFault)
}

// forget lets go of the last context.
func (h *halter) forget() {
	if h.stopWaiting != nil {
		h.stopWaiting()
	}
	h.awaited, h.stopWaiting = nil, nil
}

func (h *halter) halt(ended <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.running == ended {
		h.halted = true
		protect(h.memory, true)
	}
}

func (h *halter) resume() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.running = nil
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
