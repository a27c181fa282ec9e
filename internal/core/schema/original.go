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
	version   *Version
	texts     []string
	referents []referent
	// wrapped is texts with the subqueries that the respelling adds for joins by name, where they change no name.
	wrapped []template
}

// A provenance is what a view or a trigger keeps of the texts that its authors saw.
type provenance struct {
	// latest is from the last version that wrote the text or gave one of its names a meaning.
	latest original
	// originals are those that the present text must be shown to be equivalent to.
	originals []original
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
	original
	originals []original
}

func (c *compiler) sight(d dependent) sighting {
	seen := original{version: c.version, texts: d.texts(), referents: d.referentsIn(c.catalog)}
	return sighting{seen, slices.Clip(d.provenanceOf().originals)}
}

// respell applies a respelling to d, which is the same view or trigger in any catalog.
func (s sighting) respell(d dependent, r respelling) {
	r.applyTo(d)
	s.keepOriginal(r.catalog, d, !r.isEmpty())
}

// keepOriginal is for the end of an edit of d, in any catalog. IsRespelt says that the text there is not
// the author's, or may mean something else. The new original stands in for those that the author had not seen.
func (s sighting) keepOriginal(c *Catalog, d dependent, isRespelt bool) {
	p := d.provenanceOf()
	p.latest = s.original
	missesRename := slices.ContainsFunc(s.referents, c.hasRenamed)
	if isRespelt || missesRename || len(p.originals) > len(s.originals) {
		p.originals = append(s.originals, s.wrappedIn(c, d))
	}
}

// wrappedIn fills in the field wrapped, for the respelling that a catalog needs at present.
func (o original) wrappedIn(c *Catalog, d dependent) original {
	r := c.respelling(o.referents)
	o.wrapped = nil
	for _, text := range o.texts {
		o.wrapped = append(o.wrapped, r.wrap(text, d.targetIn(c)))
	}
	return o
}

// hasRenamed reports whether a referent still exists, and has another name by now.
func (c *Catalog) hasRenamed(r referent) bool {
	now := c.nameOf(r)
	return now != "" && !sameName(now, r.name)
}

// doubtMissed is for the end of a RENAME in version v. A text that the RENAME has missed may still compile,
// since another thing may take the old name, and SQLite does not check those in UPDATE OF. So it gets a Trial.
func (c *Catalog) doubtMissed(v *Version, renamed referent) {
	for _, d := range c.dependents() {
		p := d.provenanceOf()
		i := slices.IndexFunc(p.latest.referents, renamed.isSameThing)
		if len(p.originals) > 0 || i < 0 || !c.hasRenamed(p.latest.referents[i]) {
			continue
		}
		if !v.knows(p.latest.version) || firesOn(d, p.latest.referents[i]) {
			asWritten := p.latest
			for _, text := range asWritten.texts {
				asWritten.wrapped = append(asWritten.wrapped, plain(text))
			}
			p.originals = []original{asWritten}
		}
	}
}

// knows reports whether another version is v, or is in its past.
func (v *Version) knows(other *Version) bool {
	_, isPast := slices.BinarySearchFunc(v.past, other, compareVersions)
	return isPast || v == other
}

// firesOn reports whether d is a trigger that lists a column in its UPDATE OF.
func firesOn(d dependent, column referent) bool {
	t, isTrigger := d.(*Trigger)
	isListed := func(each token) bool { return mayBeName(each) && sameName(each.text, column.name) }
	return isTrigger && t.target == column.table() && slices.ContainsFunc(tokenize(t.Event), isListed)
}

// relist is for the end of a statement that renames or drops a column. Its author may not have seen the
// subqueries of join.go, which list the columns of a table. A text that has the column in one is respelt afresh.
func (c *Catalog) relist(column referent) {
	for _, d := range c.dependents() {
		p := d.provenanceOf()
		last := len(p.originals) - 1
		if last < 0 || !p.originals[last].lists(column) {
			continue
		}
		o := p.originals[last]
		d.setTexts(slices.Clone(o.texts))
		c.respelling(o.referents).applyTo(d)
		p.originals = append(p.originals[:last:last], o.wrappedIn(c, d))
	}
}

// lists reports whether a subquery that the respelling has added names a column.
func (o original) lists(column referent) bool {
	return slices.ContainsFunc(slices.Concat(o.wrapped...), func(p piece) bool { return p.column.isSameThing(column) })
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
	// Trigger is the subject if that is a trigger, and otherwise nil.
	Trigger *TrialTrigger
	// FullTexts names the full-text indexes that the subject may use.
	FullTexts []string
	// LaterViews are the views that the subject may use, and that its author did not know.
	// Their texts were not written for the author's names.
	LaterViews []LaterView
}

// A TrialTrigger has the texts of a Trigger.
type TrialTrigger struct {
	Name, Event, When string
	Body              []string
}

// A LaterView is a view that the author of a trial's subject did not know.
type LaterView struct {
	Name string
	// HasStar says that it selects *, so that the names of its columns may depend on those of a table's.
	HasStar bool
}

// InFullText is Catalog.InFullText for one side of a trial.
func (s TrialSide) InFullText(name string) bool {
	return slices.ContainsFunc(s.FullTexts, func(index string) bool { return belongsTo(name, index) })
}

// Trials yields those that the catalog's views and triggers must pass. There are none unless other versions may have changed one's text or its meaning.
func (c *Catalog) Trials(yield func(Trial) bool) {
	type subject struct {
		id       [16]byte
		original original
	}
	subjects := map[*Version][]subject{}
	for _, d := range c.dependents() {
		for _, o := range d.provenanceOf().originals {
			subjects[o.version] = append(subjects[o.version], subject{d.id(), o})
		}
	}
	for _, v := range slices.SortedFunc(maps.Keys(subjects), compareVersions) {
		known := Merge(append(slices.Clip(v.past), v))
		authors := c.namedAsIn(known)
		for _, s := range subjects[v] {
			if !yield(c.trial(s.id, s.original, authors, known)) {
				return
			}
		}
	}
}

// trial is for one original. Known is the catalog of its version, and authors is what namedAsIn gives for that.
func (c *Catalog) trial(id [16]byte, o original, authors, known *Catalog) Trial {
	subject := authors.dependent(id)
	defer subject.setTexts(subject.texts())
	subject.setTexts(o.spell(authors))
	used := c.usedBy(id)
	maps.Copy(used, authors.usedBy(id))
	return Trial{id, c.trialSide(id, used, known), authors.trialSide(id, used, known)}
}

// dependents lists the views, and then the triggers.
func (c *Catalog) dependents() (all []dependent) {
	for _, v := range c.Views {
		all = append(all, v)
	}
	for _, t := range c.Triggers {
		all = append(all, t)
	}
	return all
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

func (c *Catalog) trialSide(id [16]byte, used map[[16]byte]bool, known *Catalog) TrialSide {
	bare := *c
	bare.Tables = slices.DeleteFunc(slices.Clone(c.Tables), func(t *Table) bool { return !used[t.ID] })
	bare.Views = slices.DeleteFunc(slices.Clone(c.Views), func(v *View) bool { return !used[v.ID] })
	bare.FullTexts = slices.DeleteFunc(slices.Clone(c.FullTexts), func(f *FullText) bool { return !used[f.ID] })
	bare.Triggers = nil
	for i, t := range bare.Tables { // AUTOINCREMENT would put the table's name into the program as a value.
		copied := *t
		copied.keyOptions.autoincrement = false
		bare.Tables[i] = &copied
	}
	side := TrialSide{Definitions: slices.Concat(bare.SQLite()), Subject: c.objectName(id)}
	for _, f := range bare.FullTexts {
		side.FullTexts = append(side.FullTexts, f.Name)
	}
	for _, v := range bare.Views {
		if v.ID != id && known.dependent(v.ID) == nil {
			side.LaterViews = append(side.LaterViews, LaterView{v.Name, hasStar(v.Rest)})
		}
	}
	for _, t := range c.Triggers {
		target := c.Target(t)
		if used[t.target] && c.tableIDs[t.target] == nil && !slices.Contains(side.WrittenViews, target) {
			side.WrittenViews = append(side.WrittenViews, target)
		}
		if t.ID == id {
			side.Subject, side.Trigger = target, &TrialTrigger{t.Name, t.Event, t.When, t.Body}
		}
	}
	return side
}

// hasStar reports whether a text has * as a result column.
func hasStar(text string) bool {
	tokens := tokenize(text)
	for i, t := range tokens[1:] {
		if t.is("*") && tokens[i].is("SELECT", "DISTINCT", "ALL", ",", ".") {
			return true
		}
	}
	return false
}

// namedAsIn gives a copy of the catalog with the names and the views' texts that another has.
// It serves only to be spelt.
func (c *Catalog) namedAsIn(known *Catalog) *Catalog {
	rename := func(c *Catalog) {
		c.takeNamesOf(known)
		for _, v := range c.Views {
			if was := known.dependent(v.ID); was != nil {
				v.setTexts(c.wrappedAs(v, was.texts()))
			}
		}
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

// takeNamesOf gives everything the name that it has in another catalog. What that lacks
// is called as it was when it gave a meaning to a name in an older text, if it ever did.
func (c *Catalog) takeNamesOf(known *Catalog) {
	lateNames := c.lateNames()
	namingOf := func(name *string, id [16]byte, r referent) naming {
		return naming{name: name, id: id, wanted: known.nameOf(r), late: lateNames[r]}
	}
	var objects []naming
	for _, t := range c.Tables {
		objects = append(objects, namingOf(&t.Name, t.ID, referent{object: t.ID}))
		for i := range t.Indexes {
			if ix := &t.Indexes[i]; !ix.constraint {
				objects = append(objects, naming{name: &ix.Name, id: ix.ID, wanted: known.indexName(t.ID, ix.ID)})
			}
		}
		var columns []naming
		for _, col := range t.all {
			columns = append(columns, namingOf(&col.Name, col.ID, referent{object: t.ID, column: col.ID}))
		}
		giveNames(columns)
	}
	for _, v := range c.Views {
		objects = append(objects, namingOf(&v.Name, v.ID, referent{object: v.ID}))
	}
	for _, f := range c.FullTexts {
		objects = append(objects, namingOf(&f.Name, f.ID, referent{object: f.ID}))
	}
	giveNames(objects)
}

// lateNames has a name under which a view or a trigger has gained each referent. The keys have no names.
func (c *Catalog) lateNames() map[referent]string {
	var gained []referent
	for _, v := range c.Views {
		gained = append(gained, v.late...)
	}
	for _, t := range c.Triggers {
		gained = append(gained, t.late...)
	}
	names := map[referent]string{}
	for _, r := range slices.Backward(gained) {
		names[referent{object: r.object, column: r.column}] = r.name
	}
	return names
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

// A naming is a thing, and the name that it is to have, or "" if none is known.
type naming struct {
	name   *string
	id     [16]byte
	wanted string
	late   string // It has this one otherwise, if that is free.
}

// giveNames is for things that share a namespace. One whose name is wanted by another is called by its id.
func giveNames(things []naming) {
	isWanted := map[string]bool{}
	for _, each := range things {
		isWanted[fold(each.wanted)] = true
	}
	for i, each := range things {
		if each.wanted == "" && !isWanted[each.late] && each.late != "" {
			things[i].wanted, isWanted[each.late] = each.late, true
		}
	}
	for _, each := range things {
		if each.wanted != "" {
			*each.name = each.wanted
		} else if isWanted[fold(*each.name)] {
			*each.name = hex.EncodeToString(each.id[:])
		}
	}
}
