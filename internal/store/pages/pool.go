package pages

import (
	"sync"
	"unsafe"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// buffers recycles pages in the heap.
var buffers = sync.Pool{New: func() any { return new(page) }}

// A framePool recycles the buffers of frames: at the peak rate the writer replaces thousands a
// second, and keeps a thousand. The usual number lie outside the collected heap, and the rest
// come from buffers. A buffer may be used only while the pool is reachable.
//
// It is safe for concurrent use.
type framePool struct {
	pages flat.Array[page]

	mu    sync.Mutex
	taken int     // how many of pages have ever been used
	free  []*page // those of them that are not in use
}

func (p *framePool) get() *page {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.free) - 1; last >= 0 {
		buf := p.free[last]
		p.free = p.free[:last]
		return buf
	}
	if p.taken == p.pages.Len() {
		return buffers.Get().(*page)
	}
	p.taken++
	return p.pages.At(p.taken - 1)
}

func (p *framePool) put(buf *page) {
	offset := uintptr(unsafe.Pointer(buf)) - uintptr(unsafe.Pointer(p.pages.At(0)))
	if offset >= uintptr(p.pages.Len())*Size {
		buffers.Put(buf)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, buf)
}
