// Package released holds folders and files that released builds have made, and tests that the present build opens them.
//
// Each fixture in testdata is an archive of one database: a folder for each device, a backup, and a [Record]
// of what the released build answered. The program in the folder record made them. A fixture is never made
// again or edited, since users keep such folders. A later release adds fixtures of its own.
package released

import "encoding/json"

// The files of a fixture, beside the devices' folders.
const (
	RecordFile = "record.json"
	BackupFile = "backup.ops"
)

// A Record is what a released build answered about a fixture.
type Record struct {
	// Devices begins with a founder who holds the whole database, and who exported BackupFile.
	Devices []Device `json:"devices"`
	// Ticket is unspent. Inviter names the device that issued the ticket.
	Ticket  string `json:"ticket"`
	Inviter string `json:"inviter"`
	// Further is writes that the founder made once all the devices had synced, and reads of what they came to.
	Further []Call `json:"further"`
	// Backup is what an empty folder answered once it had imported BackupFile.
	Backup []Call `json:"backup"`
	// Values has the bytes of each erasable value, by its handle.
	Values map[string][]byte `json:"values,omitempty"`
	// Tokens has session tokens, by their clients' names. The archive that has them has nothing else in its record.
	Tokens map[string]string `json:"tokens,omitempty"`
	// Passphrase opens the folders, if they are encrypted.
	Passphrase string `json:"passphrase,omitempty"`
}

// A Device is one folder of a fixture.
type Device struct {
	Name string `json:"name"`
	// Follow is the groups that the device was last run with, or empty for all of its groups.
	Follow []string `json:"follow,omitempty"`
	// IsIncomplete says that the folder lacks operations, and refused queries until it had met a peer.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// Values is the handles of the erasable values that the folder holds.
	Values []string `json:"values,omitempty"`

	// Alone is what the folder answered with no peer, and Reunited once all the devices had synced.
	Alone    []Call `json:"alone"`
	Reunited []Call `json:"reunited"`
}

// A Call is a request to the HTTP API, and its answer. The answer leaves out sentences, and what depends on links.
type Call struct {
	Method string          `json:"method"`
	Path   string          `json:"path"`
	Body   json.RawMessage `json:"body,omitempty"`
	Answer json.RawMessage `json:"answer"`
}

// BedsSchema ends with an ordinary table. BookingSchema follows it, and makes that table decided. The fixtures of procedures have both.
const (
	BedsSchema = `CREATE ROLE decider GRANTED BY founder; CREATE ROLE volunteer GRANTED BY founder;
CREATE TABLE notes (id TEXT PRIMARY KEY);
CREATE TABLE beds (org TEXT, bed INTEGER, guest TEXT, PRIMARY KEY (org, bed)) PARTITION BY (org)`
	BookingSchema = ` DECIDED BY decider;
CREATE PROCEDURE book (bed INTEGER) FOR volunteer BEGIN
  SELECT RAISE(ABORT, 'taken') FROM beds WHERE org = :org AND bed = :bed AND guest NOT NULL;
  UPDATE beds SET guest = :caller WHERE org = :org AND bed = :bed;
UNDO
  UPDATE beds SET guest = NULL WHERE org = :org AND bed = :bed AND guest = :caller;
END;`
)
