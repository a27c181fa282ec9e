// Package contacts remembers when each member was last in touch: with this device, and by their own word with other hubs.
// None of that is in the log, and none of it decides anything. See journal/who-is-out-of-touch.md.
package contacts

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Contact is how a member stood when it was last heard.
type Contact struct {
	AtMs int64
	// Build is the member's own word, and is empty if it has given none.
	Build string
	// Behind is about how many operations the member lacked, or Unknown if it was not syncing.
	Behind int32
	// Unsent is about how many operations the member had that the other end lacked.
	Unsent int32
}

// Unknown is the Behind of a member that was not reading.
const Unknown = -1

// A Sighting is a contact, and whose word it is.
type Sighting struct {
	Contact
	// By is the hub that has told of the contact, or zero if the contact was this device's own.
	By op.Key
}

// MostMembers bounds each of a book's two lists. Beyond it, a save forgets the oldest contacts, and no hub's word adds a member.
const MostMembers = 1 << 17

// A Book has each member's last contact with this device, and the latest that any other hub has told of. It is safe on any goroutine.
// The zero Book is empty.
type Book struct {
	mu        sync.Mutex
	own, told map[op.Key]Sighting
	// heard is when each hub was last asked with success. All that the hub knew before then has been set against told, or is in passedOver.
	heard map[op.Key]time.Time
	// passedOver has the keys that hubs have told of since heard was last emptied, and that were no members here then.
	passedOver map[op.Key]bool
	isUnsaved  bool
}

// isLater reports whether a contact replaces an earlier entry. An entry from the future is from a clock that was wrong.
func isLater(c, entry Contact, now time.Time) bool {
	return c.AtMs >= entry.AtMs || entry.AtMs > now.UnixMilli()
}

func put(list *map[op.Key]Sighting, member op.Key, s Sighting) {
	if *list == nil {
		*list = map[op.Key]Sighting{}
	}
	(*list)[member] = s
}

// Note records a contact of this device's own.
func (b *Book) Note(now time.Time, member op.Key, c Contact) {
	b.mu.Lock()
	defer b.mu.Unlock()
	last := b.own[member]
	if c.Build == "" || c.Build == last.Build {
		c.Build = last.Build // The old text is kept, and the new one can be collected.
	}
	if isLater(c, last.Contact, now) {
		put(&b.own, member, Sighting{Contact: c})
		b.isUnsaved = true
	}
}

// Latest gives each member's latest contact, on anyone's word.
func (b *Book) Latest() map[op.Key]Sighting {
	// A member that is linked to several hubs is this device's own contact, though its link may be idle for some seconds.
	const slackMs = 15_000
	b.mu.Lock()
	defer b.mu.Unlock()
	latest := make(map[op.Key]Sighting, max(len(b.own), len(b.told)))
	maps.Copy(latest, b.own)
	for member, s := range b.told {
		if own, isThere := latest[member]; !isThere || s.AtMs > own.AtMs+slackMs {
			latest[member] = s
		}
	}
	return latest
}

// ForgetWordsOf drops what has been told by those who are no longer hubs. The others are then asked for everything again, since a lie may have displaced their word.
func (b *Book) ForgetWordsOf(isNoHub func(op.Key) bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	verdicts, before := map[op.Key]bool{}, len(b.told)
	maps.DeleteFunc(b.told, func(_ op.Key, s Sighting) bool {
		if _, isKnown := verdicts[s.By]; !isKnown {
			verdicts[s.By] = isNoHub(s.By)
		}
		return verdicts[s.By]
	})
	if len(b.told) < before {
		b.heard, b.isUnsaved = nil, true
	}
}

// Reconsider has every hub asked for everything again, if a key that a hub has told of has become a member since.
func (b *Book) Reconsider(isMember func(op.Key) bool) {
	b.mu.Lock()
	keys := slices.Collect(maps.Keys(b.passedOver))
	b.mu.Unlock()
	if len(keys) < MostMembers && !slices.ContainsFunc(keys, isMember) {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard, b.passedOver = nil, nil
}

// trim forgets the oldest contacts of a list that is too long.
func trim(list map[op.Key]Sighting) {
	if len(list) <= MostMembers {
		return
	}
	members := slices.SortedFunc(maps.Keys(list), func(a, b op.Key) int { return cmp.Compare(list[b].AtMs, list[a].AtMs) })
	for _, member := range members[MostMembers:] {
		delete(list, member)
	}
}
