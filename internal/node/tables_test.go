package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/transfer"
)

func foundWith(t testing.TB, schema string) *host {
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: schema}, time.Now()))
	return startHost(t, fs, Config{Signer: signer})
}

// The tables are one file and the log is several, so a limit on the size of a file stops only the tables.
// This takes some hundreds of megabytes, so it is not parallel.
func TestTablesThatCannotBeWrittenDoNotFillTheMemory(t *testing.T) {
	const writes, rowBytes, mostBytes = 600, 500_000, 200 << 20
	a := newDatabase(t)
	a.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write && c.Name == tables.File {
			return disk.ErrFull
		}
		return nil
	})
	var err error
	for i := 0; i < writes && err == nil; i++ {
		_, err = a.noteOnce("", fmt.Sprintf(`INSERT INTO notes VALUES (%d, zeroblob(%d))`, i, rowBytes))
	}
	unsaved := must(settled(a.Node, func() (int, error) { return a.replica.Dirty(), nil }))
	if !disk.IsFull(err) || unsaved > mostBytes {
		t.Fatalf("the tables hold %d MB that are not on disk, and the last write gave %v", unsaved>>20, err)
	}
	must(a.notes())

	a.fs.SetHook(nil)
	a.eventually("writes are taken again", func() bool {
		_, err := a.tryNote("x")
		return err == nil
	})
}

// Each page of the tables is damaged in turn, while the replica runs. A call must then either
// work, or stop the replica so that it is repaired.
func TestEveryCallThatMeetsDamagedTablesStartsARepair(t *testing.T) {
	t.Parallel()
	a := foundWith(t, `CREATE TABLE posts (id INTEGER PRIMARY KEY, body TEXT);
		CREATE VIRTUAL TABLE search USING fts5(body, content = 'posts', content_rowid = 'id');`)
	first := must(a.noteOnce("", `INSERT INTO posts VALUES (1, 'sandbags')`))
	a.Close()

	query := func(sql string, at ...op.ID) func(*host) error {
		return func(h *host) error {
			_, err := h.Query(h.ctx(), Query{Statement: sandbox.Statement{SQL: sql}, At: at})
			return err
		}
	}
	for name, call := range map[string]func(*host) error{
		"a query":         query(`SELECT * FROM posts`),
		"a past view":     query(`SELECT * FROM posts`, *first.Op),
		"the hidden rows": query(`SELECT * FROM tidewatch_hidden`),
		"importing CSV": func(h *host) error {
			report, err := transfer.ImportCSV(h.ctx(), h, []byte("id,body\n2,cots\n"), transfer.CSVOptions{Table: "posts"})
			if err == nil && report.Failed > 0 {
				err = fmt.Errorf("line %d is blamed: %s", report.Problems[0].Line, report.Problems[0].Message)
			}
			return err
		},
		"a row's history": func(h *host) error {
			_, err := h.History(h.ctx(), "posts", []op.Value{op.Int(1)})
			return err
		},
	} {
		for offset := int64(100); offset < a.size(tables.File); offset += 4096 {
			h := must(a.startOffline(a.fs.Kill()))
			h.fs.Flip(tables.File, offset, 0)
			if err := call(h); err != nil && !errors.Is(err, ErrStopped) {
				t.Errorf("%s fails, and nothing is repaired: %v", name, err)
				break
			}
			h.Close()
		}
	}
}

func TestAReplicaStartsWhicheverPageOfItsTablesIsDamaged(t *testing.T) {
	t.Parallel()
	a := foundWith(t, groupedNotes)
	a.grantStranger("north")
	must(a.noteOnce("", `INSERT INTO notes VALUES ('north', 'a', NULL)`))
	a.Close()
	a.config.Follow = []string{"north"} // A device that follows only some groups has smaller caches to set up.
	for offset := int64(100); offset < a.size(tables.File); offset += 4096 {
		fs := a.fs.Kill()
		fs.Flip(tables.File, offset, 0)
		h, err := a.startOffline(fs)
		if err != nil {
			t.Fatalf("with damage at byte %d, the start fails: %v", offset, err)
		}
		h.Close()
	}
}
