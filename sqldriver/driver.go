// Package sqldriver puts a replica behind database/sql, and so behind sqlx and
// the like. Either wrap a replica that is already open, with [Wrap], or let
// database/sql own one:
//
//	db, err := sql.Open("tidewatch", "path/to/folder?listen=:7400&peer=10.0.0.2:7400")
//
// The options after the folder are db, listen, peer (both may be repeated),
// discovery=off, offline=on and accept_old_disk=on, as in [tidewatch.Options].
//
// Parameters are ?, ?NNN, :name, @name and $name. The replica's errors are
// [*tidewatch.Error]s. Rather than fail with [tidewatch.ErrCatchingUp], a call
// waits for the replica for as long as its context allows.
//
// All connections of a pool share one [tidewatch.SessionToken]. To have it outlast the process, use [WrapSession].
// A call whose context is from [tidewatch.WithSession] carries that token instead.
//
// # Transactions
//
// A transaction reads the tables as they were when it began, with its own
// writes on top, and may have savepoints. Commit checks the policies and saves
// every write as one operation, which other replicas show whole or not at all.
//
// A transaction that SQL begins must end before its connection goes back to the pool:
// within one script, or on one [sql.Conn]. A call on the pool that would leave one open fails, and rolls it back.
// One that is open when its Conn is closed is rolled back too and, unless its last call had failed, the pool's next
// statement fails and says so.
//
// One replica's transactions are serial, as SQLite's are: see [tidewatch.Tx].
// Those of different devices merge, so a transaction cannot keep another device
// from acting on what both have read, and levels of isolation that promise that
// are refused. Use a COUNTER for a number that several devices change.
//
// # Times
//
// A time.Time is stored as text that sorts with CURRENT_TIMESTAMP, and is read back from a column that is declared
// DATE, DATETIME or TIMESTAMP. For any other column, scan into a [Time].
package sqldriver

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"

	"tidewatch.example/tidewatch"
)

// Name is the driver's name in database/sql.
const Name = "tidewatch"

func init() { sql.Register(Name, folderDriver{}) }

// Wrap returns a sql.DB that uses db. Closing it leaves db open.
func Wrap(db *tidewatch.DB) *sql.DB { return WrapSession(db, new(tidewatch.SessionToken)) }

// WrapSession is Wrap for a program that keeps its token from one run to the next.
func WrapSession(db *tidewatch.DB, token *tidewatch.SessionToken) *sql.DB {
	return sql.OpenDB(connector{db, token, new(atomic.Bool)})
}

type connector struct {
	db        *tidewatch.DB
	token     *tidewatch.SessionToken
	abandoned *atomic.Bool
}

func (c connector) Connect(context.Context) (driver.Conn, error) {
	return &conn{db: c.db, session: c.db.SessionWith(c.token), abandoned: c.abandoned}, nil
}
func (c connector) Driver() driver.Driver { return folderDriver{} }

// An owner is a connector whose replica closes with its sql.DB.
type owner struct{ connector }

func (o owner) Close() error { return o.db.Close() }

type folderDriver struct{}

// Open is never called by database/sql, which prefers OpenConnector.
func (folderDriver) Open(string) (driver.Conn, error) {
	return nil, badRequest("connections share one replica: use sql.Open or sqldriver.Wrap")
}

func (folderDriver) OpenConnector(source string) (driver.Connector, error) {
	dir, options, err := parseSource(source)
	if err != nil {
		return nil, err
	}
	db, err := tidewatch.Open(dir, options)
	if err != nil {
		return nil, err
	}
	return owner{connector{db, new(tidewatch.SessionToken), new(atomic.Bool)}}, nil
}

func parseSource(source string) (dir string, o tidewatch.Options, err error) {
	dir, query, _ := strings.Cut(source, "?")
	options, err := url.ParseQuery(query)
	if err != nil {
		return "", o, badRequest("the options after the folder: %v", err)
	}
	for name, values := range options {
		switch last := values[len(values)-1]; {
		case name == "listen":
			o.Listen = values
		case name == "peer":
			o.Peers = values
		case name == "db":
			if o.DB, err = tidewatch.ParseID(last); err != nil {
				return "", o, err
			}
		// tidewatch.Options.NoDiscovery says what this gains, why it is off and when to turn it on. See
		// journal/peer-selection.md.
		case name == "discovery" && (last == "on" || last == "off"):
			o.NoDiscovery = last == "off"
		// tidewatch.Options.Offline says what this gains, why it is off and when to turn it on. See
		// journal/catching-up-and-repair.md.
		case name == "offline" && (last == "on" || last == "off"):
			o.Offline = last == "on"
		// tidewatch.Options.AcceptOldDisk says what this gains, why it is off and when to turn it on. See
		// journal/bugs/fixed/old-disk-answers-when-cut-off.md.
		case name == "accept_old_disk" && (last == "on" || last == "off"):
			o.AcceptOldDisk = last == "on"
		default:
			return "", o, badRequest("%s=%s is not an option: use db, listen, peer, discovery=off, offline=on or accept_old_disk=on", name, last)
		}
	}
	return dir, o, nil
}

func badRequest(format string, args ...any) error {
	return &tidewatch.Error{Code: tidewatch.ErrBadRequest, Message: fmt.Sprintf(format, args...)}
}
