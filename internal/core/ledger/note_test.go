package ledger

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Checksums guard these bytes, but no damage that gets past them may panic.
func FuzzSavedBytes(f *testing.F) {
	f.Add(uint32(flagCites|flagSpells), uint8(op.KindRevocation), []byte{1, 5, 1, 0x80, 0x20, 1, 1, 9, 0})
	f.Add(uint32(3), uint8(0), []byte("\x00\x04@\xa1\xa1\xa1\xa1/")) // a chain whose number would take 500 GB
	f.Fuzz(func(t *testing.T, flags uint32, kind uint8, b []byte) {
		const p = 100
		n, _ := readNote(p, &oplog.Record{Mark: oplog.Mark{Flags: flags}, Note: b})
		_ = readAct(n.tail, &act{Act: authority.Act{Pos: p, Kind: op.Kind(kind)}})
		readHistory(new(codec.NewReader(b)), p)
		readBars(new(codec.NewReader(b)), p)
		authority.ReadCheckpoint(new(codec.NewReader(b)), p)
	})
}
