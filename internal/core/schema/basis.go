package schema

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// A view or a trigger is kept as text, so concurrent versions can change what its names mean. Under rules 2 no merge mends a text.
// Its basis is its words, and all that those words can name. The text works while its basis is one that the author of some version
// has seen, with the text working. Otherwise it is stale, and fails until a founder creates it again.
//
// Versions under rules 1 are respelt and tried instead (namesake.go, original.go). What they add up to counts as seen.

// A basis is the hash of all that decides the meaning of a view or a trigger.
type basis [sha256.Size]byte

// A wordList is the texts of a view or a trigger.
type wordList struct {
	tokens        []token
	usesPositions bool // The texts may use columns that they do not name.
}

func wordsOf(d dependent) (w wordList) {
	for _, text := range d.texts() {
		w.tokens = append(w.tokens, tokenize(text)...)
		w.usesPositions = w.usesPositions || mayUsePositions(text)
	}
	w.usesPositions = w.usesPositions || slices.ContainsFunc(w.tokens, func(t token) bool { return t.is("NATURAL") })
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

// basisOf puts in each word's place the ids of all that it can name. So a RENAME that rewrites the text leaves the basis as it was.
func (c *Catalog) basisOf(subject dependent, words map[[16]byte]wordList, views map[string]*View) basis {
	var tables []*Table
	texts, meanings := []wordList{words[subject.id()]}, map[string]string{}
	reach := func(name string) {
		if _, isReached := meanings[name]; isReached {
			return
		}
		meanings[name] = ""
		if t := c.Table(name); t != nil {
			tables, meanings[name] = append(tables, t), t.ID.String()
		} else if v := views[name]; v != nil {
			texts, meanings[name] = append(texts, words[v.ID]), fmt.Sprint(v.ID)
		} else if f := find(c.FullTexts, func(f *FullText) bool { return belongsTo(name, f.Name) }); f != nil {
			meanings[name] = fmt.Sprintf("%v %s %q", f.ID, name, speller{table: c.tableIDs[f.Table]}.indexed(f))
		}
	}
	reach(fold(subject.targetIn(c)))
	for i := 0; i < len(texts); i++ {
		for _, t := range texts[i].tokens {
			if mayBeName(t) {
				reach(fold(t.text))
			}
		}
	}

	hash := sha256.New()
	usesPositions := slices.ContainsFunc(texts, func(w wordList) bool { return w.usesPositions })
	for _, t := range tables {
		for _, column := range t.all {
			meanings[fold(column.Name)] += column.ID.String()
			if usesPositions {
				fmt.Fprintf(hash, "%v %q", column.ID, fold(column.Name))
			}
		}
	}
	for _, w := range texts {
		for _, t := range w.tokens {
			if meaning := meanings[fold(t.text)]; mayBeName(t) && meaning != "" {
				fmt.Fprintf(hash, "<%s>", meaning)
			} else {
				fmt.Fprintf(hash, "%d%q", t.kind, t.text)
			}
		}
	}
	return basis(hash.Sum(nil))
}

// Stale has the ids of the views and triggers whose bases no author has seen. There are none under rules 1.
func (c *Catalog) Stale() map[[16]byte]bool {
	stale := map[[16]byte]bool{}
	if c.rules < 2 {
		return stale
	}
	bases := c.bases()
	for _, d := range c.dependents() {
		p := d.provenanceOf()
		if p.wasStale {
			stale[d.id()] = true
		}
		if p.wasStale || slices.Contains(p.seen, bases[d.id()]) {
			delete(bases, d.id())
		}
	}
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

// keepBases is for the end of a stage. It records the bases that the text's author has seen, and the texts that were stale.
func (c *compiler) keepBases() {
	if c.version.IsEmpty() {
		return
	}
	forEach(c.catalog.dependents(), c.catalog.relist)
	bases := c.catalog.bases()
	for _, d := range c.catalog.dependents() {
		id, seen := d.id(), bases[d.id()]
		// SQLite does not check the names in UPDATE OF, so a RENAME that has missed one would silence the trigger.
		isMissed := slices.ContainsFunc(c.referents[id], func(r referent) bool { return c.catalog.hasRenamed(r) && firesOn(d, r) })
		switch p := d.provenanceOf(); {
		case p.wasStale:
		case c.stale[id]:
			c.editProvenance(id, func(p *provenance) { p.wasStale = true })
		case !isMissed && !slices.Contains(p.seen, seen):
			c.editProvenance(id, func(p *provenance) { p.seen = append(p.seen, seen) })
		}
	}
}

// editProvenance edits a view or a trigger in every catalog that has it.
func (c *compiler) editProvenance(id [16]byte, edit func(*provenance)) {
	c.edit(func(c *Catalog) {
		if d := c.dependent(id); d != nil {
			edit(d.provenanceOf())
		}
	})
}
