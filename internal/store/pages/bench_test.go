package pages

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// The write benchmarks stand for the peak: 100 rows a commit, and a checkpoint
// after 20 seconds' worth of them, or sooner if 32 MB are dirty. A row is written
// in an app's table and in a table of bookkeeping. Run them with -benchtime 120000x.
const (
	rowsPerCommit     = 100
	rowsPerCheckpoint = 40_000
	benchDirtyBytes   = 32 << 20
	groups            = 600
)

func fillGroups(rows int) string {
	return fmt.Sprintf(`CREATE TABLE app (org TEXT, id TEXT, n INTEGER, note TEXT, PRIMARY KEY (org, id)) WITHOUT ROWID;
		CREATE TABLE meta (org TEXT, id TEXT, stamps BLOB, PRIMARY KEY (org, id)) WITHOUT ROWID;
		WITH RECURSIVE n(k) AS (SELECT 0 UNION ALL SELECT k+1 FROM n WHERE k+1 < %d)
		INSERT INTO app SELECT 'group-' || (k %% %d), printf('%%08x', (k / %[2]d) * 2654435761 %% 4294967296), 0, hex(randomblob(35)) FROM n ORDER BY 1, 2;
		INSERT INTO meta SELECT org, id, randomblob(40) FROM app`, rows, groups)
}

// procIO reads a counter of this process's I/O, or 0 where there is none.
func procIO(field string) (n float64) {
	all, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(all), "\n"+field+": ")
	fmt.Sscan(rest, &n)
	return n
}

func writeRows(b *testing.B, db *sqlite3.Conn, rows int, committed func(done int)) {
	app, _, err := db.Prepare(`INSERT INTO app VALUES (?, ?, 0, hex(randomblob(35))) ON CONFLICT DO UPDATE SET n = n+1`)
	must(b, err)
	defer app.Close()
	meta, _, err := db.Prepare(`INSERT INTO meta VALUES (?, ?, randomblob(40)) ON CONFLICT DO UPDATE SET stamps = excluded.stamps`)
	must(b, err)
	defer meta.Close()
	rng := rand.New(rand.NewPCG(1, 1))
	group, row := rand.NewZipf(rng, 1.1, 1, groups-1), rand.NewZipf(rng, 1.1, 1, uint64(rows/groups-1))
	before, beforeCalls := procIO("write_bytes"), procIO("wchar")
	b.ResetTimer()
	for done := 0; done < b.N; {
		must(b, db.Exec("BEGIN"))
		for range rowsPerCommit {
			org, id := fmt.Sprint("group-", group.Uint64()), uint32(row.Uint64())*2654435761
			if rng.IntN(100) < 18 {
				id = rng.Uint32()
			}
			for _, stmt := range []*sqlite3.Stmt{app, meta} {
				stmt.BindText(1, org)
				stmt.BindText(2, fmt.Sprintf("%08x", id))
				must(b, stmt.Exec())
			}
		}
		must(b, db.Exec("COMMIT"))
		done += rowsPerCommit
		committed(done)
	}
	b.ReportMetric((procIO("write_bytes")-before)/float64(b.N), "disk-B/row")
	b.ReportMetric((procIO("wchar")-beforeCalls)/float64(b.N), "written-B/row")
}

func eachSize(b *testing.B, run func(b *testing.B, rows int)) {
	for _, rows := range []int{24_000, 1_200_000} {
		b.Run(fmt.Sprint(rows, "rows"), func(b *testing.B) {
			if b.N >= rowsPerCommit {
				run(b, rows)
			}
		})
	}
}

func BenchmarkWrite(b *testing.B) {
	eachSize(b, func(b *testing.B, rows int) {
		dir, err := disk.Dir(b.TempDir())
		must(b, err)
		s := open(b, dir)
		commit(b, s, "%s", fillGroups(rows)).Release()
		save(b, s)
		writeRows(b, s.Writer().Conn, rows, func(done int) {
			s.Publish().Release()
			if done%rowsPerCheckpoint == 0 || s.Buffered() > benchDirtyBytes {
				save(b, s)
			}
		})
		size, _ := s.slots.file.Size()
		b.ReportMetric(float64(size)/float64(s.latest.size), "file/data")
	})
}

// BenchmarkWriteWAL is the same work in SQLite's own write-ahead log, checkpointed as rarely.
func BenchmarkWriteWAL(b *testing.B) {
	eachSize(b, func(b *testing.B, rows int) {
		db, err := sqlite3.Open(filepath.Join(b.TempDir(), name))
		must(b, err)
		defer db.Close()
		must(b, db.Exec(`PRAGMA journal_mode=WAL; PRAGMA synchronous=NORMAL; PRAGMA cache_size=-4096; PRAGMA wal_autocheckpoint=0;`+
			fillGroups(rows)+`; PRAGMA wal_checkpoint(TRUNCATE)`))
		writeRows(b, db, rows, func(done int) {
			if done%rowsPerCheckpoint == 0 {
				must(b, db.Exec(`PRAGMA wal_checkpoint(TRUNCATE)`))
			}
		})
	})
}

func BenchmarkOpen1GB(b *testing.B) {
	dir, err := disk.Dir(b.TempDir())
	must(b, err)
	s := open(b, dir)
	commit(b, s, `CREATE TABLE t (x); WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k+1 FROM n WHERE k < 1024)
		INSERT INTO t SELECT zeroblob(1 << 20) FROM n`).Release()
	save(b, s)
	for b.Loop() {
		s, err := Open(dir, name)
		must(b, err)
		must(b, s.Close())
	}
}
