package invite

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

const bookFile = "invites.json"

// ErrTooMany means that the book is full of tickets that are still good.
var ErrTooMany = errors.New("too many unused tickets")

// A Book is the tickets that one replica has issued. It is safe for concurrent use.
//
// A ticket works once because it is bound to a key, durably, before that key is
// granted anything. Whatever fails after that, only the same key can try again.
// A book can also come back from a backup. So the grant is dated, to the millisecond,
// when its ticket was issued, and the history itself shows which tickets were used.
type Book struct {
	folder disk.FS

	mu sync.Mutex
	// entries is nil until it is needed. Its key is the secret's hash, so a copy of
	// the file lets nobody in. It may be ahead of the file, and is never behind it.
	entries map[op.ID]*entry
}

type entry struct {
	Role    string    `json:"role"`
	Scope   string    `json:"scope"`
	Issued  time.Time `json:"issued"` // in whole milliseconds; no two entries have the same
	Expires time.Time `json:"expires"`
	Key     op.Key    `json:"key,omitzero"` // who has claimed it
	Op      op.ID     `json:"op,omitzero"`  // the grant, once that is known to be saved

	inherited bool // it was read from the file
}

// An Enrolment is what a ticket came to.
type Enrolment struct {
	DB    op.ID  `json:"db"`
	Key   op.Key `json:"key"`
	Role  string `json:"role"`
	Scope string `json:"scope"`
	Op    op.ID  `json:"op"` // that made the grant
}

// NewBook returns the book in a folder, which it reads at first use.
func NewBook(folder disk.FS) *Book { return &Book{folder: folder} }

// Issue notes a new ticket, and returns its secret. Granted is the dates of the grants
// that this device has made, in milliseconds.
func (b *Book) Issue(now time.Time, role, scope string, expires time.Time, granted ...int64) (s Secret, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return s, err
	}
	if b.prune(now); len(b.entries) >= limit.Tickets {
		return s, fmt.Errorf("%w: this device has issued %d; wait until some are used or expire", ErrTooMany, len(b.entries))
	}
	rand.Read(s[:])
	b.entries[sha256.Sum256(s[:])] = &entry{Role: role, Scope: scope, Issued: b.unusedTime(now, granted), Expires: expires}
	return s, b.save()
}

// unusedTime is before now, so that no later grant has it by chance.
func (b *Book) unusedTime(now time.Time, granted []int64) time.Time {
	taken := map[int64]bool{}
	for _, ms := range granted {
		taken[ms] = true
	}
	for _, e := range b.entries {
		taken[e.Issued.UnixMilli()] = true
	}
	ms := now.UnixMilli() - 1
	for taken[ms] {
		ms--
	}
	return time.UnixMilli(ms)
}

// prune keeps a spent ticket for as long as there is room, so that its holder can
// be told what became of it. One that is forgotten is merely wrong.
func (b *Book) prune(now time.Time) {
	if len(b.entries) >= limit.Tickets {
		maps.DeleteFunc(b.entries, func(_ op.ID, e *entry) bool { return now.After(e.Expires) })
	}
	if len(b.entries) >= limit.Tickets {
		maps.DeleteFunc(b.entries, func(_ op.ID, e *entry) bool { return e.Op != op.ID{} })
	}
}

// A Claim is a key's request for what a ticket is good for.
type Claim struct {
	op.Grant
	Issued time.Time
	// Inherited means that the ticket was issued before the book was opened. If the
	// folder is an old copy, the ticket may have been used since.
	Inherited bool
}

// A Granter saves a claim's grant, dated c.Issued, unless the history has a grant by
// this device with that date. It returns the one that it saved or found.
type Granter func(c Claim) (made op.ID, to op.Key, err error)

// Redeem spends a ticket on a key. The same key may ask again, and gets the same
// grant: never a new one, which would outlive a revocation of the first.
func (b *Book) Redeem(now time.Time, s Secret, key op.Key, grant Granter) (Enrolment, error) {
	id := op.ID(sha256.Sum256(s[:]))
	e, err := b.claim(now, id, key)
	if err == nil && e.Op == (op.ID{}) {
		if e.Op, e.Key, err = grant(Claim{op.Grant{Key: key, Role: e.Role, Scope: e.Scope}, e.Issued, e.inherited}); err == nil {
			err = b.settle(id, e)
		}
	}
	if err == nil && e.Key != key {
		return Enrolment{}, ErrUsed
	}
	return Enrolment{Key: key, Role: e.Role, Scope: e.Scope, Op: e.Op}, err
}

func (b *Book) claim(now time.Time, id op.ID, key op.Key) (entry, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return entry{}, err
	}
	switch e := b.entries[id]; {
	case e == nil:
		return entry{}, ErrWrong
	case e.Key != op.Key{} && e.Key != key:
		return entry{}, ErrUsed
	case e.Op != op.ID{}:
		return *e, nil
	case now.After(e.Expires):
		return entry{}, ErrExpired
	default:
		e.Key = key
		return *e, b.save() // on a retry too, as the last save may have failed
	}
}

func (b *Book) settle(id op.ID, e entry) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.entries[id] = &e
	return b.save()
}

func (b *Book) load() error {
	if b.entries != nil {
		return nil
	}
	var entries map[op.ID]entry
	text, err := disk.ReadFile(b.folder, bookFile)
	if err == nil {
		err = json.Unmarshal(text, &entries)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading %s, which can be deleted to void every ticket: %w", bookFile, err)
	}
	b.entries = map[op.ID]*entry{}
	for id, e := range entries {
		e.inherited = true
		b.entries[id] = &e
	}
	return nil
}

func (b *Book) save() error {
	text, err := json.Marshal(b.entries)
	if err != nil {
		return err
	}
	return disk.WriteFile(b.folder, bookFile, text)
}
