package contacts

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// BenchmarkFortyThousand times what is done with a hub's whole book.
func BenchmarkFortyThousand(b *testing.B) {
	var book Book
	now := time.Now()
	for i := range 40_000 {
		var member op.Key
		binary.BigEndian.PutUint32(member[4:], uint32(i))
		book.Note(now, member, ago(now, time.Duration(i)*time.Second))
	}
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			book.NoteUnsaved()
			b.ReportMetric(float64(len(book.TakeUnsaved(now))), "bytes")
		}
	})
	b.Run("ask", func(b *testing.B) {
		for b.Loop() {
			var asker Book
			report, _ := book.Answer(now, asker.Question(now, hub))
			if err := asker.Hear(now, hub, report, isMember); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("read", func(b *testing.B) {
		for b.Loop() {
			book.Latest()
		}
	})
}
