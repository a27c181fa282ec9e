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

// The new device's only peer has left the north, and hands all of it over.
func TestBugAnEmptyDiskThatIsHandedAGroupNeverAnswers(t *testing.T) {
	knownbug.Expect(t, "handed-group-never-fills")
	c := newHub(t, clerksTasks)
	newDir, leaverDir := c.newClerk("north"), c.newClerk("north", "south")
	written := must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 1, '')`))
	leaver := c.open(leaverDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, leaver)
	await(t, leaver, written)
	must(0, leaver.Close())
	must(0, c.hub.Close())
	leaver = c.open(leaverDir, tidewatch.Options{Follow: []string{"south"}})
	wantAnswer(t, leaver)

	phone := c.open(newDir, tidewatch.Options{Peers: must(leaver.Status()).Addrs})
	wantAnswer(t, phone)
	wantRows(t, `[["north" 1]]`, tasksOf(t, phone))
}
