package invite

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
)

// ErrTooMany means that the book is full of tickets that are still good.
var ErrTooMany = errors.New("too many unused tickets")

// A Book is the tickets that one replica has issued. It is safe for concurrent use.
//
// A ticket has a number of places, and each is bound to a key, durably, before that key is
// granted anything. Whatever fails after that, only the same key can try that place again.
// A book can also come back from a backup. So each place has a date of its own, in
// milliseconds, which its grant bears, and the history itself shows which were used.
type Book struct {
	folder disk.FS

	// writing is held while the file is written, and comes before mu.
	writing sync.Mutex

	mu sync.Mutex
	// changes counts the changes to places, of which the file has the first saved. See flush.
	changes, saved uint64
	// entries is nil until it is needed. Its key is the secret's hash, so a copy of
	// the file lets nobody in. It may be ahead of the file, and is never behind it.
	entries map[op.ID]*entry
	filed   bool // the file has been read or written, so if it is missing it was deleted

	isRestored bool // the file is known to be from a backup
	// isRolledBack is set by NoteRollback, without the lock. The next load sets isRestored.
	isRolledBack atomic.Bool
}

// A Right is a role within a scope.
type Right struct {
	Role  string `json:"role"`
	Scope string `json:"scope"`
}

// An Offer is what a ticket is good for.
type Offer struct {
	Rights  []Right   `json:"rights"` // at least one
	Uses    int       `json:"uses"`   // how many devices it lets in
	Expires time.Time `json:"expires"`
	Label   string    `json:"label,omitempty"` // for the inviter's own list
	Name    string    `json:"name,omitempty"`  // for the new device
	// NameAsked says that the inviter did not choose Name. The device that claims a place did, or whoever named the one that is replaced.
	NameAsked bool `json:"name_asked,omitempty"`
	// Replaces is a lost device, whose identity passes to the new one.
	Replaces op.Key `json:"replaces,omitzero"`
	// Beside is a member, whose identity the new device shares.
	Beside op.Key `json:"beside,omitzero"`
	// Revocations goes with Replaces or Beside, and lists those of that person's devices which the inviter knew of. It is nil in an earlier build's offer.
	Revocations []op.ID `json:"revocations,omitzero"`
	// Request stands for the id of the request that made the ticket, if it had one. The
	// secret then follows from Salt and the inviter's private key, so a retry can be given it again.
	Request op.ID  `json:"request,omitzero"`
	Salt    string `json:"salt,omitempty"`
}

// Predecessor is the device whose identity the offer hands on, or zero.
func (o Offer) Predecessor() op.Key { return cmp.Or(o.Replaces, o.Beside) }

// ForRequest makes the offer one whose ticket a retry of a request can find.
func (o *Offer) ForRequest(id string) { o.Request, o.Salt = sha256.Sum256([]byte(id)), rand.Text() }

// NewSecret makes the secret of the offer's ticket. It is the same each time if the offer is ForRequest.
func (o *Offer) NewSecret(inviter *op.Signer) (s Secret) {
	if o.Salt == "" {
		rand.Read(s[:])
		return s
	}
	seed := inviter.Seed()
	mac := hmac.New(sha256.New, seed[:])
	mac.Write([]byte("tidewatch ticket\x00" + o.Salt))
	return Secret(mac.Sum(nil))
}

// nameFor picks a device's name. The inviter's choice wins, unless it could not
// know who would come.
func (o *Offer) nameFor(asked string) string {
	if o.Uses > 1 {
		return cmp.Or(asked, o.Name)
	}
	return cmp.Or(o.Name, asked)
}

type entry struct {
	Offer
	// FirstDate is the date of the first place, and each further one is a
	// millisecond later. No two entries share a date.
	FirstDate int64   `json:"first_date"`
	Places    []place `json:"places"` // those that have been claimed
	Void      bool    `json:"void,omitempty"`
	// Abandoned goes with Void, and means that the revocation which was to go with the ticket has failed.
	Abandoned bool `json:"abandoned,omitempty"`
	// Restored means that the entry has come back from a backup, so any of its places may have been used since.
	Restored bool `json:"restored,omitempty"`

	inherited bool // it was read from the file
}

type place struct {
	Key  op.Key `json:"key"`
	Name string `json:"name,omitempty"`
	Op   op.ID  `json:"op,omitzero"` // the grant, once that is known to be saved
}

func (p place) settled() bool { return p.Op != op.ID{} }

// joined lists the keys that have had their grants.
func (e *entry) joined() []op.Key {
	keys := []op.Key{}
	for _, p := range e.Places {
		if p.settled() && !slices.Contains(keys, p.Key) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// lapse says why the ticket lets in nobody new, or returns nil.
func (e *entry) lapse(now time.Time) error {
	switch {
	case e.Void:
		return ErrVoid
	case now.After(e.Expires):
		return ErrExpired
	}
	return nil
}

// An Enrolment is what a ticket came to.
type Enrolment struct {
	DB    op.ID  `json:"db"`
	Key   op.Key `json:"key"`
	Role  string `json:"role"`
	Scope string `json:"scope"`
	Name  string `json:"name,omitempty"`
	Op    op.ID  `json:"op"` // that made the grant
	// Warning is set if the device replaces another, whose rows stay with the lost key.
	Warning string `json:"warning,omitempty"`
}

// NewBook returns the book in a folder, which it reads at first use.
func NewBook(folder disk.FS) *Book { return &Book{folder: folder} }

// NoteRestore says that the folder is from a backup, and must come first or after NoteRollback. The tickets
// that are in it let in nobody new, since the grants that they have made may be with no known peer.
func (b *Book) NoteRestore() error {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isRestored = true
	if err := b.load(); err != nil || len(b.entries) == 0 {
		return err
	}
	return b.save()
}

// NoteRollback is NoteRestore for a folder that has proved old while in use. It does not wait, and every later call goes by it.
// NoteRestore makes it durable.
func (b *Book) NoteRollback() { b.isRolledBack.Store(true) }

// ID names a secret's ticket, and gives nothing away.
func (s Secret) ID() op.ID { return sha256.Sum256(s[:]) }

// Issue notes a new ticket. Granted is the dates of the grants that this device has made, in milliseconds.
func (b *Book) Issue(s Secret, now time.Time, o Offer, granted ...int64) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return err
	}
	b.prune(now)
	if len(b.entries) >= limit.Tickets {
		return fmt.Errorf("%w: this device has issued %d; void some, or wait until they expire", ErrTooMany, len(b.entries))
	}
	b.entries[s.ID()] = &entry{Offer: o, FirstDate: b.unusedDates(now, o.Uses, granted)}
	err := b.save()
	if err != nil {
		delete(b.entries, s.ID())
	}
	return err
}

// OfferOf finds the offer that was last issued for a request id.
func (b *Book) OfferOf(now time.Time, requestID string) (o Offer, found bool, err error) {
	all, err := b.List(now)
	request := op.ID(sha256.Sum256([]byte(requestID)))
	i := slices.IndexFunc(all, func(l Listing) bool { return l.Request == request })
	if i < 0 {
		return o, false, err
	}
	return all[i].Offer, true, nil
}

// unusedDates returns the first of n dates in a row that nothing has. They are
// before now, so that no later grant has one by chance.
func (b *Book) unusedDates(now time.Time, n int, granted []int64) int64 {
	type span struct{ first, end int64 }
	var taken []span
	for _, ms := range granted {
		taken = append(taken, span{ms, ms + 1})
	}
	for _, e := range b.entries {
		taken = append(taken, span{e.FirstDate, e.FirstDate + int64(e.Uses)})
	}
	slices.SortFunc(taken, func(a, b span) int { return cmp.Compare(b.end, a.end) })
	end := now.UnixMilli()
	for _, t := range taken {
		if t.end > end-int64(n) {
			end = min(end, t.first)
		}
	}
	return end - int64(n)
}

// prune keeps a spent ticket for as long as there is room, so that its holder can
// be told what became of it. One that is forgotten is merely wrong.
// A used replacement goes last, since only the book knows who succeeded the key.
func (b *Book) prune(now time.Time) {
	namesSuccessor := func(e *entry) bool { return e.Replaces != op.Key{} && len(e.joined()) > 0 }
	isExpired := func(e *entry) bool { return now.After(e.Expires) && !namesSuccessor(e) }
	isSpent := func(e *entry) bool { return (e.Void || e.Restored || len(e.joined()) == e.Uses) && !namesSuccessor(e) }
	for _, mayGo := range []func(*entry) bool{isExpired, isSpent, namesSuccessor} {
		if len(b.entries) >= limit.Tickets {
			maps.DeleteFunc(b.entries, func(_ op.ID, e *entry) bool { return mayGo(e) })
		}
	}
}

// A Listing is a ticket as its inviter remembers it.
type Listing struct {
	ID op.ID
	Offer
	Issued      time.Time
	FirstDate   int64 // the date of its first place, in milliseconds
	Joined      []op.Key
	Status      string // open, used, expired or void
	IsAbandoned bool   // see Book.Abandon
}

// HasReplaced reports whether a device has joined with the ticket in a key's place.
func (l Listing) HasReplaced(k op.Key) bool { return l.Replaces == k && len(l.Joined) > 0 }

// A Granted is a grant that this device has made: its date in milliseconds, and to whom.
type Granted struct {
	Date int64
	To   op.Key
}

// List returns the tickets, newest first. The grants show the uses that a restored book does not know of.
func (b *Book) List(now time.Time, granted ...Granted) ([]Listing, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return nil, err
	}
	byDate := map[int64][]op.Key{}
	for _, g := range granted {
		byDate[g.Date] = append(byDate[g.Date], g.To)
	}
	var all []Listing
	for id, e := range b.entries {
		l := Listing{id, e.Offer, time.UnixMilli(e.FirstDate + int64(e.Uses)), e.FirstDate, e.joined(), "open", e.Abandoned}
		for place := range int64(e.Uses) {
			for _, key := range byDate[e.FirstDate+place] {
				if !slices.Contains(l.Joined, key) {
					l.Joined = append(l.Joined, key)
				}
			}
		}
		switch {
		case len(l.Joined) >= e.Uses:
			l.Status = "used"
		case e.Void:
			l.Status = "void"
		case now.After(e.Expires):
			l.Status = "expired"
		case e.Restored:
			l.Status = "void"
		}
		all = append(all, l)
	}
	slices.SortFunc(all, func(a, b Listing) int { return b.Issued.Compare(a.Issued) })
	return all, nil
}

// Void stops a ticket from letting in any more devices.
func (b *Book) Void(id op.ID) error { return b.void(id, false) }

// Abandon is Void for a replacement's ticket whose revocation has failed.
func (b *Book) Abandon(id op.ID) error { return b.void(id, true) }

func (b *Book) void(id op.ID, isAbandoned bool) error {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return err
	}
	e := b.entries[id]
	if e == nil {
		return ErrWrong
	}
	wasVoid := e.Void
	e.Void, e.Abandoned = true, e.Abandoned || isAbandoned
	err := b.save()
	if err != nil { // The next run would honour the ticket, so it must not be listed as void.
		e.Void = wasVoid
	}
	return err
}

// A Claim is a key's request for one of a ticket's places.
type Claim struct {
	Offer
	Key op.Key
	// Date is the place's date, and FirstDate that of the ticket's first place.
	Date, FirstDate int64
	// Inherited means that the ticket was issued before the book was opened. If the
	// folder is an old copy, the ticket may have been used since.
	Inherited bool
	// Restored means that the folder is known to have been such a copy.
	// The claim may then only be settled by a grant that was made already.
	Restored bool
	// Lapsed is set if the ticket has expired or been voided since the key took its place.
	// The claim may then only be settled by a grant that was made already.
	Lapsed error
}

// SettledBy reports whether a grant that this device has made answers the claim:
// it took the place, or gave the same key another of the ticket's places.
func (c *Claim) SettledBy(date int64, to op.Key) bool {
	return date == c.Date || to == c.Key && c.FirstDate <= date && date < c.FirstDate+int64(c.Uses)
}

// A Granter saves a claim's grant, dated c.Date, unless the history has one that
// settles the claim. It returns the one that it saved or found. It saves none for a
// claim that has lapsed, and returns c.Lapsed if it finds none.
type Granter func(c Claim) (made op.ID, to op.Key, err error)

// Redeem spends one of a ticket's places on a key. The same key may ask again, and
// gets the same grant: never a new one, which would outlive a revocation of the first.
func (b *Book) Redeem(now time.Time, s Secret, key op.Key, name string, grant Granter) (Enrolment, error) {
	for {
		e, i, err := b.claim(now, s.ID(), key, name)
		if err != nil {
			return Enrolment{}, err
		}
		p := e.Places[i]
		if !p.settled() {
			if err := b.flush(); err != nil { // on a retry too, as the last save may have failed
				return Enrolment{}, err
			}
			c := Claim{e.Offer, key, e.FirstDate + int64(i), e.FirstDate, e.inherited, e.Restored, e.lapse(now)}
			c.Name, c.NameAsked = p.Name, e.NameAsked || p.Name != e.Name
			if p.Op, p.Key, err = grant(c); err != nil {
				return Enrolment{}, err
			}
			if err := errors.Join(b.settle(s.ID(), i, p), b.flush()); err != nil {
				return Enrolment{}, err
			}
		}
		if p.Key == key { // otherwise the history showed that the place was taken, so try the next
			return Enrolment{Key: key, Role: e.Rights[0].Role, Scope: e.Rights[0].Scope, Name: p.Name, Op: p.Op}, nil
		}
	}
}

// Refuse is the answer to a key that has been revoked, or nil if the key has one of the ticket's
// places and is only asking again.
func (b *Book) Refuse(s Secret, key op.Key) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return err
	}
	e := b.entries[s.ID()]
	switch {
	case e == nil:
		return ErrWrong
	case slices.ContainsFunc(e.Places, func(p place) bool { return p.Key == key }):
		return nil
	}
	return ErrRevoked
}

// AwaitsSuccessor reports whether a ticket replaces a device, is still good, and has not been claimed. Refuse comes first, and reads the book.
func (b *Book) AwaitsSuccessor(now time.Time, s Secret) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	e := b.entries[s.ID()]
	return e != nil && e.Predecessor() != op.Key{} && len(e.Places) == 0 && e.lapse(now) == nil
}

// claim binds a place to a key, and returns its number with a copy of the entry. The caller must flush.
func (b *Book) claim(now time.Time, id op.ID, key op.Key, name string) (_ entry, number int, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return entry{}, 0, err
	}
	e := b.entries[id]
	if e == nil {
		return entry{}, 0, ErrWrong
	}
	number = slices.IndexFunc(e.Places, func(p place) bool { return p.Key == key })
	switch {
	case number >= 0 && e.Places[number].settled():
	case number < 0 && len(e.Places) >= e.Uses:
		err = ErrUsed
	case key == e.Replaces:
		err = ErrRevoked
	case e.lapse(now) != nil && number < 0:
		err = e.lapse(now)
	default:
		if number < 0 {
			number = len(e.Places)
			e.Places = append(e.Places, place{Key: key, Name: e.nameFor(name)})
		}
		if e.lapse(now) == nil && !e.Restored {
			b.voidRivalsOf(e)
		}
		b.changes++
	}
	copied := *e
	copied.Places = slices.Clone(e.Places)
	return copied, number, err
}

// voidRivalsOf voids the other tickets that would replace the same key, since a key has one successor.
func (b *Book) voidRivalsOf(claimed *entry) {
	if claimed.Replaces == (op.Key{}) || claimed.Void {
		return
	}
	for _, e := range b.entries {
		if e != claimed && e.Replaces == claimed.Replaces && len(e.joined()) == 0 {
			e.Void = true
		}
	}
}

func (b *Book) settle(id op.ID, number int, p place) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.load(); err != nil {
		return err
	}
	e := b.entries[id]
	if e == nil {
		return nil
	}
	e.Places[number] = p
	b.voidRivalsOf(e)
	b.changes++
	return nil
}

// flush makes every change so far durable. Further changes are made while it writes, and share
// the next write. So a roomful of devices waits for a few writes, and not for two each.
func (b *Book) flush() error {
	b.mu.Lock()
	needed := b.changes
	b.mu.Unlock()
	b.writing.Lock()
	defer b.writing.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.saved >= needed {
		return nil
	}
	if err := b.load(); err != nil {
		return err
	}
	changes := b.changes
	text, err := json.Marshal(b.entries)
	if err != nil {
		return err
	}
	b.mu.Unlock()
	err = b.write(text)
	b.mu.Lock()
	if err == nil {
		b.filed, b.saved = true, changes
	}
	return err
}

// load brings the entries in, or forgets them if the file has been deleted, which voids every ticket.
func (b *Book) load() error {
	if b.filed {
		names, err := b.folder.List()
		if err != nil {
			return fmt.Errorf("looking for %s: %w", local.TicketsFile, err)
		}
		if !slices.Contains(names, local.TicketsFile) {
			b.entries, b.filed = nil, false
		}
	}
	if b.isRolledBack.Load() && !b.isRestored {
		b.isRestored = true
		for _, e := range b.entries {
			e.Restored = e.Restored || e.inherited
		}
	}
	if b.entries != nil {
		return nil
	}
	var entries map[op.ID]entry
	err := disk.ReadJSON(b.folder, local.TicketsFile, &entries)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading %s, which can be deleted to void every ticket: %w", local.TicketsFile, err)
	}
	b.entries, b.filed = map[op.ID]*entry{}, err == nil
	for id, e := range entries {
		if len(e.Rights) > 0 {
			e.inherited = true
			e.Restored = e.Restored || b.isRestored
			b.entries[id] = &e
		}
	}
	return nil
}

// save writes the file at once. The caller holds both locks.
func (b *Book) save() error {
	text, err := json.Marshal(b.entries)
	if err == nil {
		err = b.write(text)
	}
	b.filed = b.filed || err == nil
	return err
}

func (b *Book) write(text []byte) error {
	if err := b.emptyMark(); err != nil {
		return fmt.Errorf("emptying %s, which can be deleted: %w", local.TicketsMarkFile, err)
	}
	return disk.WriteFile(b.folder, local.TicketsFile, text)
}

func (b *Book) emptyMark() error {
	if found, err := disk.Exists(b.folder, local.TicketsMarkFile); !found {
		return err
	}
	mark, err := b.folder.Open(local.TicketsMarkFile)
	if err != nil {
		return err
	}
	return errors.Join(mark.Truncate(0), mark.Sync(), mark.Close())
}
