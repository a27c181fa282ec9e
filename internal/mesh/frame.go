package mesh

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/wire"
)

// A link carries frames, each a uvarint length and that many bytes. An empty
// frame says that the next one is a note: a message for the mesh itself.

// readMessage returns the next frame or note, in memory of its own.
func readMessage(r *bufio.Reader) (body []byte, isNote bool, err error) {
	body, err = readFrame(r, limit.FrameBytes)
	if err != nil || len(body) > 0 {
		return body, false, err
	}
	body, err = readFrame(r, limit.NoteBytes)
	return body, true, err
}

// readFrame allocates only in proportion to the bytes that have arrived.
func readFrame(r *bufio.Reader, most int) ([]byte, error) {
	claimed, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if claimed > uint64(most) {
		return nil, fmt.Errorf("%w: a frame of %d bytes is above the limit of %d", wire.ErrMalformed, claimed, most)
	}
	var frame []byte
	for size := int(claimed); len(frame) < size; {
		have := len(frame)
		grown := make([]byte, min(size, max(4*have, 2*readBufferBytes)))
		copy(grown, frame)
		if _, err := io.ReadFull(r, grown[have:]); err != nil {
			return nil, fmt.Errorf("in the middle of a frame: %w", err)
		}
		frame = grown
	}
	return frame, nil
}
