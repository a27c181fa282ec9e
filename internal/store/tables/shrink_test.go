package tables

import (
	"bytes"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestDeletedValuesLeaveTheFileAndCanComeBack(t *testing.T) {
	t.Parallel()
	const totalBytes = 8 << 20
	for _, valueBytes := range []int{900, 200 << 10} {
		r, rows := founded(t, `CREATE TABLE files (id INTEGER PRIMARY KEY, data BLOB);`), totalBytes/valueBytes
		var inserts, deletes op.Rows
		for i := range rows {
			key, value := []op.Value{op.Int(int64(i))}, op.Blob(bytes.Repeat([]byte{byte(i)}, valueBytes))
			inserts = append(inserts, op.Change{Verb: op.Insert, Key: key, Sets: []op.Set{set(1, value)}})
			deletes = append(deletes, op.Change{Verb: op.Delete, Key: key})
			if len(inserts)*valueBytes > 500<<10 || i == rows-1 {
				r.write(founder, 1, inserts)
				inserts = nil
			}
		}
		check(t, r.tables.Checkpoint()())
		full, deleted := r.state.Hash(), r.write(founder, 2, deletes)
		r.state.Release()
		r.state = nil
		for checkpoints := 0; r.tables.Dirty() > 0; checkpoints++ {
			if checkpoints == 2 {
				t.Fatal("two checkpoints were not enough")
			}
			check(t, r.tables.Checkpoint()())
		}
		if size := must(must(r.fs.Open(File)).Size()); size > totalBytes/4 {
			t.Errorf("values of %d bytes have left a file of %d", valueBytes, size)
		}

		r.reopen(r.fs.(*disktest.FS).Crash(nil))
		revived := r.ledger.View()
		revived.Cancelled = revived.Cancelled.With([]Pos{deleted}, nil)
		r.advance(revived, ledger.Batch{})
		r.expect(`SELECT sum(length(data)) FROM files`, fmt.Sprint(rows*valueBytes))
		if r.state.Hash() != full {
			t.Errorf("values of %d bytes have come back changed", valueBytes)
		}
	}
}
