package copying_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/long"
)

const shelter = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE evacuees (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE medical (evacuee INTEGER REFERENCES evacuees ON DELETE CASCADE, n INTEGER, note TEXT, PRIMARY KEY (evacuee, n));
CREATE TABLE beds (id INTEGER PRIMARY KEY, evacuee INTEGER REFERENCES evacuees ON DELETE SET NULL, label TEXT);
CREATE UNIQUE INDEX one_label ON beds (label);
CREATE TABLE stock (item TEXT COLLATE NOCASE PRIMARY KEY, amount COUNTER, extra);
CREATE TABLE notes (body TEXT);
CREATE POLICY e ON evacuees USING (has_role('clerk'));
CREATE POLICY m ON medical USING (has_role('clerk'));
CREATE POLICY b ON beds USING (has_role('clerk'));
CREATE POLICY s ON stock USING (has_role('clerk'));
CREATE POLICY n ON notes USING (has_role('clerk'));`

// In these, # stands for a small number, and @ for an item. Many fail, as a user's would.
var (
	writes = []string{
		`INSERT INTO evacuees (id, name) VALUES (#, 'name #')`, `INSERT INTO evacuees (id, name) VALUES (#, 'name #')`,
		`UPDATE evacuees SET name = 'name #' WHERE id >= #`, `DELETE FROM evacuees WHERE id = #`, `REPLACE INTO evacuees (id, name) VALUES (#, 'again')`,
		`INSERT OR IGNORE INTO medical (evacuee, n, note) SELECT id, #, 'note #' FROM evacuees`, `UPDATE medical SET note = 'note #' WHERE n = #`,
		`INSERT INTO beds (id, evacuee, label) VALUES (#, (SELECT max(id) FROM evacuees WHERE id <= #), 'label #')`,
		`UPDATE beds SET label = 'label #' WHERE id = #`, `UPDATE beds SET id = # WHERE id = #`, `DELETE FROM beds WHERE id = #`,
		`INSERT INTO stock (item, amount, extra) VALUES ('@', #, #.5)`, `UPDATE stock SET amount = amount + #`, `UPDATE stock SET item = '@' WHERE item = '@'`,
		`UPDATE stock SET extra = x'0#' WHERE item = '@'`, `DELETE FROM stock WHERE item = '@'`,
		`INSERT INTO notes (body) VALUES ('note #')`, `DELETE FROM notes WHERE body = 'note #'`, `INSERT INTO later VALUES (#, '@')`,
	}
	migrations = []string{
		`ALTER TABLE evacuees ADD COLUMN added# TEXT DEFAULT 'new'`, `ALTER TABLE evacuees DROP COLUMN added#`, `ALTER TABLE stock DROP COLUMN extra`,
		`ALTER TABLE notes RENAME TO diary`, `ALTER TABLE diary RENAME TO notes`, `ALTER TABLE medical RENAME COLUMN note TO remark`,
		`DROP INDEX one_label`, `CREATE UNIQUE INDEX one_bed ON beds (evacuee)`, `CREATE INDEX by_name# ON evacuees (name)`,
		`CREATE TABLE later (id INTEGER PRIMARY KEY, item TEXT)`, `DROP TABLE later`, `DROP TABLE notes`,
	}
)

// A story has a founder, whose rows are copied, and clerks who write while cut off from it.
type story struct {
	*testing.T
	*rand.Rand
	dir         string
	hub         *tidewatch.DB
	clerks      []*tidewatch.DB
	revocations []tidewatch.ID
	readers     []*reader
	shown       []map[int64]tablesCopy // for each reader, what the hub has shown at each position
	isAmid      map[*reader]bool       // the stream has yet to send its next mark, whatever is written
}

func TestACopyEqualsTheTablesAtEveryMark(t *testing.T) {
	for seed := range long.Count[uint64](40, 4) {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			s := beginStory(t, seed)
			for range 250 {
				s.act()
				s.followRenaming()
				s.record()
				for i := range s.readers {
					s.read(i)
				}
			}
			for _, kind := range []tidewatch.RowEventKind{tidewatch.RowsResumed, tidewatch.RowsInserted, tidewatch.RowsUpdated, tidewatch.RowsDeleted, tidewatch.RowsMarked} {
				if s.readers[0].counts[kind] == 0 {
					t.Errorf("the story has had no %s", kind)
				}
			}
		})
	}
}

func beginStory(t *testing.T, seed uint64) *story {
	s := &story{T: t, Rand: rand.New(rand.NewPCG(seed, 72)), dir: t.TempDir(), isAmid: map[*reader]bool{}}
	must(tidewatch.Init(s.dir, shelter))
	s.hub = acceptance.OpenOffline(t, s.dir)
	for range 3 {
		s.enrol()
	}
	s.readers = []*reader{newReader(t), newReader(t, "medical", "beds", "notes")}
	s.shown = []map[int64]tablesCopy{{}, {}}
	s.record()
	s.reopenStreams(s.readers...)
	return s
}

func (s *story) enrol() {
	clerk, _ := acceptance.EnrolClerk(s.T, s.hub)
	s.clerks = append(s.clerks, clerk)
}

func (s *story) position() int64 { return must(s.hub.Query(s.Context(), `SELECT 1`)).Position }

func (s *story) record() {
	for i, r := range s.readers {
		s.shown[i][s.position()] = queried(s.T, s.hub, r.tables...)
	}
}

// followRenaming has the reader of named tables read on until it is told that one has been renamed. It then begins again under the new name.
func (s *story) followRenaming() {
	const named = 1
	r := s.readers[named]
	was := r.tables[2]
	now := map[string]string{"notes": "diary", "diary": "notes"}[was]
	if len(queried(s.T, s.hub, now)) == 0 {
		return
	}
	event, err, _ := r.next()
	for ; err == nil; event, err, _ = r.next() {
		if event.Kind == tidewatch.TableDropped && event.Table.Name == was {
			s.Fatalf("the stream drops %s, which is only renamed", was)
		}
		if r.take(event); event.Kind == tidewatch.RowsMarked {
			r.want(s.shown[named][r.mark.Position])
		}
	}
	acceptance.WantCode(s.T, tidewatch.ErrNotFound, err)
	r.stop()
	s.readers[named], s.shown[named] = newReader(s.T, "medical", "beds", now), map[int64]tablesCopy{}
	s.reopenStreams(s.readers[named])
}

func (s *story) run(db *tidewatch.DB, choices []string) {
	sql := choices[s.IntN(len(choices))]
	for strings.ContainsAny(sql, "#@") {
		sql = strings.Replace(sql, "#", fmt.Sprint(s.IntN(5)), 1)
		sql = strings.Replace(sql, "@", []string{"rope", "ROPE", "Rope", "cots"}[s.IntN(4)], 1)
	}
	_, err := db.Exec(s.Context(), sql)
	s.Logf("%s: %s: %v", db.Key().Short(), sql, err)
}

func (s *story) act() {
	clerk := s.clerks[s.IntN(len(s.clerks))]
	switch n := s.IntN(100); {
	case n < 40:
		s.run(clerk, writes)
		s.run(clerk, writes)
	case n < 55:
		s.run(s.hub, writes)
	case n < 73:
		s.carry(clerk, s.hub)
	case n < 84:
		s.carry(s.hub, clerk)
	case n < 87:
		result, err := s.hub.Revoke(s.Context(), tidewatch.Revocation{Key: clerk.Key(), KeepNone: true, CancelBystanders: true})
		if s.Log("revoked", clerk.Key().Short(), err); err == nil {
			s.revocations = append(s.revocations, *result.Op)
			s.enrol()
		}
	case n < 89 && len(s.revocations) > 0:
		_, err := s.hub.Do(s.Context(), tidewatch.Action{Withdraw: &s.revocations[s.IntN(len(s.revocations))]})
		s.Log("withdrew a revocation:", err)
	case n < 96:
		s.run(s.hub, migrations)
	default:
		s.restart(n < 99)
	}
}

// carry ignores a refusal, as of a revoked clerk's file.
func (s *story) carry(from, to *tidewatch.DB) {
	var file strings.Builder
	err := from.Export(s.Context(), &file, tidewatch.Holdings{})
	if err == nil {
		_, err = to.Import(s.Context(), strings.NewReader(file.String()), 0, nil)
	}
	s.Logf("carried from %s to %s: %v", from.Key().Short(), to.Key().Short(), err)
}

// restart stops the hub under its open streams. After a kill, it has only the files of the moment before.
func (s *story) restart(isKill bool) {
	s.Log("restart, after a kill:", isKill)
	if isKill {
		next := filepath.Join(s.TempDir(), "killed")
		must(0, acceptance.CopyUnnoticed(next, s.dir))
		s.dir = next
	}
	must(0, s.hub.Close())
	s.hub = acceptance.OpenOffline(s.T, s.dir)
	must(0, s.hub.Ready(s.Context()))
	s.reopenStreams(s.readers...)
}

// reopenStreams allows no refusal, since the hub's log is only ever added to.
func (s *story) reopenStreams(readers ...*reader) {
	for _, r := range readers {
		s.Log("resuming from", r.mark.Resume)
		if err := r.open(s.hub); err != nil {
			s.Fatal(err)
		}
		s.isAmid[r] = true
		for r.mark.Resume == "" {
			s.isAmid[r] = !r.step()
		}
	}
}

// read has a reader take a few events, or none, or break off.
func (s *story) read(i int) {
	r := s.readers[i]
	switch n := s.IntN(40); {
	case n == 0:
		s.reopenStreams(r)
	case n < 10:
		for range 1 + s.IntN(8) {
			if !s.isAmid[r] && r.mark.Position == s.position() {
				return
			}
			if s.isAmid[r] = !r.step(); !s.isAmid[r] {
				r.want(s.shown[i][r.mark.Position])
			}
		}
	}
}
