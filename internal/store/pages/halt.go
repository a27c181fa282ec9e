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
// makes its next load fault, and the fault unwinds it as a panic. That may be at any
// load, even one in the allocator, so nothing may enter SQLite again, not even to close it.

// A halter takes a connection's memory away, and gives it back.
type halter struct {
	// mu is held while the connection's files read or write SQLite's memory, so that
	// no fault happens under one of the store's locks.
	mu     sync.Mutex
	memory []byte // all that SQLite may ever use
	watch  uint64 // counts the calls of watch that have ended
	halted bool
}

// Guard runs work that calls SQLite, and returns the value of any panic that ends it. The driver panics when SQLite
// runs out of heap or of stack, or is still running shortly after ctx has ended. After a panic the connection can
// only be frozen or closed: Guard then runs nothing, and returns the same value.
func (c *Conn) Guard(ctx context.Context, work func()) (panicked any) {
	if c.panicked != nil {
		return c.panicked
	}
	defer func() {
		panicked = recover()
		c.panicked = panicked
	}()
	defer c.watch(ctx)()
	work()
	return nil
}

// watch halts SQLite shortly after ctx has ended, unless the function that it returns has been called by then.
func (c *Conn) watch(ctx context.Context) (end func()) {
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

func (c *Conn) findMemory() error {
	load := func(env *sqlite3.ExtEnv) emptyExtension {
		used := *env.Slice()
		c.file.halter.memory, c.abandon = used[:cap(used)], env.Close
		return emptyExtension{}
	}
	//lint:ignore SA1019 The method that replaces this function needs Go 1.27.
	return sqlite3.ExtensionInit(c.Conn, load, func() (_, _, _, _ int64) { return })
}
