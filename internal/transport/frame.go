package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	pool "github.com/libp2p/go-buffer-pool"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A link carries frames, each a uvarint length and that many bytes. An empty
// frame says that the next one is a note: a message for the mesh itself.

// pieceBytes is the most that is set aside for bytes that have not arrived.
const pieceBytes = 16 << 10

// readMessage returns the next frame or note, in memory of its own.
func readMessage(r *bufio.Reader) (body []byte, isNote bool, err error) {
	body, err = readFrame(r, limit.FrameBytes)
	if err != nil || len(body) > 0 {
		return body, false, err
	}
	body, err = readFrame(r, limit.NoteBytes)
	return body, true, err
}

func readFrame(r *bufio.Reader, most int) ([]byte, error) {
	claimed, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if claimed > uint64(most) {
		return nil, fmt.Errorf("%w: a frame of %d bytes is above the limit of %d", codec.ErrMalformed, claimed, most)
	}
	size := int(claimed)
	if size <= pieceBytes {
		frame := pool.Get(size)
		return frame, fill(r, frame)
	}
	// Growing one buffer would leave garbage, and reserve more than has come.
	var pieces [][]byte
	defer func() {
		for _, p := range pieces {
			pool.Put(p)
		}
	}()
	for ; size > 0; size -= pieceBytes {
		pieces = append(pieces, pool.Get(min(size, pieceBytes)))
		if err := fill(r, pieces[len(pieces)-1]); err != nil {
			return nil, err
		}
	}
	return bytes.Join(pieces, nil), nil
}

// Recycle lets the memory of a frame that was received be used for another.
func Recycle(frame []byte) {
	if len(frame) <= pieceBytes {
		pool.Put(frame)
	}
}

func fill(r io.Reader, b []byte) error {
	if _, err := io.ReadFull(r, b); err != nil {
		return fmt.Errorf("in the middle of a frame: %w", err)
	}
	return nil
}
