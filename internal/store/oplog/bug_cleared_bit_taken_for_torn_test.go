package oplog

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A saved write loses its receipt to a power cut. Its value has a sector of zeros, and elsewhere a space loses its only bit.
func TestBugABadBitThatClearsItsByteIsTakenForATornWrite(t *testing.T) {
	knownbug.Expect(t, "cleared-bit-taken-for-torn")
	h, folder := newHistory(1, 1), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.stage(t, l, 1)
	check(t, h.sync(l))
	value := append(make([]byte, 2*atomicBytes), "this decays"...)
	it := h.add(signer(1), 0, nil, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Blob(value)}}})
	l.Append(it.v, it.parents, Mark{}, nil)
	check(t, h.sync(l))
	folder = folder.Crash(nil)
	log, err := disk.ReadFile(folder, logFile)
	check(t, err)
	folder.Flip(logFile, int64(bytes.LastIndex(log, []byte(" decays"))), 5)
	if after := mustOpen(t, folder, tiny); after.Damage() == nil && after.Len() < l.Len() {
		t.Fatal("a saved write was dropped in silence")
	}
}
