package contacts

import (
	"math"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A report gives each contact by its age, so that two hubs' clocks need not agree. docs/protocol/links.md has the layout.

// MostReportBytes bounds a report of MostMembers contacts.
const MostReportBytes = MostMembers * (len(op.Key{}) + 24 + wire.MaxBuild)

// mostAge is that of a contact that is very old, in milliseconds.
const mostAge = 1 << 42

type entry struct {
	member op.Key
	Contact
}

// appendReport spells each build once.
func appendReport(b []byte, nowMs int64, entries []entry) []byte {
	b = codec.AppendInt(b, len(entries))
	builds := map[string]int{}
	for _, e := range entries {
		b = codec.AppendInt(append(b, e.member[:]...), min(max(nowMs-e.AtMs, 0), mostAge))
		b = codec.AppendInt(codec.AppendInt(b, int64(e.Behind)+1), int64(e.Unsent))
		if number, isKnown := builds[e.Build]; isKnown {
			b = codec.AppendInt(b, number)
		} else {
			b = codec.AppendBytes(codec.AppendInt(b, len(builds)), e.Build)
			builds[e.Build] = len(builds)
		}
	}
	return b
}

func readReport(r *codec.Reader, nowMs int64) []entry {
	var builds []string
	entries := make([]entry, r.Count(MostMembers, len(op.Key{})+4, "the number of contacts"))
	for i := range entries {
		e := &entries[i]
		r.Fill(e.member[:])
		e.AtMs = nowMs - int64(r.AtMost(mostAge, "a contact's age"))
		e.Behind = int32(int64(r.AtMost(math.MaxInt32+1, "how far behind a member was")) - 1)
		e.Unsent = int32(r.AtMost(math.MaxInt32, "how much a member had not sent"))
		number := int(r.AtMost(uint64(len(builds)), "the number of a build"))
		if number == len(builds) {
			builds = append(builds, strings.ToValidUTF8(string(r.Bytes(wire.MaxBuild, "a build")), "?"))
		}
		e.Build = builds[number]
	}
	return entries
}

// Question is what to ask a hub now: how far back its report must reach.
func (b *Book) Question(now time.Time, hub op.Key) []byte {
	// A link that has gone silent is dated back when it closes, and a question takes a while to arrive.
	const slack = 2 * time.Minute
	b.mu.Lock()
	defer b.mu.Unlock()
	age := int64(mostAge)
	if heard, isKnown := b.heard[hub]; isKnown && !heard.Round(0).After(now.Round(0)) {
		age = min(age, (now.Round(0).Sub(heard.Round(0)) + slack).Milliseconds()) // Only the calendar runs while a laptop sleeps.
	}
	return codec.AppendInt(nil, age)
}

// Answer reports this device's own contacts, as far back as a question asks. It never passes on another hub's word.
func (b *Book) Answer(now time.Time, question []byte) ([]byte, error) {
	r := codec.NewReader(question)
	since := now.UnixMilli() - int64(r.AtMost(mostAge, "how far back to report"))
	if err := r.Finish(); err != nil {
		return nil, err
	}
	var entries []entry
	b.mu.Lock()
	trim(b.own)
	for member, s := range b.own {
		if s.AtMs >= since {
			entries = append(entries, entry{member, s.Contact})
		}
	}
	b.mu.Unlock()
	return appendReport(nil, now.UnixMilli(), entries), nil
}

// Hear takes in a hub's answer to a question that was made at some time, for the keys that are members.
func (b *Book) Hear(asked time.Time, hub op.Key, report []byte, isMember func(op.Key) bool) error {
	r := codec.NewReader(report)
	entries := readReport(&r, asked.UnixMilli())
	if err := r.Finish(); err != nil {
		return err
	}
	var known []entry
	var strangers []op.Key
	for _, e := range entries {
		if isMember(e.member) {
			known = append(known, e)
		} else {
			strangers = append(strangers, e.member)
		}
	}
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range known {
		if last, isThere := b.told[e.member]; isLater(e.Contact, last.Contact, now) && (isThere || len(b.told) < MostMembers) {
			put(&b.told, e.member, Sighting{e.Contact, hub})
		}
	}
	if b.heard == nil {
		b.heard, b.passedOver = map[op.Key]time.Time{}, map[op.Key]bool{}
	}
	for _, k := range strangers[:min(len(strangers), MostMembers-len(b.passedOver))] {
		b.passedOver[k] = true
	}
	b.heard[hub], b.isUnsaved = asked, true
	return nil
}

// TakeUnsaved encodes the book, or gives nil if it has not changed since the last call.
// That is the time, and then for this device and for each hub, a key and a report.
func (b *Book) TakeUnsaved(now time.Time) []byte {
	b.mu.Lock()
	if !b.isUnsaved {
		b.mu.Unlock()
		return nil
	}
	b.isUnsaved = false
	trim(b.own)
	byTeller := map[op.Key][]entry{}
	for _, list := range []map[op.Key]Sighting{b.own, b.told} {
		for member, s := range list {
			byTeller[s.By] = append(byTeller[s.By], entry{member, s.Contact})
		}
	}
	b.mu.Unlock()
	nowMs := max(now.UnixMilli(), 0)
	saved := codec.AppendInt(nil, nowMs)
	for teller, entries := range byTeller {
		saved = appendReport(append(saved, teller[:]...), nowMs, entries)
	}
	return saved
}

// NoteUnsaved is for when what TakeUnsaved gave could not be saved.
func (b *Book) NoteUnsaved() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.isUnsaved = true
}

// Restore fills an empty book with what TakeUnsaved gave. If that fails, the book stays empty.
func (b *Book) Restore(saved []byte) error {
	var own, told map[op.Key]Sighting
	r := codec.NewReader(saved)
	for nowMs := int64(r.AtMost(math.MaxInt64, "the time")); r.Len() > 0 && r.Err() == nil; {
		var teller op.Key
		r.Fill(teller[:])
		list := &told
		if teller == (op.Key{}) {
			list = &own
		}
		for _, e := range readReport(&r, nowMs) {
			put(list, e.member, Sighting{e.Contact, teller})
		}
	}
	if err := r.Finish(); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own, b.told = own, told
	return nil
}
