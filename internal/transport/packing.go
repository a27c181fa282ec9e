package transport

import (
	"bufio"
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"golang.org/x/time/rate"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// The frames of a backlog are packed with DEFLATE, each against the 32 KB that were packed before it. Live traffic is never packed, and a link
// that carries no backlog keeps nothing. docs/protocol/links.md has the format, and journal/packing-a-backlog.md the other ways that were tried.

const (
	windowBytes  = 32 << 10 // DEFLATE's
	mostExpanded = 8        // times its own size, that a packed frame may stand for
	// leastPackedBytes is the smallest frame that repays packing. The first that a reader gets has it ask for packing.
	leastPackedBytes = 2 << 10
	mostPackedBytes  = limit.FrameBytes / 2 // so that a frame which packing enlarges still fits

	// A compressor takes a megabyte, and packs about 20 MB a second. So only a few links have one at a time, and
	// a line that takes more than packedPerSecond gets the rest unpacked.
	mostCompressors = 8
	packedPerSecond = 2 << 20
)

// A packer packs the backlog that a link sends. Only the link's writer may call pack.
type packer struct {
	isAsked  atomic.Bool // the peer takes packed frames
	isActive atomic.Bool // compressor is set
	wasUsed  atomic.Bool // since the last tick

	compressor *compressor
}

type compressor struct {
	*flate.Writer
	out  bytes.Buffer
	pace *rate.Limiter
}

var spareCompressors = sync.Pool{New: func() any {
	c := &compressor{pace: rate.NewLimiter(packedPerSecond, mostPackedBytes)}
	c.Writer, _ = flate.NewWriter(&c.out, flate.DefaultCompression) // The level is valid.
	return c
}}

// SendBacklog is SendCopy for a frame that may be packed. The link's own writer does that work.
func (l *Link) SendBacklog(frame []byte) {
	if len(frame) > 0 {
		l.restarts.noteBulk()
		isWorthIt := len(frame) >= leastPackedBytes && len(frame) <= mostPackedBytes
		l.send(message{body: frame, mayPack: isWorthIt && l.packer.isAsked.Load()}, true)
	}
}

// pack gives what to send for a frame, which is good until the next call. An empty frame ends the packing. InUse counts the mesh's compressors.
func (p *packer) pack(frame []byte, inUse *atomic.Int32) message {
	if len(frame) == 0 {
		p.end(inUse)
		return message{body: packedNote(0), isNote: true}
	}
	if p.compressor == nil && !p.begin(inUse) {
		return message{body: frame}
	}
	c := p.compressor
	if p.wasUsed.Store(true); !c.pace.AllowN(time.Now(), len(frame)) {
		return message{body: frame}
	}
	c.out.Reset()
	_, _ = c.Write(frame) // A buffer takes all.
	_ = c.Flush()
	for c.out.Len()*mostExpanded < len(frame) {
		c.out.Write(emptyBlock)
	}
	return message{body: c.out.Bytes(), standsFor: len(frame)}
}

// packedNote says that the next frame stands for so many bytes. With 0, it says that the reader may forget what was packed.
func packedNote(size int) []byte { return codec.AppendInt([]byte{notePacked}, size) }

// emptyBlock is a stored block of DEFLATE with no bytes.
var emptyBlock = []byte{0, 0, 0, 0xff, 0xff}

func (p *packer) begin(inUse *atomic.Int32) bool {
	if inUse.Add(1) > mostCompressors {
		inUse.Add(-1)
		return false
	}
	p.compressor = spareCompressors.Get().(*compressor)
	p.compressor.Reset(&p.compressor.out)
	p.isActive.Store(true)
	return true
}

func (p *packer) end(inUse *atomic.Int32) {
	if p.compressor != nil {
		p.compressor.out = bytes.Buffer{}
		spareCompressors.Put(p.compressor)
		p.compressor = nil
		p.isActive.Store(false)
		inUse.Add(-1)
	}
}

// isIdle is for the link's tick. It reports whether a compressor has not been used since the last.
func (p *packer) isIdle() bool { return p.isActive.Load() && !p.wasUsed.Swap(false) }

// An unpacker belongs to a link's reader.
type unpacker struct {
	hasAsked bool
	window   []byte // the end of what has been unpacked
	// isInFrame is set from a packed frame's note until the frame is unpacked. The link is not held meanwhile, or a peer
	// could send the last byte of a large frame late, and so have a step do all the unpacking.
	isInFrame atomic.Bool
}

var spareDecompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

// readUnpacked is readMessage, with each packed frame in the place of its note.
func (l *Link) readUnpacked(r *bufio.Reader) (body []byte, isNote bool, err error) {
	u := &l.unpacker
	body, isNote, err = readMessage(r)
	if err == nil && !isNote && !u.hasAsked && len(body) >= leastPackedBytes {
		u.hasAsked = true
		l.sendNote([]byte{notePack})
	}
	if err != nil || !isNote || !u.hasAsked || len(body) == 0 || body[0] != notePacked {
		return body, isNote, err
	}
	fields := codec.NewReader(body[1:])
	size := int(fields.AtMost(mostPackedBytes, "the size of a packed frame"))
	if err := fields.Finish(); err != nil || size == 0 {
		u.window = nil
		return body, true, err
	}
	u.isInFrame.Store(true)
	defer u.isInFrame.Store(false)
	packed, err := readFrame(r, limit.FrameBytes)
	if err != nil {
		return nil, false, err
	}
	defer Recycle(packed)
	if body, err = u.unpack(packed, size); err != nil {
		return nil, false, fmt.Errorf("%w: a packed frame: %v", codec.ErrMalformed, err)
	}
	return body, false, l.pace(max(size-len(packed), 0)) // A peer gains no allowance by packing.
}

func (u *unpacker) unpack(packed []byte, size int) ([]byte, error) {
	if size > mostExpanded*len(packed) {
		return nil, fmt.Errorf("it has %d bytes, and claims to stand for %d", len(packed), size)
	}
	// DEFLATE's work follows its input, of which an empty block with new codes is the dearest. A stored block adds only a few bytes.
	if len(packed) > size+size/8+64 {
		return nil, fmt.Errorf("it has %d bytes, and stands for only %d", len(packed), size)
	}
	decompressor := spareDecompressors.Get().(io.Reader)
	defer spareDecompressors.Put(decompressor)
	err := decompressor.(flate.Resetter).Reset(bytes.NewReader(packed), u.window)
	frame := pool.Get(size)
	if err == nil {
		_, err = io.ReadFull(decompressor, frame)
	}
	if err != nil {
		return nil, err
	}
	u.remember(frame)
	return frame, nil
}

func (u *unpacker) remember(frame []byte) {
	if u.window == nil {
		u.window = make([]byte, 0, windowBytes)
	}
	frame = frame[max(0, len(frame)-windowBytes):]
	kept := min(len(u.window), windowBytes-len(frame))
	u.window = append(append(u.window[:0], u.window[len(u.window)-kept:]...), frame...)
}
