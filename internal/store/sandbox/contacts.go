package sandbox

import (
	"context"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// Contacts is what one query sees of tidewatch_contacts, which says who has been in touch. docs/contacts.md describes its columns.
type Contacts interface {
	// Keys lists those that have been in touch, or have written.
	Keys() []op.Key
	Find(op.Key) (c Contact, isListed bool)
	// LastWriteMs is the time that the key's latest operation claims.
	LastWriteMs(op.Key) (ms int64, hasWritten bool, err error)
}

// ErrNeedsContacts is the error of a query that reads tidewatch_contacts, and has not been given them. Gathering
// those takes the node's locks, for which a query must not wait while it holds its turn. So the caller gathers them, and runs the query again.
var ErrNeedsContacts = errors.New("only a running replica has " + contactsName)

type contactsKey struct{}

// WithContacts gives the queries under a context their tidewatch_contacts.
func WithContacts(ctx context.Context, contacts Contacts) context.Context {
	return context.WithValue(ctx, contactsKey{}, contacts)
}

// A Contact is how a device stood when it was last heard. The other fields count only if WasSeen is set.
type Contact struct {
	WasSeen bool
	AtMs    int64
	By      op.Key // zero for this device
	Build   string // empty if it is not known
	Behind  int    // negative if it is not known
	Unsent  int
}

const contactsName = "tidewatch_contacts"

// These are its columns.
const (
	contactKey = iota
	contactTime
	contactTeller
	contactBuild
	contactBehind
	contactUnsent
	contactLastWrite
)

// A contactsTable is tidewatch_contacts on one connection.
type contactsTable struct{ conn *conn }

func (c *conn) defineContacts() error {
	connect := func(db *sqlite3.Conn, _, _, _ string, _ ...string) (contactsTable, error) {
		err := db.DeclareVTab(`CREATE TABLE x (key TEXT PRIMARY KEY, last_contact INTEGER, seen_by TEXT, build TEXT,
			behind INTEGER, unsent INTEGER, last_write INTEGER) WITHOUT ROWID`)
		return contactsTable{c}, errors.Join(err, db.VTabConfig(sqlite3.VTAB_INNOCUOUS))
	}
	//lint:ignore SA1019 The method that replaces this function needs Go 1.27.
	return sqlite3.CreateModule(c.db.Conn, contactsName, nil, connect)
}

// BestIndex takes "key = x", so that a join looks each key up.
func (contactsTable) BestIndex(info *sqlite3.IndexInfo) error {
	info.EstimatedCost, info.EstimatedRows = 1e6, 1e5
	for i, c := range info.Constraint {
		if c.Usable && c.Column == contactKey && c.Op == sqlite3.INDEX_CONSTRAINT_EQ && info.Collation(i) == "BINARY" {
			info.ConstraintUsage[i].ArgvIndex, info.EstimatedCost, info.EstimatedRows = 1, 1, 1
			break
		}
	}
	return nil
}

func (t contactsTable) Open() (sqlite3.VTabCursor, error) { return &contactsCursor{conn: t.conn}, nil }

type contactsCursor struct {
	conn     *conn
	contacts Contacts
	keys     []op.Key // that of the present row, and those of the later rows
}

func (r *contactsCursor) Filter(_ int, _ string, wanted ...sqlite3.Value) error {
	c := r.conn
	if c.scratch != nil {
		c.raised = fmt.Errorf("%w: only a query outside a transaction can read %s", ErrSyntax, contactsName)
		return c.raised
	}
	r.contacts, _ = c.stop.Value(contactsKey{}).(Contacts)
	r.keys = nil
	var key op.Key
	switch {
	case r.contacts == nil:
		c.raised = ErrNeedsContacts
		return c.raised
	case len(wanted) == 0:
		r.keys = r.contacts.Keys()
	case key.UnmarshalText(wanted[0].RawText()) == nil:
		if _, isListed := r.contacts.Find(key); isListed {
			r.keys = []op.Key{key}
		}
	}
	return nil
}

func (r *contactsCursor) Next() error {
	r.keys = r.keys[1:]
	return nil
}

func (r *contactsCursor) EOF() bool { return len(r.keys) == 0 }

// RowID is never called, since the table is declared WITHOUT ROWID.
func (r *contactsCursor) RowID() (int64, error) { return 0, errors.New(contactsName + " has no rowid") }

func (r *contactsCursor) Column(ctx sqlite3.Context, n int) error {
	var v op.Value
	switch c, _ := r.contacts.Find(r.keys[0]); {
	case n == contactKey:
		v = op.Text(r.keys[0].String())
	case n == contactLastWrite:
		ms, hasWritten, err := r.contacts.LastWriteMs(r.keys[0])
		if err != nil {
			r.conn.raised = err
			return errors.New(err.Error())
		}
		if hasWritten {
			v = op.Int(ms)
		}
	case !c.WasSeen:
	case n == contactTime:
		v = op.Int(c.AtMs)
	case n == contactTeller && c.By != op.Key{}:
		v = op.Text(c.By.String())
	case n == contactBuild && c.Build != "":
		v = op.Text(c.Build)
	case n == contactBehind && c.Behind >= 0:
		v = op.Int(int64(c.Behind))
	case n == contactUnsent && c.Unsent >= 0:
		v = op.Int(int64(c.Unsent))
	}
	sqlvalue.SetResult(ctx, v)
	return nil
}
