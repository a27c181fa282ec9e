package node

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const dtfnrSchema = `
CREATE TABLE posts (id INTEGER PRIMARY KEY, body TEXT);
CREATE VIRTUAL TABLE search USING fts5(body, content = 'posts', content_rowid = 'id');`

// Each page of the tables is damaged in turn, while the replica runs. A call must then either
// work, or stop the replica so that it is repaired.
func TestBugEveryCallThatMeetsDamagedTablesStartsARepair(t *testing.T) {
	knownbug.Expect(t, "damaged-tables-found-but-not-repaired")
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: dtfnrSchema}, time.Now()))
	start := func(fs *disktest.FS) *Node {
		return must(Start(Config{Folder: fs, Signer: signer, Offline: true, Logger: slog.New(slog.DiscardHandler)}))
	}
	n := start(fs)
	must(n.Execute(t.Context(), []sandbox.Statement{{SQL: `INSERT INTO posts VALUES (1, 'sandbags')`}}, nil, ""))
	n.Close()
	size := int64(len(must(disk.ReadFile(fs, tables.File))))

	for name, call := range map[string]func(*Node) error{
		"control: a query": func(n *Node) error {
			_, err := n.Query(t.Context(), Query{Statement: sandbox.Statement{SQL: `SELECT * FROM posts`}})
			return err
		},
		"importing CSV": func(n *Node) error {
			report, err := n.ImportCSV(t.Context(), []byte("id,body\n2,cots\n"), "posts", false, func(int, float64) {})
			if err == nil && report.Failed > 0 {
				err = fmt.Errorf("line %d is blamed: %s", report.Problems[0].Line, report.Problems[0].Message)
			}
			return err
		},
		"a row's history": func(n *Node) error {
			_, err := n.History(t.Context(), "posts", []op.Value{op.Int(1)})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			var unrepaired []string
			for offset := int64(100); offset < size; offset += 4096 {
				copied := fs.Kill()
				n := start(copied)
				copied.Flip(tables.File, offset, 0)
				if err := call(n); err != nil && !errors.Is(err, ErrStopped) {
					unrepaired = append(unrepaired, err.Error())
				}
				n.Close()
			}
			if len(unrepaired) > 0 {
				t.Errorf("the call fails, and nothing is repaired:\n%s", strings.Join(unrepaired[:min(len(unrepaired), 3)], "\n"))
			}
		})
	}
}
