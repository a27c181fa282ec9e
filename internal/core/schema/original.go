package schema

import (
	"encoding/hex"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// Under rules 1, concurrent versions can change what the names in a view or a trigger mean, and the respelling reads SQL with a parser
// of its own, which can be wrong. So each keeps the text that its last author saw, and each replica has SQLite compare the two.
// That Trial is held in the catalog where the versions meet. The next version's author sees the outcome, and its verdict stands.

// An original is a view or a trigger, as the author of a version left it.
type original struct {
	version   *Version
	texts     []string
	referents []referent
	// under are the tables, views and full-text indexes whose columns may reach the text through a view's *.
	// The text depends on them just as on those that it names.
	under []referent
}

// A provenance is what a view or a trigger keeps of what its authors saw.
type provenance struct {
	// author is the version that created the text.
	author *Version
	// original is from the last version whose author saw the text or its referents change.
	original original
	late     lateReferents
	// released are the referents that were dropped by an author who knew of the text.
	// As in SQLite, their names are free to mean whatever takes them next.
	released []referent
	// renamed has each name that a RENAME has put into the text.
	renamed []referent
	// seen has the bases that authors under rules 2 have seen. The fields above serve rules 1.
	seen []basis
	// wasStale says that an author has seen the text stale. It then stays so, even if its basis returns to one in seen.
	wasStale bool
}

// isInDoubt reports whether d, with its present referents, differs from its original.
func isInDoubt(d dependent, referents []referent, stars starGraph) bool {
	o := d.provenanceOf().original
	return !slices.Equal(d.texts(), o.texts) || !slices.Equal(referents, o.referents) || !slices.Equal(stars.under(referents), o.under)
}

// A starGraph has, by the id of each view that selects *, the tables, views and full-text indexes whose columns a * may stand for.
type starGraph map[[16]byte][]referent

func (c *Catalog) starGraph() starGraph {
	graph := starGraph{}
	for _, v := range c.Views {
		if selectsStar(v.Rest) {
			starred := outline(v.Rest, "").mayBeStarred()
			graph[v.ID] = slices.DeleteFunc(c.viewReferents(v), func(r referent) bool { return r.column != (ColumnID{}) || !starred[r.name] })
		}
	}
	return graph
}

// selectsStar reports whether a text has a * that stands for columns, unlike that of count(*) or of a product.
func selectsStar(text string) bool {
	if !strings.Contains(text, "*") {
		return false
	}
	var previous token
	for _, t := range tokenize(text) {
		if t.is("*") && previous.is("SELECT", "DISTINCT", "ALL", ",", ".") {
			return true
		}
		previous = t
	}
	return false
}

// under lists the further objects that the views among some referents may read with a *, at any depth.
func (g starGraph) under(referents []referent) []referent {
	isSeen := map[[16]byte]bool{}
	for _, r := range referents {
		if r.column == (ColumnID{}) {
			isSeen[r.object] = true
		}
	}
	all := slices.Clip(referents)
	for i := 0; i < len(all); i++ {
		for _, r := range g[all[i].object] {
			if !isSeen[r.object] {
				isSeen[r.object] = true
				all = append(all, r)
			}
		}
	}
	return all[len(referents):]
}

// noteDoubts is for the start of a text. It has the version inherit the trials of its past.
func (c *compiler) noteDoubts() {
	if slices.ContainsFunc(c.catalog.dependents(), func(d dependent) bool { return isInDoubt(d, c.referents[d.id()], c.stars) }) {
		v := c.version
		v.pastTrials = sync.OnceValue(func() []Trial { return Merge(v.past).openTrials() })
	}
}

// keepOriginals is for the end of a text. It records how that has left each view and trigger.
func (c *compiler) keepOriginals() {
	if c.version.IsEmpty() {
		return
	}
	stars := c.catalog.starGraph()
	for _, d := range c.catalog.dependents() {
		c.catalog.relist(d)
		referents := d.referentsIn(c.catalog)
		c.respellOlder(d, referents)
		if !isInDoubt(d, referents, stars) {
			continue
		}
		id, seen := d.id(), original{c.version, d.texts(), referents, stars.under(referents)}
		reached := slices.Concat(c.referents[id], c.stars.under(c.referents[id]))
		dropped := slices.DeleteFunc(slices.Clone(reached), c.catalog.has)
		renamed := slices.DeleteFunc(slices.Clone(reached), func(r referent) bool { return !c.catalog.hasRenamed(r) })
		// The names that earlier versions have put into the text, or into a view whose * it reads, are in this original too.
		renamed = append(renamed, d.provenanceOf().renamed...)
		for _, r := range reached {
			if stars[r.object] != nil {
				renamed = append(renamed, c.catalog.dependent(r.object).provenanceOf().renamed...)
			}
		}
		renamed = slices.DeleteFunc(renamed, func(r referent) bool { return !c.catalog.has(r) })
		isMissed := c.hasMissed(d, referents)
		c.edit(func(c *Catalog) {
			d := c.dependent(id)
			if d == nil {
				return
			}
			c.relist(d)
			p := d.provenanceOf()
			isRepeated := slices.ContainsFunc(dropped, p.hasReleased) // An earlier author has dropped it too, and may have made it anew.
			p.released = append(p.released, dropped...)
			undoRenames(d, dropped, seen.texts)
			isUndone := slices.ContainsFunc(renamed, p.hasReleased)
			isSecond := (isRepeated || c.prefers(p.original, seen)) && c.hasAll(p.original.reached())
			if !isMissed && !isUndone && !isSecond {
				p.original = seen
			}
		})
	}
}

// prefers reports whether two originals of a text give one name to different objects, of which the first's has kept it.
// Both authors knew of the text, so the first meaning holds: see lateReferents.add.
func (c *Catalog) prefers(first, second original) bool {
	return slices.ContainsFunc(second.reached(), func(lost referent) bool {
		hasName := func(r referent) bool {
			return r.column == (ColumnID{}) && r.name == lost.name && sameName(c.nameOf(r), r.name)
		}
		return lost.column == (ColumnID{}) && c.hasRenamed(lost) && slices.ContainsFunc(first.reached(), hasName)
	})
}

func (o original) reached() []referent { return slices.Concat(o.referents, o.under) }

func (p *provenance) hasReleased(r referent) bool {
	return slices.ContainsFunc(p.released, r.isSameThing)
}

// undoRenames gives some dropped referents the names that they have in the texts which their dropper saw.
// A drop beats a concurrent RENAME, so that must leave no trace in d, whichever sorts first.
func undoRenames(d dependent, dropped []referent, seen []string) {
	for _, r := range d.provenanceOf().renamed {
		i := slices.IndexFunc(dropped, r.isSameThing)
		if i < 0 || !slices.EqualFunc(d.texts(), seen, differOnlyInNames) {
			continue
		}
		texts := d.texts()
		for n, text := range texts {
			was := tokensOf(seen[n])
			for place, now := range slices.Backward(tokensOf(text)) {
				if t := was[place]; sameName(t.text, dropped[i].name) && sameName(now.text, r.name) {
					texts[n] = texts[n][:now.at] + seen[n][t.at:t.end] + texts[n][now.end:]
				}
			}
		}
		d.setTexts(texts)
	}
}

func (c *Catalog) has(r referent) bool { return c.nameOf(r) != "" }

func (c *Catalog) hasAll(referents []referent) bool {
	return !slices.ContainsFunc(referents, func(r referent) bool { return !c.has(r) })
}

// hasRenamed reports whether a referent still exists, and has another name by now.
func (c *Catalog) hasRenamed(r referent) bool { return c.has(r) && !sameName(c.nameOf(r), r.name) }

// hasMissed reports whether the text has renamed something that an older d may name, where SQLite would not object.
// It does not check the names in UPDATE OF, and cannot know that another old thing has taken a name.
func (c *compiler) hasMissed(d dependent, referents []referent) bool {
	return !c.isNew(d.id()) && slices.ContainsFunc(c.referents[d.id()], func(was referent) bool {
		hasTakenName := func(now referent) bool {
			return now.name == was.name && now.table() == was.table() && !c.isNew(now.object) && !c.isNew(now.column)
		}
		return c.catalog.hasRenamed(was) && (firesOn(d, was) || slices.ContainsFunc(referents, hasTakenName))
	})
}

// firesOn reports whether d is a trigger that lists a column in its UPDATE OF.
func firesOn(d dependent, column referent) bool {
	t, isTrigger := d.(*Trigger)
	isListed := func(each token) bool { return mayBeName(each) && sameName(each.text, column.name) }
	return isTrigger && t.target == column.table() && slices.ContainsFunc(tokenize(t.Event), isListed)
}

// A Trial asks whether a view or trigger still means what its author meant. It does
// if SQLite compiles it to the same program on both sides, since those differ only in names.
type Trial struct {
	ID               [16]byte // of the view or the trigger
	Merged, Original TrialSide
	// Edited names the views that were dropped and created again by someone who did not know of the subject.
	// If there are any, the trial asks only whether the original's names find the same columns in the new views as in the old.
	Edited []string
	// IsWidened says that Merged is Original with more columns. The trial then asks only whether the subject still compiles.
	IsWidened bool
	// LastOrdinal is, for a trial of edits, the highest number by which the subject may name a column of a *.
	LastOrdinal int
	// IsLost says that the subject fails without being compiled. The trial then has no sides.
	IsLost bool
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
	// LaterViews names the views that the subject may use, and that its author did not know.
	// Their texts were not written for the author's names.
	LaterViews []string
}

// A TrialTrigger has the texts of a Trigger.
type TrialTrigger struct {
	Name, Event, When string
	Body              []string
}

// InFullText is Catalog.InFullText for one side of a trial.
func (s TrialSide) InFullText(name string) bool {
	return slices.ContainsFunc(s.FullTexts, func(index string) bool { return belongsTo(name, index) })
}

// Trials yields those that the catalog's views and triggers must pass. There are none unless versions under rules 1 may have changed one's text or its meaning.
func (c *Catalog) Trials(yield func(Trial) bool) {
	if len(c.dependents()) == 0 {
		return
	}
	old := c.underRules1()
	trials := append(old.openTrials(), old.positionTrials()...)
	for _, v := range old.versions {
		if v.pastTrials != nil {
			trials = append(trials, v.pastTrials()...)
		}
	}
	for _, trial := range trials {
		if c.dependent(trial.ID) != nil && !yield(trial) {
			return
		}
	}
}

// openTrials lists the trials of the views and triggers that no author has seen as they are now.
func (c *Catalog) openTrials() (trials []Trial) {
	subjects, stars := map[*Version][]dependent{}, c.starGraph()
	for _, d := range c.dependents() {
		if v := d.provenanceOf().original.version; isInDoubt(d, d.referentsIn(c), stars) {
			subjects[v] = append(subjects[v], d)
		}
	}
	for _, v := range slices.SortedFunc(maps.Keys(subjects), compareVersions) {
		known := Merge(append(slices.Clip(v.past), v))
		authors := Merge(c.versions)
		// What lay under a view that has been dropped no longer reaches any text through it.
		lasting := known.starGraph()
		maps.DeleteFunc(lasting, func(view [16]byte, _ []referent) bool { return c.dependent(view) == nil })
		for _, d := range subjects[v] {
			trials = append(trials, c.trialOfNames(d, authors, known, true))
			dropped, edited := c.droppedUnder(d, known, lasting)
			if len(dropped) > 0 {
				trials = append(trials, known.trialWithout(d.id(), dropped))
			}
			if len(edited) > 0 {
				id := d.id()
				merged, original := c.trialSide(id, c.usedBy(id), known), known.trialSide(id, known.usedBy(id), known)
				trials = append(trials, Trial{ID: id, Merged: merged, Original: original, Edited: edited, LastOrdinal: lastOrdinal(d)})
			}
		}
	}
	return slices.DeleteFunc(trials, func(t Trial) bool { return reflect.DeepEqual(t.Merged, t.Original) })
}

// trialOfNames compares d with its original. Known is the catalog of the original's version.
// Authors is a copy of c, which is given the names and the texts that known has, and serves only to be spelt.
// WithLate says that the original may use the referents that d has gained since.
func (c *Catalog) trialOfNames(d dependent, authors, known *Catalog, withLate bool) Trial {
	id := d.id()
	used := c.usedBy(id)
	maps.Copy(used, known.usedBy(id))
	users := slices.DeleteFunc(c.dependents(), func(each dependent) bool { return !used[each.id()] })
	var late map[referent]string
	if withLate {
		late = lateNames(d, users)
	}
	authors.takeNames(c, known, late)
	for _, each := range users {
		if was := known.dependent(each.id()); was != nil {
			texts := c.wrappedAs(each, was.texts(), was.referentsIn(known))
			authors.dependent(each.id()).setTexts(authors.relisted(texts, c))
		}
	}
	return Trial{ID: id, Merged: c.trialSide(id, used, known), Original: authors.trialSide(id, used, known)}
}

// droppedUnder lists what d's original names, or reaches through some stars, and was dropped by authors who did not know of d.
// A view or a full-text index can be edited only by dropping it and creating it again, so that counts as no drop. Such views are listed apart.
func (c *Catalog) droppedUnder(d dependent, known *Catalog, stars starGraph) (dropped []referent, editedViews []string) {
	p := d.provenanceOf()
	for _, r := range slices.Concat(p.original.referents, stars.under(p.original.referents)) {
		isObject := r.column == (ColumnID{})
		isEdited := isObject && known.View(r.name) != nil && c.View(r.name) != nil
		// An editor who knew of the text may have mended the view above, and lost that name to another author.
		isEditedBelow := isEdited && !slices.Contains(p.original.referents, r)
		switch {
		case c.has(r) || p.hasReleased(r) && !isEditedBelow:
		case isEdited:
			editedViews = append(editedViews, r.name)
		case isObject && indexAlike(known.FullText(r.name), c.FullText(r.name), p.original.referents):
		default:
			dropped = append(dropped, r)
		}
	}
	return dropped, editedViews
}

// indexAlike reports whether two full-text indexes exist, are of one table, and differ in no column among some referents.
func indexAlike(a, b *FullText, referents []referent) bool {
	return a != nil && b != nil && a.Table == b.Table && !slices.ContainsFunc(referents, func(r referent) bool {
		return slices.Contains(a.columns, r.column) != slices.Contains(b.columns, r.column)
	})
}

// RenameTrials is for a catalog that one migration has made of start. Before and after are the catalogs around some of its statements, or all.
// It compares each view and trigger that may name something which those have renamed with what it was before them.
// It leaves out a name that has passed to a new thing in the same place.
func (c *Catalog) RenameTrials(start, before, after *Catalog) (trials []Trial) {
	namesAtStart, namesBefore, authors := start.names(), before.names(), Merge(c.versions)
	for _, was := range before.dependents() {
		d := c.dependent(was.id())
		if d == nil {
			continue
		}
		names := namesAtStart
		if start.dependent(was.id()) == nil {
			names = namesBefore
		}
		referents := d.referentsIn(c)
		isLeftBehind := func(r referent) bool {
			isSuccessor := func(now referent) bool {
				_, isOld := names[referent{object: now.object, column: now.column}]
				return now.name == r.name && now.table() == r.table() && !isOld
			}
			return after.hasRenamed(r) && c.hasRenamed(r) && !slices.ContainsFunc(referents, isSuccessor)
		}
		if slices.ContainsFunc(was.referentsIn(before), isLeftBehind) {
			trials = append(trials, c.trialOfNames(d, authors, before, false))
		}
	}
	return trials
}

// trialWithout asks whether a view or a trigger does without some referents, which are only words that may name them.
// It does if it means the same once they are called by their ids.
func (c *Catalog) trialWithout(id [16]byte, referents []referent) Trial {
	used, without := c.usedBy(id), Merge(c.versions)
	for _, n := range slices.Concat(without.namespaces()...) {
		if used[n.thing.object] && slices.ContainsFunc(referents, n.thing.isSameThing) {
			*n.name = n.idAsName()
		}
	}
	return Trial{ID: id, Merged: without.trialSide(id, used, c), Original: c.trialSide(id, used, c)}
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

// TablesUnder lists the table with a name, or else those that the view with that name may read.
func (c *Catalog) TablesUnder(name string) []*Table {
	if t := c.Table(name); t != nil {
		return []*Table{t}
	}
	view := c.View(name)
	if view == nil {
		return nil
	}
	used := c.usedBy(view.ID)
	return slices.DeleteFunc(slices.Clone(c.Tables), func(t *Table) bool { return !used[t.ID] })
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
			side.LaterViews = append(side.LaterViews, v.Name)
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

// A naming is a thing that has a name. An index's referent has its id as the object.
type naming struct {
	name  *string
	thing referent
}

func (n naming) idAsName() string {
	if n.thing.column != (ColumnID{}) {
		return hex.EncodeToString(n.thing.column[:])
	}
	return hex.EncodeToString(n.thing.object[:])
}

// namespaces lists the columns of each table, and then the tables, indexes, views and full-text indexes.
func (c *Catalog) namespaces() (all [][]naming) {
	var objects []naming
	for _, t := range c.Tables {
		objects = append(objects, naming{&t.Name, referent{object: t.ID}})
		for i := range t.Indexes {
			if ix := &t.Indexes[i]; !ix.constraint {
				objects = append(objects, naming{&ix.Name, referent{object: ix.ID}})
			}
		}
		var columns []naming
		for _, col := range t.all {
			columns = append(columns, naming{&col.Name, referent{object: t.ID, column: col.ID}})
		}
		all = append(all, columns)
	}
	for _, v := range c.Views {
		objects = append(objects, naming{&v.Name, referent{object: v.ID}})
	}
	for _, f := range c.FullTexts {
		objects = append(objects, naming{&f.Name, referent{object: f.ID}})
	}
	return append(all, objects)
}

// names has the name of each thing in namespaces.
func (c *Catalog) names() map[referent]string {
	names := map[referent]string{}
	for _, n := range slices.Concat(c.namespaces()...) {
		names[n.thing] = *n.name
	}
	return names
}

// takeNames is for a copy of the catalog present. Each thing gets its name in known, or else its name in late if that name is free.
// Any other thing is called by its id if its present name is wanted. So is a column that a known table has gained, which could
// otherwise capture a name.
func (c *Catalog) takeNames(present, known *Catalog, late map[referent]string) {
	presentNames, wanted := present.names(), known.names()
	for _, namespace := range c.namespaces() {
		isWanted := map[string]bool{}
		for _, n := range namespace {
			isWanted[fold(wanted[n.thing])] = true
		}
		for _, n := range namespace {
			if name := late[n.thing]; wanted[n.thing] == "" && name != "" && !isWanted[name] {
				wanted[n.thing], isWanted[name] = name, true
			}
		}
		for _, n := range namespace {
			switch name := presentNames[n.thing]; {
			case wanted[n.thing] != "":
				*n.name = wanted[n.thing]
			case isWanted[fold(name)] || known.tableIDs[n.thing.table()] != nil:
				*n.name = n.idAsName()
			default:
				*n.name = name
			}
		}
	}
}

// lateNames has a name under which d, or else one of the others, has gained each referent. The keys have no names.
func lateNames(d dependent, others []dependent) map[referent]string {
	names := map[referent]string{}
	for _, each := range append(slices.Clip(others), d) {
		for _, r := range slices.Backward(each.provenanceOf().late) {
			names[referent{object: r.object, column: r.column}] = r.name
		}
	}
	return names
}
