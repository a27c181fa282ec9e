package schema

import (
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"
)

// The respelling reads SQL with a parser of its own, which can be wrong. So a respelt view or trigger keeps
// the text that its author saw, and each replica has SQLite compare the two: see Trial.

// An original is the text of a view or a trigger, as the author of a version saw it.
type original struct {
	version *Version
	texts   []string
	// wrapped is texts with the subqueries that the respelling adds for joins by name, where they change no name.
	wrapped []template
}

// A template is a text in which some columns are given by id.
type template []piece

// A piece is a text, and then the name of a column, unless that is zero.
type piece struct {
	text   string
	column referent
}

func plain(text string) template { return template{{text: text}} }

func (t template) spell(c *Catalog) string {
	var b strings.Builder
	for _, p := range t {
		b.WriteString(p.text)
		if p.column != (referent{}) {
			b.WriteString(quote(c.nameOf(p.column), `"`))
		}
	}
	return b.String()
}

// A sighting is a view or a trigger in the catalog of a version that is being compiled.
type sighting struct {
	version   *Version
	texts     []string
	referents []referent
	originals []original
}

func (c *compiler) sight(d dependent) sighting {
	return sighting{c.version, d.texts(), d.referentsIn(c.catalog), slices.Clip(*d.originalsOf())}
}

// respell applies a respelling to d, which is the same view or trigger in any catalog.
func (s sighting) respell(d dependent, r respelling) {
	r.applyTo(d)
	s.keepOriginal(r.catalog, d, !r.isEmpty())
}

// keepOriginal is for the end of an edit of d, in any catalog. IsRespelt says that the text there is not
// the author's, or may mean something else. The new original stands in for those that the author had not seen.
func (s sighting) keepOriginal(c *Catalog, d dependent, isRespelt bool) {
	originals := d.originalsOf()
	if !isRespelt && len(*originals) <= len(s.originals) {
		return
	}
	o, r := original{version: s.version, texts: s.texts}, c.respelling(s.referents)
	for _, text := range s.texts {
		o.wrapped = append(o.wrapped, r.wrap(text, d.targetIn(c)))
	}
	*originals = append(s.originals, o)
}

// A Trial asks whether a respelt view or trigger still means what its author meant. It does
// if SQLite compiles it to the same program on both sides, since those differ only in names.
type Trial struct {
	ID               [16]byte // of the view or the trigger
	Merged, Original TrialSide
}

// A TrialSide is the catalog under one set of names.
type TrialSide struct {
	// Definitions make the tables, indexes and views that the subject may use.
	Definitions []Definition
	// WrittenViews names the views that have triggers.
	WrittenViews []string
	// Subject is the name of the view, or of the trigger's table or view.
	Subject string
	// Trigger creates the trigger, and is "" for a view.
	Trigger string
}

// Trials yields those that the catalog's views and triggers must pass. There are none unless concurrent versions have changed one's text or its meaning.
func (c *Catalog) Trials(yield func(Trial) bool) {
	for _, id := range c.dependentIDs() {
		for _, o := range *c.dependent(id).originalsOf() {
			authors := c.namedAsIn(o, id)
			used := c.usedBy(id)
			maps.Copy(used, authors.usedBy(id))
			if !yield(Trial{id, c.trialSide(id, used), authors.trialSide(id, used)}) {
				return
			}
		}
	}
}

func (c *Catalog) dependentIDs() (ids [][16]byte) {
	for _, v := range c.Views {
		ids = append(ids, v.ID)
	}
	for _, t := range c.Triggers {
		ids = append(ids, t.ID)
	}
	return ids
}

// usedBy has the ids of a view or a trigger, and of the tables, views and full-text indexes that it may use.
func (c *Catalog) usedBy(id [16]byte) map[[16]byte]bool {
	used := map[[16]byte]bool{id: true}
	for queue := []dependent{c.dependent(id)}; len(queue) > 0; queue = queue[1:] {
		for _, r := range queue[0].referentsIn(c) {
			if r.column != (ColumnID{}) || used[r.object] {
				continue
			}
			used[r.object] = true
			if view := c.dependent(r.object); view != nil {
				queue = append(queue, view)
			}
		}
	}
	return used
}

func (c *Catalog) trialSide(id [16]byte, used map[[16]byte]bool) TrialSide {
	bare := *c
	bare.Tables = slices.DeleteFunc(slices.Clone(c.Tables), func(t *Table) bool { return !used[t.ID] })
	bare.Views = slices.DeleteFunc(slices.Clone(c.Views), func(v *View) bool { return !used[v.ID] })
	bare.FullTexts = slices.DeleteFunc(slices.Clone(c.FullTexts), func(f *FullText) bool { return !used[f.ID] })
	bare.Triggers = nil
	side := TrialSide{Definitions: slices.Concat(bare.SQLite()), Subject: c.objectName(id)}
	for _, t := range c.Triggers {
		target := c.Target(t)
		if used[t.target] && c.tableIDs[t.target] == nil && !slices.Contains(side.WrittenViews, target) {
			side.WrittenViews = append(side.WrittenViews, target)
		}
		if t.ID == id {
			side.Subject, side.Trigger = target, speller{catalog: c, dialect: plainDialect}.trigger(t)
		}
	}
	return side
}

// namedAsIn gives a copy of the catalog with the names and the views' texts that the author of an original knew.
// It serves only to be spelt.
func (c *Catalog) namedAsIn(o original, id [16]byte) *Catalog {
	known := Merge(append(slices.Clip(o.version.past), o.version))
	rename := func(c *Catalog) {
		c.takeNamesOf(known)
		for _, v := range c.Views {
			if was := known.dependent(v.ID); was != nil {
				v.setTexts(c.wrappedAs(v, was.texts()))
			}
		}
		c.dependent(id).setTexts(o.spell(c))
	}
	return Merge(append(c.Versions(), &Version{Depth: math.MaxUint32, edits: []edit{rename}}))
}

func (o original) spell(c *Catalog) (texts []string) {
	for _, t := range o.wrapped {
		texts = append(texts, t.spell(c))
	}
	return texts
}

// wrappedAs adds to a view's earlier texts any subqueries that the respelling has added to them.
func (c *Catalog) wrappedAs(v *View, texts []string) []string {
	for _, o := range slices.Backward(v.originals) {
		if slices.Equal(o.texts, texts) {
			return o.spell(c)
		}
	}
	return texts
}

// takeNamesOf gives everything the name that it has in another catalog.
func (c *Catalog) takeNamesOf(known *Catalog) {
	var objects []naming
	for _, t := range c.Tables {
		objects = append(objects, naming{&t.Name, t.ID, known.objectName(t.ID)})
		for i := range t.Indexes {
			if ix := &t.Indexes[i]; !ix.constraint {
				objects = append(objects, naming{&ix.Name, ix.ID, known.indexName(t.ID, ix.ID)})
			}
		}
		var columns []naming
		for _, col := range t.all {
			columns = append(columns, naming{&col.Name, col.ID, known.nameOf(referent{object: t.ID, column: col.ID})})
		}
		giveNames(columns)
	}
	for _, v := range c.Views {
		objects = append(objects, naming{&v.Name, v.ID, known.objectName(v.ID)})
	}
	for _, f := range c.FullTexts {
		objects = append(objects, naming{&f.Name, f.ID, known.objectName(f.ID)})
	}
	giveNames(objects)
}

// indexName is "" if there is no such index.
func (c *Catalog) indexName(table TableID, id IndexID) string {
	if t := c.tableIDs[table]; t != nil {
		for _, ix := range t.Indexes {
			if ix.ID == id {
				return ix.Name
			}
		}
	}
	return ""
}

// A naming is a thing, and the name that it is to have, or "" if it may keep its own.
type naming struct {
	name   *string
	id     [16]byte
	wanted string
}

// giveNames is for things that share a namespace. One whose name is wanted by another is called by its id.
func giveNames(things []naming) {
	isWanted := map[string]bool{}
	for _, each := range things {
		isWanted[fold(each.wanted)] = true
	}
	for _, each := range things {
		if each.wanted != "" {
			*each.name = each.wanted
		} else if isWanted[fold(*each.name)] {
			*each.name = hex.EncodeToString(each.id[:])
		}
	}
}
