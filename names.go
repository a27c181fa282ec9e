package tidewatch

import (
	"context"
	"fmt"
	"strings"
)

// Rename gives a device a name, or corrects it. It takes a device that outranks the other.
func (db *DB) Rename(ctx context.Context, device Key, name string) (Result, error) {
	return db.Do(ctx, Action{Rename: &Rename{Key: device, Name: name}})
}

// Names says what each of some devices is called. Those with no name are left out.
func (db *DB) Names(ctx context.Context, devices ...Key) (map[Key]string, error) {
	names, err := db.node.Load().Names(ctx, devices)
	return names, db.wrap(err)
}

// Named lists up to 50 grants whose holders have a name, whole or as their first name.
func (db *DB) Named(ctx context.Context, name string) ([]Namesake, error) {
	found, err := db.node.Load().Named(ctx, name)
	return found, db.wrap(err)
}

// nameSlots collects the places in an answer where a device's name belongs, so that
// one query fills them all.
type nameSlots struct {
	keys  []Key
	slots []func(name string)
}

func (s *nameSlots) add(key Key, slot *string) {
	s.addFunc(key, func(name string) { *slot = name })
}

func (s *nameSlots) addFunc(key Key, set func(name string)) {
	s.keys, s.slots = append(s.keys, key), append(s.slots, set)
}

// addEntry names an entry's author, and the device that its summary ends with, if any.
func (s *nameSlots) addEntry(e *Entry) {
	s.add(e.Author, &e.AuthorName)
	if e.Subject == (Key{}) {
		return
	}
	s.addFunc(e.Subject, func(name string) {
		// The scope comes earlier, and a liar may have put the same digits in that.
		at := strings.LastIndex(e.Summary, e.Subject.Short())
		if name != "" && at >= 0 {
			end := at + len(e.Subject.Short())
			e.Summary = fmt.Sprintf("%s %q%s", e.Summary[:end], name, e.Summary[end:])
		}
	})
}

func (s *nameSlots) addGrants(grants []GrantState) {
	for i := range grants {
		s.add(grants[i].Key, &grants[i].Name)
	}
}

// fill does its best: an answer without names is better than none.
func (s *nameSlots) fill(ctx context.Context, db *DB) {
	names, _ := db.Names(unchecked(ctx), s.keys...)
	for i, set := range s.slots {
		set(names[s.keys[i]])
	}
}
