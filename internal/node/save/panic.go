package save

import (
	"fmt"
	"runtime/debug"
)

// crashOnPanic is deferred by a save that runs on its caller's goroutine, where net/http would recover from a panic.
// The replica would then go on answering with half a save staged and its writers' turn never given back, and would
// save nothing more. A crash loses nothing that was confirmed, so the panic goes on where nobody can recover from it.
func crashOnPanic() {
	if cause := recover(); cause != nil {
		go func(stack []byte) { panic(fmt.Sprintf("%v\n\nin a save, by %s", cause, stack)) }(debug.Stack())
		select {} // and keep the save lock
	}
}
