package copying_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// numbers begins a statement that may select i, from 1 to n.
func numbers(n int) string {
	return fmt.Sprintf(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) `, n)
}

func exec(t *testing.T, db *tidewatch.DB, sql string, args ...any) tidewatch.Result {
	return must(db.Exec(t.Context(), sql, args...))
}

func following(t *testing.T, db *tidewatch.DB, tables ...string) *reader {
	r := newReader(t, tables...)
	must(0, r.open(db))
	r.catchUp(db)
	return r
}

func TestEveryKindOfKeyIsCopiedAcrossPages(t *testing.T) {
	for name, c := range map[string]struct{ columns, key string }{
		"a pair":          {`a INTEGER, b TEXT, v, PRIMARY KEY (b, a)`, `i, 'group ' || (i % 7)`},
		"descending":      {`a INTEGER, b TEXT, v, PRIMARY KEY (a DESC, b)`, `i % 9, i`},
		"reals and blobs": {`a REAL, b BLOB, v, PRIMARY KEY (a, b)`, `i / 2.0, CAST(i AS BLOB)`},
		"any type":        {`a, b, v, PRIMARY KEY (a)`, `CASE i % 3 WHEN 0 THEN i WHEN 1 THEN i + 0.5 ELSE '' || i END, i`},
		"without case":    {`a TEXT COLLATE NOCASE, b, v, PRIMARY KEY (a)`, `iif(i % 2, 'k', 'K') || i, i`},
		"none":            {`a, b, v`, `i, i`},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			db := acceptance.Found(t, `CREATE TABLE t (`+c.columns+`)`)
			exec(t, db, numbers(1500)+`INSERT INTO t (a, b, v) SELECT `+c.key+`, i FROM n`)
			r := following(t, db)
			exec(t, db, `DELETE FROM t WHERE v % 5 = 0 OR v BETWEEN 100 AND 300`)
			exec(t, db, `UPDATE t SET v = -v WHERE v % 3 = 0`)
			r.catchUp(db)
			exec(t, db, `CREATE INDEX by_v ON t (v)`) // Whole tables are now compared.
			exec(t, db, `DELETE FROM t WHERE v > 1300 OR v BETWEEN 400 AND 900`)
			exec(t, db, numbers(300)+`INSERT OR IGNORE INTO t (a, b, v) SELECT `+c.key+`, i FROM n`)
			exec(t, db, `UPDATE t SET v = 'text' WHERE v % 7 = 0`)
			r.catchUp(db)
			if r.counts[tidewatch.TableCreated] != 1 {
				t.Errorf("the table was sent %d times", r.counts[tidewatch.TableCreated])
			}
		})
	}
}

func TestATableMayBeLargerThanAnyAnswer(t *testing.T) {
	long.Test(t)
	fakeclock.Test(t, func(t *testing.T) {
		db := acceptance.Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT)`)
		exec(t, db, numbers(2000)+`INSERT INTO t SELECT -i, '' FROM n`) // The pages have grown when the large rows come.
		for id := range 400 {
			exec(t, db, `INSERT INTO t VALUES (?, ?)`, id, strings.Repeat("x", 200<<10))
		}
		_, err := db.Query(t.Context(), `SELECT * FROM t`)
		acceptance.WantCode(t, tidewatch.ErrTooLarge, err)
		r := newReader(t)
		for must(0, r.open(db)); !r.step(); {
		}
		if got := len(r.committed["t"].rows); got != 2400 {
			t.Errorf("the copy has %d rows", got)
		}
	})
}

func TestAReaderMayFallBehindTheFoldsList(t *testing.T) {
	long.Test(t)
	fakeclock.Test(t, func(t *testing.T) {
		db := acceptance.Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, v); CREATE TABLE early (id INTEGER PRIMARY KEY)`)
		exec(t, db, numbers(5000)+`INSERT INTO t SELECT i, 0 FROM n`)
		r := following(t, db)
		exec(t, db, `INSERT INTO early VALUES (1)`)
		for range 60 {
			exec(t, db, `UPDATE t SET v = v + 1`)
		}
		r.catchUp(db)
	})
}

func TestALargeRevocationThatIsWorkedOutOnACopyReachesTheStream(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		founder, member := acceptance.TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, v)`, `INSERT INTO t VALUES (0, 0)`)
		for batch := range 3 {
			exec(t, member, numbers(4000)+`INSERT INTO t SELECT i + ?, 0 FROM n`, batch*4000)
		}
		acceptance.Carry(t, member, founder)
		r := following(t, founder)
		must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: member.Key(), KeepNone: true}))
		r.catchUp(founder)
		for _, metric := range founder.Metrics() {
			if strings.Contains(metric.Name, "speculative_applies") && metric.Value != 1 {
				t.Errorf("%s is %v", metric.Name, metric.Value)
			}
		}
	})
}

func TestAGroupsRowsComeAndGoWithTheGrant(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := acceptance.NewCounty(t)
		phone, dir := c.Enrol("volunteer", "north")
		r := following(t, phone, "tasks")
		awaitGroups := func(groups ...string) {
			acceptance.Eventually(t, "the phone follows its groups", acceptance.Follows(t, phone, groups...))
			r.catchUp(phone)
			if got := len(r.committed["tasks"].rows); got != len(groups) || fmt.Sprint(r.mark.Groups) != fmt.Sprint(groups) {
				t.Fatalf("the copy has %d tasks of %v, and should have those of %v", got, r.mark.Groups, groups)
			}
		}
		granter, _ := c.Enrol("coordinator", "south")
		grant := c.GrantAt(granter, "volunteer", "south", phone.Key())
		acceptance.Spread(c, grant, phone)
		must(0, phone.Accept(t.Context(), *grant.Op))
		awaitGroups("north", "south")
		withSouth := *r

		acceptance.Spread(c, must(granter.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key(), KeepNone: true})), phone)
		awaitGroups("north")

		// A reader that was away cannot be told which rows it has had.
		must(0, phone.Close())
		phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
		must(0, phone.Ready(t.Context()))
		away := newReader(t, "tasks")
		away.mark = withSouth.mark
		acceptance.WantCode(t, tidewatch.ErrNotFound, away.open(phone))
	})
}

func TestABookmarkThatDoesNotFitIsRefused(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		founder, member := acceptance.TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE u (a); CREATE VIEW v AS SELECT 1`, `INSERT INTO t VALUES (1)`)
		resume := func(db *tidewatch.DB, from *reader, tables ...string) error {
			r := newReader(t, tables...)
			r.mark, r.committed = from.mark, from.committed
			if err := r.open(db); err != nil {
				return err
			}
			r.tables = []string{"t"}
			r.catchUp(db)
			return nil
		}
		shared := following(t, founder, "t")
		exec(t, founder, `INSERT INTO t VALUES (2)`)
		exec(t, member, `INSERT INTO t VALUES (3)`)
		own := following(t, founder, "t")
		must(0, resume(founder, shared, "T", "t"))
		must(0, resume(member, shared, "t")) // It had the same rows there.

		acceptance.WantCode(t, tidewatch.ErrNotFound, resume(member, own, "t"))
		exec(t, member, `INSERT INTO t VALUES (4)`)
		acceptance.WantCode(t, tidewatch.ErrNotFound, resume(member, own, "t"))
		acceptance.WantCode(t, tidewatch.ErrNotFound, resume(founder, own, "t", "u"))
		acceptance.WantCode(t, tidewatch.ErrNotFound, resume(founder, own))
		for _, text := range []string{"0", "5", "0" + own.mark.Resume[1:], own.mark.Resume + "00", string(must(must(founder.Bookmark(t.Context(), 1)).MarshalText()))} {
			acceptance.WantCode(t, tidewatch.ErrBadRequest, resume(founder, &reader{mark: tidewatch.RowMark{Resume: text}}, "t"))
		}
		acceptance.WantCode(t, tidewatch.ErrNotFound, newReader(t, "t", "missing").open(founder))
		acceptance.WantCode(t, tidewatch.ErrBadRequest, newReader(t, "v").open(founder))
	})
}

func TestAReaderMayWriteAndCloseInItsLoop(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		db := acceptance.Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
		var last error
		for event, err := range db.FollowRows(t.Context(), tidewatch.RowStream{}) {
			switch last = err; event.Kind {
			case tidewatch.TableCreated:
				exec(t, db, `INSERT INTO t VALUES (1)`)
			case tidewatch.RowsInserted:
				must(0, db.Close())
			}
		}
		acceptance.WantCode(t, tidewatch.ErrClosed, last)
	})
}

func TestAnOldDiskGivesNoStream(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := acceptance.NewCounty(t)
		phone, dir := c.Enrol("volunteer", "north")
		must(0, phone.Close())
		phone = c.Open(dir, tidewatch.Options{Copied: true, Offline: true})
		acceptance.WantCode(t, tidewatch.ErrCatchingUp, newReader(t).open(phone))
	})
}

// The fold then starts its copy from nothing, and so meets none of the later rows.
func TestAStreamResumesFromNearTheStartOfTheLog(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		db := acceptance.Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
		exec(t, db, `INSERT INTO t VALUES (0)`)
		r := following(t, db)
		for id := range 30 {
			exec(t, db, `INSERT INTO t VALUES (? + 1)`, id)
		}
		must(0, r.open(db))
		r.catchUp(db)
	})
}

// A migration of this size shows at once, while its tables are rebuilt on a copy.
func TestAStreamGoesOnAndResumesAcrossALargeMigration(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		db := acceptance.Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT); CREATE TABLE u (id INTEGER PRIMARY KEY)`)
		for batch := range 8 {
			exec(t, db, numbers(1000)+`INSERT INTO t SELECT i + ?, hex(randomblob(150)), 'b' FROM n`, batch*1000)
		}
		open, away := following(t, db), following(t, db)
		away.stop()
		for i, migration := range []string{`CREATE INDEX by_a ON t (a)`, `ALTER TABLE t DROP COLUMN b`} {
			exec(t, db, migration)
			exec(t, db, `INSERT INTO u VALUES (?)`, i)
			exec(t, db, `DELETE FROM t WHERE id % 100 = ?`, i)
			must(0, away.open(db))
			open.catchUp(db)
			away.catchUp(db)
			away.stop()
		}
	})
}

func TestAStreamEndsBeforeItDropsANamedTableThatIsRenamed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		db := acceptance.Found(t, `CREATE TABLE donations (item TEXT PRIMARY KEY)`)
		before := following(t, db, "donations")
		exec(t, db, `ALTER TABLE donations RENAME TO gifts`)
		for event, err := range db.FollowRows(t.Context(), tidewatch.RowStream{Tables: []string{"donations"}, After: before.mark.Resume}) {
			if event.Kind != "resumed" {
				acceptance.WantCode(t, tidewatch.ErrNotFound, err)
				break
			}
		}
	})
}
