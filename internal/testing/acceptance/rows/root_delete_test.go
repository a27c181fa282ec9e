package rows_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// closeGym deletes the parent of every task, later by the clock than all that has been written.
func closeGym(t *testing.T, db *tidewatch.DB) {
	time.Sleep(2 * time.Millisecond)
	must(db.Exec(t.Context(), `DELETE FROM shelters`))
}

// wantListed has the devices trade all they hold with the first, and checks the conflicts on each.
func wantListed(t *testing.T, want string, devices ...*tidewatch.DB) {
	t.Helper()
	for _, db := range devices[1:] {
		Carry(t, db, devices[0])
	}
	for _, db := range devices[1:] {
		Carry(t, devices[0], db)
	}
	for _, db := range devices {
		WantRows(t, want, must(db.Query(t.Context(), `SELECT kind, key ->> 1 FROM tidewatch_conflicts ORDER BY 2`)))
	}
}

// A coordinator who is offline enters a task at the gym. The founder, who has not had that, then deletes the gym.
func TestAGroupsUnseenWriteIsListedWhenItsParentInTheRootIsDeletedLater(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	must(AddTask(t, phone, "north", "seen"))
	Carry(t, phone, c.Hub)
	task := must(AddTask(t, phone, "north", "unseen"))
	closeGym(t, c.Hub)
	Carry(t, phone, c.Hub)
	WantRows(t, `[["stranded"]]`, must(c.Hub.Query(t.Context(), `SELECT kind FROM tidewatch_conflicts WHERE op = ?`, task.Op.String())))

	// What the founder writes in the group afterwards has seen the task, but is no witness of the delete.
	must(c.Hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('north', 'gym', 'Gym', 50, 1, 100, 'open')`))
	must(AddTask(t, c.Hub, "north", "later"))
	wantListed(t, `[["stranded" "unseen"]]`, c.Hub, phone)
}

func TestADeleteInTheRootListsNoWriteThatItsAuthorHad(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	south, _ := c.Enrol("coordinator", "south")
	for group, phone := range map[string]*tidewatch.DB{"north": north, "south": south} {
		must(0, phone.Pause())
		must(AddTask(t, phone, group, "seen"))
		Carry(t, phone, c.Hub)
	}
	closeGym(t, c.Hub)
	wantListed(t, `[]`, c.Hub, north, south)
}

// The northern coordinator does not follow the south, so it has seen none of the south's tasks.
func TestADeleteInTheRootListsTheWritesOfAGroupThatItsAuthorDoesNotFollow(t *testing.T) {
	c := NewCounty(t)
	north, _ := c.Enrol("coordinator", "north")
	must(0, north.Pause())
	closeGym(t, north)
	Carry(t, north, c.Hub)
	WantRows(t, `[["stranded" "south"]]`, must(c.Hub.Query(t.Context(), `SELECT kind, key ->> 0 FROM tidewatch_conflicts`)))
	WantRows(t, `[]`, must(north.Query(t.Context(), `SELECT kind FROM tidewatch_conflicts`)))
}

func TestUnderRulesOneADeleteInTheRootListsOnlyWhatItsAuthorLacked(t *testing.T) {
	c := NewOldCounty(t)
	phone, _ := c.Enrol("coordinator", "north")
	must(0, phone.Pause())
	must(AddTask(t, phone, "north", "seen"))
	Carry(t, phone, c.Hub)
	must(AddTask(t, phone, "north", "unseen"))
	closeGym(t, c.Hub)
	wantListed(t, `[["stranded" "unseen"]]`, c.Hub, phone)
}

// The deleter is put back to a backup, hears of the task, and writes in the group before it has its own delete again.
func TestARestoredDeletersLaterWriteIsNoWitness(t *testing.T) {
	c := NewCounty(t)
	courier, _ := c.Enrol("coordinator", "north")
	must(0, courier.Pause())
	deleter, dir := c.Enrol("coordinator", "north")
	must(0, deleter.Close())
	backup := BackUp(t, dir)
	must(0, os.Chmod(filepath.Join(backup, "key"), 0o600))

	must(AddTask(t, c.Hub, "north", "unseen"))
	deleter = c.Open(dir, tidewatch.Options{Offline: true})
	closeGym(t, deleter)
	Carry(t, deleter, courier)
	must(0, deleter.Close())

	time.Sleep(2 * time.Millisecond)
	restored := c.Open(backup, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	Carry(t, c.Hub, restored)
	must(AddTask(t, restored, "north", "later"))
	wantListed(t, `[["stranded" "later"] ["stranded" "unseen"]]`, courier, restored)
}

// The delete would descend from the item, and so count as having seen it, though its transaction never could.
func TestARemovalIsOvertakenByAWriteBelowItsRow(t *testing.T) {
	const tree = `CREATE TABLE sites (id TEXT PRIMARY KEY);
		CREATE TABLE rooms (id TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
		CREATE TABLE t (id TEXT PRIMARY KEY, room TEXT REFERENCES rooms ON DELETE CASCADE, n INTEGER, lent TEXT REFERENCES rooms ON DELETE SET NULL)`
	const rows = `INSERT INTO sites VALUES ('gym'), ('mill')
		INSERT INTO rooms VALUES ('hall', 'gym'), ('loft', 'mill')
		INSERT INTO t VALUES ('cot', 'hall', 1, NULL), ('saw', 'loft', 1, 'hall'), ('axe', 'loft', 1, NULL)`
	for _, test := range []struct {
		removal, arrival string
		isOvertaken      bool
	}{
		{`DELETE FROM sites WHERE id = 'gym'`, `INSERT INTO t VALUES ('pump', 'hall', 1, NULL)`, true},
		{`DELETE FROM sites WHERE id = 'gym'`, `UPDATE t SET n = 2`, true},
		{`REPLACE INTO sites VALUES ('gym')`, `INSERT INTO t VALUES ('pump', 'hall', 1, NULL)`, true},
		{`DELETE FROM sites WHERE id = 'gym'`, `INSERT INTO t VALUES ('pump', 'loft', 1, NULL)`, false},
		{`DELETE FROM sites WHERE id = 'gym'`, `INSERT INTO t VALUES ('pump', 'loft', 1, 'hall')`, true},
		{`DELETE FROM rooms WHERE id = 'hall'`, `UPDATE t SET lent = 'hall' WHERE id = 'axe'`, true},
		{`REPLACE INTO rooms VALUES ('hall', 'gym')`, `UPDATE t SET lent = 'hall' WHERE id = 'axe'`, true},
		{`DELETE FROM rooms WHERE id = 'hall'`, `UPDATE t SET n = 2 WHERE id = 'saw'`, false},
	} {
		t.Run(test.removal+"/"+test.arrival, func(t *testing.T) {
			founder, member := TwoFounded(t, tree, rows)
			tx := must(founder.Begin(t.Context()))
			defer tx.Rollback()
			must(tx.Exec(t.Context(), test.removal))
			must(member.Exec(t.Context(), test.arrival))
			Carry(t, member, founder)
			_, err := tx.Commit()
			if isLocked := err != nil && strings.Contains(err.Error(), "database is locked"); isLocked != test.isOvertaken || err != nil && !isLocked {
				t.Errorf("the commit gives %v", err)
			}
		})
	}
}

func TestARemovalIsOvertakenByAChildThatHasComeBack(t *testing.T) {
	for _, action := range []string{"CASCADE", "SET NULL", "RESTRICT"} {
		for _, stolen := range []string{"ana", "family"} {
			t.Run(action+"/"+stolen, func(t *testing.T) {
				t.Parallel()
				p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, shelter TEXT REFERENCES t ON DELETE `+action+`, kin TEXT REFERENCES t ON DELETE CASCADE)`,
					`INSERT INTO t VALUES ('gym', NULL, NULL), ('family', NULL, NULL), ('ana', 'gym', 'family')`)
				p.write(p.member, `DELETE FROM t WHERE id = '`+stolen+`'`)
				Carry(t, p.member, p.founder)
				tx := must(p.founder.Begin(t.Context()))
				defer tx.Rollback()
				must(tx.Exec(t.Context(), `DELETE FROM t WHERE id = 'gym'`))
				p.revoke(p.member)
				if _, err := tx.Commit(); err == nil || !strings.Contains(err.Error(), "database is locked") {
					t.Errorf("the commit gives %v", err)
				}
				Play(t, p.founder, `SELECT shelter FROM t WHERE id = 'ana' => [["gym"]]`)
			})
		}
	}
}
