package schema

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A view or a trigger is kept as text, so concurrent versions can change what its names mean. Under rules 2 no merge mends a text.
// Its basis is its words, and all that those words can name. The text works while its basis is one that the author of some version
// has seen, with the text working. Otherwise it is stale, and fails until a founder creates it again.
//
// Versions under rules 1 are respelt and tried instead (namesake.go, original.go). What they add up to counts as seen.

// A basis is the hash of all that decides the meaning of a view or a trigger.
type basis [sha256.Size]byte

// A wordList is what the texts of a view or a trigger may refer to.
type wordList struct {
	names         []string // folded
	usesPositions bool     // The texts may use columns that they do not name.
}

func wordsOf(d dependent) (w wordList) {
	for _, text := range d.texts() {
		w.usesPositions = w.usesPositions || mayUsePositions(text)
		for _, t := range tokenize(text) {
			w.usesPositions = w.usesPositions || t.is("NATURAL")
			if mayBeName(t) {
				w.names = append(w.names, fold(t.text))
			}
		}
	}
	slices.Sort(w.names)
	w.names = slices.Compact(w.names)
	return w
}

// bases has the basis of each view and trigger, by its id.
func (c *Catalog) bases() map[[16]byte]basis {
	words, views := map[[16]byte]wordList{}, map[string]*View{}
	for _, d := range c.dependents() {
		words[d.id()] = wordsOf(d)
	}
	for _, v := range c.Views {
		views[fold(v.Name)] = v
	}
	all := map[[16]byte]basis{}
	for _, d := range c.dependents() {
		all[d.id()] = c.basisOf(d, words, views)
	}
	return all
}

func (c *Catalog) basisOf(subject dependent, words map[[16]byte]wordList, views map[string]*View) basis {
	var b strings.Builder
	var tables []*Table
	texts, isNamed, usesPositions := []dependent{subject}, map[string]bool{}, false
	reach := func(name string) {
		if t := c.Table(name); t != nil {
			tables = append(tables, t)
			fmt.Fprint(&b, t.ID)
		} else if v := views[fold(name)]; v != nil {
			texts = append(texts, v)
			fmt.Fprint(&b, v.ID)
		} else if f := find(c.FullTexts, func(f *FullText) bool { return belongsTo(name, f.Name) }); f != nil {
			fmt.Fprintf(&b, "%v %q", f.ID, speller{table: c.tableIDs[f.Table]}.indexed(f))
		}
		b.WriteByte(0)
	}
	reach(subject.targetIn(c))
	for i := 0; i < len(texts); i++ {
		fmt.Fprintf(&b, "%q", texts[i].texts())
		usesPositions = usesPositions || words[texts[i].id()].usesPositions
		for _, name := range words[texts[i].id()].names {
			if !isNamed[name] {
				isNamed[name] = true
				reach(name)
			}
		}
	}
	for _, t := range tables {
		for _, column := range t.all {
			if usesPositions || isNamed[fold(column.Name)] {
				fmt.Fprintf(&b, "%v %q", column.ID, fold(column.Name))
			}
		}
	}
	return sha256.Sum256([]byte(b.String()))
}

// Stale has the ids of the views and triggers whose bases no author has seen. There are none under rules 1.
func (c *Catalog) Stale() map[[16]byte]bool {
	stale := map[[16]byte]bool{}
	if c.rules < 2 {
		return stale
	}
	bases := c.bases()
	maps.DeleteFunc(bases, func(id [16]byte, b basis) bool { return slices.Contains(c.dependent(id).provenanceOf().seen, b) })
	if len(bases) == 0 {
		return stale
	}
	respelt := c.underRules1().bases()
	for id, b := range bases {
		if respelt[id] != b {
			stale[id] = true
		}
	}
	return stale
}

// underRules1 is the catalog of the versions that were written under rules 1.
func (c *Catalog) underRules1() *Catalog {
	if c.rules < 2 {
		return c
	}
	return Merge(slices.DeleteFunc(slices.Clone(c.versions), func(v *Version) bool { return v.rules >= 2 }))
}

// keepBases is for the end of a text. It records the bases that the text's author has seen. Stale is that of the text's past.
func (c *compiler) keepBases(stale map[[16]byte]bool) {
	if c.version.IsEmpty() {
		return
	}
	forEach(c.catalog.dependents(), c.catalog.relist)
	bases := c.catalog.bases()
	for _, d := range c.catalog.dependents() {
		id, seen := d.id(), bases[d.id()]
		// SQLite does not check the names in UPDATE OF, so a RENAME that has missed one would silence the trigger.
		isMissed := slices.ContainsFunc(c.referents[id], func(r referent) bool { return c.catalog.hasRenamed(r) && firesOn(d, r) })
		if stale[id] || isMissed || slices.Contains(d.provenanceOf().seen, seen) {
			continue
		}
		c.edit(func(c *Catalog) {
			if d := c.dependent(id); d != nil {
				d.provenanceOf().seen = append(d.provenanceOf().seen, seen)
			}
		})
	}
}
