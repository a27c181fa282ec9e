package ledger

import (
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// NoteOnly makes policy changes list no more than n of the operations that they bar.
func (l *Ledger) NoteOnly(n int) { l.notedBars = n }

// DecodeNote decodes a record as if it came next in the log.
func (l *Ledger) DecodeNote(r oplog.Record, kind op.Kind) {
	l.decode(l.log.Len()+1, r, &authority.Act{Kind: kind})
}
