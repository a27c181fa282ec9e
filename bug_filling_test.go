package tidewatch_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const clerksTasks = `CREATE ROLE clerk GRANTED BY founder;
	CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY own ON tasks USING (has_role('clerk', org));`

// newClerk returns an empty folder whose key has a grant in each of some groups.
func (c *county) newClerk(groups ...string) (dir string) {
	dir = c.t.TempDir()
	for _, group := range groups {
		c.grant(must(tidewatch.DeviceKey(dir)), "clerk", group)
	}
	return dir
}

func (c *county) addNorthernBulk() {
	for i := range bulkNotes {
		must(c.hub.Exec(c.t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, strings.Repeat("x", bulkNoteBytes)))
	}
}

// wantAllOrNoAnswer fails if a replica becomes ready within some time with only a part of the northern bulk.
func wantAllOrNoAnswer(t *testing.T, db *tidewatch.DB, wait time.Duration) {
	t.Helper()
	brief, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	if db.Ready(brief) == nil {
		wantRows(t, `[[200]]`, must(db.Query(t.Context(), `SELECT count(*) FROM tasks WHERE org = 'north'`)))
	}
}

// A new device has given up on the north, and then fetches the half of it that another has.
func TestBugAHalfFilledDiskIsFilledByItsOwnHalf(t *testing.T) {
	knownbug.Expect(t, "half-filled-disk-hears-its-echo")
	c := newHub(t, clerksTasks)
	halfDir, newDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(halfDir).Close())
	must(0, c.hub.Close())
	south := must(outsider.Status()).Addrs[0]
	newcomer := c.open(newDir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(t, newcomer)

	phone := c.open(halfDir, tidewatch.Options{Peers: []string{south, must(newcomer.Status()).Addrs[0]}})
	wantAllOrNoAnswer(t, phone, 6*limit.CatchUpPatience)
}

// The folder is filled in the south, and its download of the north is cut off.
func TestBugAnOfflineFolderAnswersFromAPartOfItsSecondGroup(t *testing.T) {
	knownbug.Expect(t, "command-answers-part-of-second-group")
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north", "south")
	c.addNorthernBulk()
	phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, phone)
	must(0, phone.Close())
	must(0, c.halfFill(dir).Close())
	wantAllOrNoAnswer(t, c.open(dir, tidewatch.Options{Offline: true}), time.Second)
}

// A member of the south brings the whole root, and the only carrier of the north stalls.
func TestBugAnEmptyDiskAnswersFromAPartOfAGroup(t *testing.T) {
	knownbug.Expect(t, "empty-disk-answers-part-of-group")
	c, dir := newHub(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY own ON tasks USING (has_role('clerk', org));`), t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	outsider, _ := c.enrol("clerk", "south")
	for i := range bulkNotes {
		must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, strings.Repeat("x", bulkNoteBytes)))
	}
	phone := c.halfFill(dir)
	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)
	must(0, phone.Close())
	phone = c.open(dir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)

	must(0, phone.AddPeer(must(c.hub.Status()).Addrs[0]))
	wantAnswer(t, phone)
	wantRows(t, `[["north" 200]]`, tasksOf(t, phone))
}

// Both have the root from a member of the south, and half of the north.
func TestBugTwoHalfFilledDisksOfAGroupCallItSynced(t *testing.T) {
	knownbug.Expect(t, "half-filled-pair-says-synced")
	c := newHub(t, clerksTasks)
	firstDir, secondDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(firstDir).Close())
	must(0, c.halfFill(secondDir).Close())
	must(0, c.hub.Close())
	south := must(outsider.Status()).Addrs[0]
	first := c.open(firstDir, tidewatch.Options{Peers: []string{south}})
	second := c.open(secondDir, tidewatch.Options{Peers: []string{south, must(first.Status()).Addrs[0]}})
	brief, cancel := context.WithTimeout(t.Context(), 6*limit.CatchUpPatience)
	defer cancel()
	if second.Ready(brief) != nil {
		return
	}
	if answer := must(second.Query(t.Context(), `SELECT count(*) FROM tasks`)); len(answer.UnsyncedGroups) == 0 {
		wantRows(t, `[[200]]`, answer)
	}
}
