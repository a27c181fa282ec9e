// Package record holds what was seen at one replica: every answer that its
// clients got, what its disk held after each crash, and what was done to it.
// A record is a folder of gzipped JSON lines, one file for each run of the
// recorder, and can be read however that run ended.
package record

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/wire"
)

// A Kind says what an event is, and so which of its fields count.
type Kind string

const (
	Boot      Kind = "boot"      // the recorder began, after Count earlier runs: Seed, Rules, Replicas, Index
	Start     Kind = "start"     // the replica was started, with the addresses of Count peers
	Stop      Kind = "stop"      // the replica is about to be killed, or asked to stop
	Epoch     Kind = "epoch"     // the log may no longer be what it was: Suspect
	Fault     Kind = "fault"     // Name was in force from Begin to End
	Died      Kind = "died"      // the replica ended unasked, or would not start: Detail
	Write     Kind = "write"     // one attempt at the transaction Name: Status, Op, Count, After
	Authority Kind = "authority" // a grant, revocation or withdrawal: Op, and what it is to leave Kept and Cancelled
	Ack       Kind = "ack"       // Peer was in Op's acked_by
	Read      Kind = "read"      // Status, Position, Digest, Detail (a broken constraint), Stale, Synced, After, Whole
	Past      Kind = "past"      // a read at Op, and from there too unless From says otherwise
	Live      Kind = "live"      // a live query's result; Count is 0 for the first
	Line      Kind = "line"      // of the change stream: Position, Op, Name (the status); Count is 1 for a verdict change
	Status    Kind = "status"    // Position, Name (the hash), Heads, Count (cancelled)
	Disk      Kind = "disk"      // the folder alone holds Heads and their past, Count in all; Detail if that is unsound; Refused if it says that damage has taken something
	Op        Kind = "op"        // Bytes is an operation that the replica stored
	Valid     Kind = "valid"     // a liar is about to send Kept, which are valid
	Forged    Kind = "forged"    // a liar is about to send Op, which must never be stored: Name
	Leftovers Kind = "leftovers" // a liar is about to import Cancelled, which nothing live descends from: Name, Required
	Foreign   Kind = "foreign"   // a liar is about to import Op, which is in a group that the replica does not follow
	Lie       Kind = "lie"       // the attack Name was made by Delivery: Heard (or else Detail), Refused, Required
	Stranger  Kind = "stranger"  // a key with no grant asked to read: Heard if it was let
	Scenario  Kind = "scenario"  // the scenario Name was played: Detail if it could not be
	Command   Kind = "command"   // one attempt at a scenario's write Name: Status, Op, the Keys that it revokes, and what it is to leave Kept and Cancelled
	DryRun    Kind = "dry run"   // of the command Name: Op, and that it would cancel Count (Cancelled) and revive Revived (Kept)
	Ticket    Kind = "ticket"    // the devices with Keys showed one ticket, and Count were let in
	Excluded  Kind = "excluded"  // from Begin to End, every replica showed the revocation of this one's key
	Flood     Kind = "flood"     // from Begin to End, the liars of the scenario Name were at work, and the replica was left running
	Verdict   Kind = "verdict"   // a scenario or an attack put the promise Name to the test by itself: Detail if it was broken
	Word      Kind = "word"      // the owner ended a wait, whose reason was Detail; Name is Unasked if the replica had been given no chance to catch up
	Quiesce   Kind = "quiesce"   // faults and writes had a break, for the replicas to agree: Synced if they did; Name is the scenario, if any
	Quiet     Kind = "quiet"     // faults and writes have ended: Detail if the last write failed
	Final     Kind = "final"     // a read of every table; Count is the live query's Digest, and Name what verify found
)

// The faults that the judge must know from the rest.
const (
	DiskFull     = "full disk"
	Pause        = "pause"
	Starved      = "starved"
	OldDisk      = "old disk"
	EmptyDisk    = "empty disk"
	NewKey       = "a new key"
	FailingSync  = "failing fsync"
	RevokedKey   = "revoked key"
	SuspendedKey = "a key that may have five branches"
	FalseTips    = "liars say that they hold none of its writes"
	FalseLevel   = "a liar says that it has no backlog"
)

// Unasked is the Name of a Word that is given to a stopped replica, so that it forks its key.
const Unasked = "unasked"

// GivenUp is the Name of a Word that follows another, once the replica has confirmed that it has given up its lost work.
const GivenUp = "given up"

// Rebuilding is the Detail of a Status which says that the tables are being rebuilt. It may then have no hash.
const Rebuilding = "rebuilding"

// Present is the From of a read that gives "at" alone.
const Present = "now"

// An Event is one line of a record. Operations are named by Short.
type Event struct {
	Kind Kind `json:"k"`
	// Epoch counts the times that the replica's log was damaged or replaced.
	// Within an epoch a position always means the same operation.
	Epoch int `json:"epoch,omitempty"`
	// Begin and End are microseconds from the start of the check.
	Begin int64 `json:"b,omitempty"`
	End   int64 `json:"e"`

	Name     string   `json:"name,omitempty"`
	Detail   string   `json:"detail,omitempty"`
	Status   int      `json:"status,omitempty"` // of HTTP; 0 if no answer came
	Op       string   `json:"op,omitempty"`
	After    string   `json:"after,omitempty"`
	From     string   `json:"from,omitempty"`
	Position int      `json:"pos,omitempty"`
	Digest   uint32   `json:"digest,omitempty"`
	Rows     []string `json:"rows,omitempty"` // for the report only
	Count    int      `json:"n,omitempty"`
	Peer     int      `json:"peer,omitempty"`
	Heads    []string `json:"heads,omitempty"`
	Bytes    []byte   `json:"bytes,omitempty"`
	Stale    bool     `json:"stale,omitempty"`
	Synced   bool     `json:"synced,omitempty"`
	Whole    bool     `json:"whole,omitempty"` // the read was of every table
	// Suspect marks an epoch in which the log is damaged, so that the replica
	// may cut it and renumber at any moment.
	Suspect bool `json:"suspect,omitempty"`

	Kept      []string `json:"kept,omitempty"`
	Cancelled []string `json:"cancelled,omitempty"`
	Keys      []string `json:"keys,omitempty"`
	Revived   int      `json:"revived,omitempty"`
	Promise   Promise  `json:"promise,omitempty"` // that an attack tests, if not the usual one
	Delivery  string   `json:"delivery,omitempty"`
	Heard     bool     `json:"heard,omitempty"`    // the attack's valid operations were shown
	Refused   bool     `json:"refused,omitempty"`  // the replica counted a refusal, hung up, or refused an export
	Required  bool     `json:"required,omitempty"` // no fault was in force

	Seed     uint64 `json:"seed,omitempty"`
	Rules    uint64 `json:"rules,omitempty"` // of the genesis
	Replicas int    `json:"replicas,omitempty"`
	Groups   bool   `json:"groups,omitempty"` // the database is partitioned
	Index    int    `json:"index,omitempty"`
}

// ShortLength is how many hex digits of an operation's id a record keeps.
const ShortLength = 12

// Short is the name of an operation in a record.
func Short(id string) string { return id[:min(len(id), ShortLength)] }

// Shorts is the names of some operations.
func Shorts(ops []*wire.Op) (ids []string) {
	for _, op := range ops {
		ids = append(ids, Short(op.ID().String()))
	}
	return ids
}

// A Writer appends to a record. It is safe for concurrent use.
type Writer struct {
	// Clock gives the time since the start of the check.
	Clock func() time.Duration
	// Boot is the number of runs before this one.
	Boot int

	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
	err  error
}

func files(dir string) ([]string, error) { return filepath.Glob(filepath.Join(dir, "record-*.gz")) }

// Create adds a file to the record in dir.
func Create(dir string, clock func() time.Duration) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	earlier, err := files(dir)
	if err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf("record-%04d.gz", len(earlier))))
	if err != nil {
		return nil, err
	}
	return &Writer{Clock: clock, Boot: len(earlier), file: file, zip: gzip.NewWriter(file)}, nil
}

// Now is the time, as in an event.
func (w *Writer) Now() int64 { return w.Clock().Microseconds() }

// Add appends an event that ends now, unless it says when. It outlives the
// process once Add returns, except for the kinds that come in floods: those
// follow with the next event of another kind.
func (w *Writer) Add(e Event) {
	if e.End == 0 {
		e.End = w.Now()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.zip).Encode(e)
	}
	comesInFloods := e.Kind == Line || e.Kind == Live || e.Kind == Op
	if w.err == nil && !comesInFloods {
		w.err = w.zip.Flush()
	}
}

// Judge appends a Verdict. The promise was kept if broken is nil.
func (w *Writer) Judge(p Promise, broken error) {
	e := Event{Kind: Verdict, Name: string(p)}
	if broken != nil {
		e.Detail = broken.Error()
	}
	w.Add(e)
}

// Span begins an event now, and returns what ends it and appends it.
func (w *Writer) Span(e Event) (end func()) {
	e.Begin = w.Now()
	return func() { w.Add(e) }
}

// Close reports any failure to write.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.file.Close()
	if w.err != nil {
		return fmt.Errorf("writing the record: %w", w.err)
	}
	return w.zip.Close()
}

// Load reads the record in dir.
func Load(dir string) (events []Event, err error) {
	names, err := files(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if events, err = load(name, events); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return events, nil
}

// load reads up to the last whole line, as a file may have been cut anywhere.
func load(name string, events []Event) ([]Event, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return events, nil
	}
	for lines := bufio.NewReader(zip); ; {
		line, err := lines.ReadBytes('\n')
		if err != nil {
			return events, nil
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return nil, err
		}
		events = append(events, e)
	}
}
