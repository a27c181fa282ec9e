package tables

import (
	"cmp"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A key that has had several lives is judged life by life, and the lives that show are joined into its row.
//
// Those may point at other parents, and hold other UNIQUE values, than the row shows. The app's table cannot find
// such a row from the parent or the claim, so _tw_resting lists it. An entry may outlive its reason.
const (
	addResting  literal = `INSERT OR IGNORE INTO _tw_resting VALUES (?, ?)`
	getResting  literal = `SELECT child FROM _tw_resting WHERE support = ?`
	dropResting literal = `DELETE FROM _tw_resting WHERE support = ?`
	anyResting  literal = `SELECT 1 FROM _tw_resting LIMIT 1`
)

// A judgedLife is a present life with its values, by column. Only those that constraints read are filled in.
type judgedLife struct {
	*merge.Life
	values []op.Value
	// yielded has, by the id of a constraint, the ties by which the life yields to a later value.
	yielded map[[16]byte]merge.Reliance
}

// A family is the present lives of one key.
type family struct {
	census  *merge.Census
	lives   []judgedLife
	bonds   merge.Bonds
	binding []merge.Reliance // of the ties that bind
	// claimants has the lives that keep each UNIQUE value that has been asked about.
	claimants map[merge.Claim]map[op.Life]bool
}

// familyOf reads some columns, which include t.constrained, of the lives of a row. The values are void if f.own lacks a write afterwards.
func (f *fold) familyOf(t *table, key []op.Value, row *merge.Row, columns []int) *family {
	f.own.layout = t.layout
	census, err := row.Census(&f.own.archive, f.own)
	if !f.db.ok(asDamage(err)) || !f.db.ok(asDamage(census.Elect(t.judgedSlots(columns)))) {
		return &family{}
	}
	family := &family{census: census, claimants: map[merge.Claim]map[op.Life]bool{}}
	for _, life := range census.Present {
		values := make([]op.Value, len(t.Columns))
		for i, c := range t.Key {
			values[c] = key[i]
		}
		for _, c := range columns {
			values[c] = life.Value(t.slots[c], t.Columns[c].Default)
		}
		family.lives = append(family.lives, judgedLife{Life: life, values: values})
	}
	family.bonds, err = census.Bonds()
	if f.db.ok(asDamage(err)) && row.HasBonds() {
		f.db.ok(asDamage(family.findYields(t)))
	}
	return family
}

// findYields works out what the ties make of each constraint that can hide a life.
func (family *family) findYields(t *table) error {
	yielded := map[*merge.Life]map[[16]byte]merge.Reliance{}
	for _, h := range t.hiders() {
		yields, err := family.bonds.Yields(t.slotsOf(t.outsideKey(h.columns)))
		if err != nil {
			return err
		}
		for _, y := range yields {
			if yielded[y.Life] == nil {
				yielded[y.Life] = map[[16]byte]merge.Reliance{}
			}
			if yielded[y.Life][h.id] = append(yielded[y.Life][h.id], y); y.Binds {
				family.binding = append(family.binding, merge.Reliance{y})
			}
		}
	}
	for i := range family.lives {
		family.lives[i].yielded = yielded[family.lives[i].Life]
	}
	return nil
}

// fetchedFamilyOf is familyOf outside a step. It fetches the writes that it needs.
func (f *fold) fetchedFamilyOf(t *table, key []op.Value, row *merge.Row) *family {
	return f.familyFetchedBy(t, key, row, t.constrained, func(wanted []merge.Stamp) { f.fetch(wanted, math.MaxInt) })
}

func (f *fold) familyFetchedBy(t *table, key []op.Value, row *merge.Row, columns []int, fetch func([]merge.Stamp)) *family {
	f.own.wanted, f.own.lacks, f.fetched = nil, false, map[merge.Stamp][]merge.Item{}
	defer func() { f.fetched = nil }()
	if family := f.familyOf(t, key, row, columns); !f.own.lacks {
		return family
	}
	fetch(f.own.wanted)
	return f.familyOf(t, key, row, columns)
}

func (t *table) slotsOf(columns []int) (slots []int) {
	for _, c := range columns {
		slots = append(slots, t.slots[c])
	}
	return slots
}

// judgedSlots lists the slots of some columns, and of the foreign keys.
func (t *table) judgedSlots(columns []int) []int {
	slots := t.slotsOf(columns)
	for _, fk := range t.parents {
		slots = append(slots, fk.slot)
	}
	return slots
}

// relinkLives is relink for a divided row. It also sets o.values. If o.wanted is then set, the row is void.
func (f *fold) relinkLives(t *table, o *outcome, row *merge.Row) {
	m := f.own
	m.wanted, m.lacks, m.sampler.isOn = nil, false, true
	defer func() {
		o.samples = append(o.samples, m.sampler.stop()...)
		if m.lacks {
			o.wanted = slices.Concat(o.needed, m.wanted)
		}
	}()
	if f.relinkNewcomers(t, o, row) || m.lacks {
		return
	}
	family := f.familyOf(t, o.primary, row, t.constrained)
	if m.lacks || f.db.err != nil {
		return
	}
	shown := f.judgeLives(t, o.key, row, family)
	var members []*merge.Life
	for _, life := range shown {
		members = append(members, life.Life)
	}
	// A reference that named no live insert may now name one of a hidden life.
	mayHaveLostStrays := row.NeedsJoin() && len(shown) < len(family.lives)
	if row.Shown = len(shown) > 0; !row.Shown {
		members = family.census.Latest()
	}
	hasLeft, hasCome, err := row.Join(family.census, members)
	f.db.ok(asDamage(err))
	f.forgetStanding(o.key)
	delete(f.named, o.key)
	if hasLeft || mayHaveLostStrays {
		o.shift.Lost = merge.Kinds{Cascading: true, Plain: true}
	}
	o.shift.Gained = o.shift.Gained || hasLeft || hasCome
	if row.Shown && !m.lacks {
		o.values = t.values(o.values, o.primary, row)
		f.setNulled(t, row, shown)
		f.noteResting(t, o, shown)
	}
	if hasSkippedStates := hasCome || o.recheck || o.first != 0 && f.edits[o.first-1].next != 0; len(shown) > 1 && hasSkippedStates && !m.lacks {
		f.noteFormerSupports(t, o.key, row, shown)
	}
}

// judgeLives lists those of a family's lives that show.
func (f *fold) judgeLives(t *table, key string, row *merge.Row, family *family) (shown []judgedLife) {
	isHidden, reliances := map[*merge.Life]bool{}, slices.Clip(family.binding)
	for _, life := range family.lives {
		isLost := func(u unique) bool { return f.lifeHasLost(t, u, key, family, life) }
		judged := life.subject(key, row)
		judged.reliances = &reliances
		if row.Parted.Has(life.Name) || !f.judgeRow(t, judged, isLost) {
			isHidden[life.Life] = true
		}
	}
	merge.HideFollowers(reliances, isHidden)
	return slices.DeleteFunc(slices.Clone(family.lives), func(life judgedLife) bool { return isHidden[life.Life] })
}

func (life judgedLife) subject(key string, row *merge.Row) subject {
	return subject{key: key, row: row, child: life, values: life.values, yielded: life.yielded}
}

// relinkNewcomers judges only the lives of the step's inserts, and reports whether that has settled the row.
//
// Inserts that follow all writes to the row's constrained cells give their own lives those cells, and change no other life's.
// So they are judged as if the key had no other writes. If all show, the row was right to take them.
func (f *fold) relinkNewcomers(t *table, o *outcome, row *merge.Row) bool {
	if o.recheck || o.updatesLinks || !row.Shown || row.NeedsJoin() || !row.HasSeveralMembers() || row.HasOrphans() || row.HasBonds() {
		return false
	}
	if slices.ContainsFunc(t.constrained, func(c int) bool { return row.OutlastsInsert(t.slots[c]) }) {
		return false
	}
	var former, newcomers merge.Row
	if len(t.constrained) > 0 { // Nothing else is read of the former row.
		f.db.ok(asDamage(former.Decode(o.stored)))
	}
	for n := o.first; n != 0; n = f.edits[n-1].next {
		e := &f.edits[n-1]
		if e.verb != op.Insert || e.action&apply == 0 {
			continue
		}
		hasLaterWrite := func(c int) bool {
			return former.LastInsert().After(e.write, f.own) || former.Winner(t.slots[c]).After(e.write, f.own)
		}
		if slices.ContainsFunc(t.constrained, hasLaterWrite) {
			return false
		}
		f.own.edit(&newcomers, e, record|apply)
	}
	family := f.familyOf(t, o.primary, &newcomers, t.constrained)
	if f.own.lacks || len(f.judgeLives(t, o.key, row, family)) < len(family.lives) {
		return false
	}
	if len(family.lives) > 0 {
		f.setNulled(t, row, family.lives)
		f.noteResting(t, o, append(family.lives, judgedLife{values: t.values(nil, o.primary, &former)}))
	}
	return true
}

// lifeHasLost reports whether a life has a UNIQUE value that its own claims do not keep.
func (f *fold) lifeHasLost(t *table, u unique, key string, family *family, life judgedLife) bool {
	claim, has := merge.ClaimOf(u.Unique, life.values)
	if !has {
		return false
	}
	if family.claimants[claim] == nil {
		state := f.parentRow(claimKey(claim))
		if ownerOf(state) != key {
			return true
		}
		if isLastClaim(state, life, t.claimSlot(u)) {
			return false
		}
		claimants, err := family.census.Claimants(state, t.claimSlot(u))
		f.db.ok(asDamage(err))
		family.claimants[claim] = claimants
	}
	return !family.claimants[claim][life.Name]
}

// claimSlot is a slot that every claim of a constraint writes.
func (t *table) claimSlot(u unique) int {
	if c := t.cellColumn(u.Columns); c >= 0 {
		return t.slots[c]
	}
	return merge.Existence
}

// A claimant is a life, or a row that is one life.
type claimant interface {
	Winner(slot int) merge.Stamp
	LastInsert() merge.Stamp
}

// isLastClaim reports whether a claimant has its value from the last claim to that.
func isLastClaim(claim *merge.Row, c claimant, slot int) bool {
	last := c.LastInsert()
	if slot != merge.Existence {
		last = c.Winner(slot)
	}
	return claim.Winner(merge.OwnerSlot) == merge.ClaimStamp(last)
}

// hasMadeLastClaims reports whether a row that is one life owes none of its UNIQUE values to another life of its key.
func (f *fold) hasMadeLastClaims(t *table, o *outcome, row *merge.Row) bool {
	return !slices.ContainsFunc(t.uniques, func(u unique) bool {
		claim, has := merge.ClaimOf(u.Unique, o.values)
		return has && !isLastClaim(f.parentRow(claimKey(claim)), row, t.claimSlot(u))
	})
}

// cellColumn is one of some columns that is outside the primary key, or -1.
func (t *table) cellColumn(columns []int) int {
	if i := slices.IndexFunc(columns, func(c int) bool { return t.Columns[c].Cell >= 0 }); i >= 0 {
		return columns[i]
	}
	return -1
}

// setNulled has a foreign key read NULL if it does so in every life that has the value which the row shows.
func (f *fold) setNulled(t *table, row *merge.Row, shown []judgedLife) {
	for _, fk := range t.parents {
		if !fk.Nulls() {
			continue
		}
		slot := t.slots[t.cellColumn(fk.Columns)]
		last := slices.MaxFunc(shown, func(a, b judgedLife) int { return a.Winner(slot).Compare(b.Winner(slot), f.own) }).Winner(slot)
		holds := func(life judgedLife) bool { return life.Winner(slot) == last && !life.Nulled(fk.slot) }
		row.SetNulled(fk.slot, !slices.ContainsFunc(shown, holds))
	}
}

// A hider is a constraint that can hide a row: a foreign key, a UNIQUE constraint or a filter.
type hider struct {
	id      [16]byte
	ground  op.Ground
	columns []int
	// At most one of these is set.
	fk     *foreignKey
	unique *schema.Unique
}

func (t *table) hiders() (hiders []hider) {
	for _, fk := range t.parents {
		if !fk.Nulls() {
			hiders = append(hiders, hider{id: fk.ID, ground: op.GroundOf(fk.ID), columns: fk.Columns, fk: fk})
		}
	}
	for _, u := range t.uniques {
		if u.nulls == nil {
			hiders = append(hiders, hider{id: u.ID, ground: op.GroundOf(u.ID), columns: u.Columns, unique: u.Unique})
		}
	}
	for _, filter := range t.Filters {
		hiders = append(hiders, hider{id: filter.ID, ground: filter.Ground, columns: filter.Columns})
	}
	return hiders
}

// support is the key of the parent or the claim without which the constraint would hide a row with these values. It is empty if there is none.
func (h hider) support(values []op.Value) string {
	if h.fk != nil {
		if key, points := h.fk.parentKey(nil, values); points {
			return string(key)
		}
	} else if h.unique != nil {
		if claim, has := merge.ClaimOf(h.unique, values); has {
			return claimKey(claim)
		}
	}
	return ""
}

// outsideKey lists those of some columns that are outside the primary key.
func (t *table) outsideKey(columns []int) []int {
	return slices.DeleteFunc(slices.Clone(columns), func(c int) bool { return t.Columns[c].Cell < 0 })
}

// noteResting lists a row under each support on which its lives disagree.
func (f *fold) noteResting(t *table, o *outcome, shown []judgedLife) {
	if len(shown) == 1 {
		return
	}
	for _, h := range t.hiders() {
		own := h.support(o.values)
		for _, life := range shown {
			if support := h.support(life.values); support != own {
				f.rest(o.key, support)
				f.rest(o.key, own)
			}
		}
	}
}

// noteFormerSupports lists a row of several lives under the supports that its latest writes have given it, if any constrained cell has
// been written again. Should that prove a thief's doing, the lives are back on those supports, and need a tie for each that has been lost.
func (f *fold) noteFormerSupports(t *table, key string, row *merge.Row, shown []judgedLife) {
	const mostWrites, mostSupports = 64, 256
	slots := t.slotsOf(t.constrained)
	if !t.HasBonds() || !slices.ContainsFunc(shown, func(life judgedLife) bool { return life.IsRewritten(slots) }) {
		return
	}
	writes, err := row.History(&f.own.archive, f.own, mostWrites)
	f.db.ok(asDamage(err))
	noted := 0
	f.kept = cmp.Or(f.kept, new(keptOps)) // The rows of one large operation may all come here.
	f.eachSupport(key, slices.DeleteFunc(writes, func(w merge.Stamp) bool { return w.Pos >= firstProvisional }), func(support string, exists bool) bool {
		if exists {
			f.rest(key, support)
		}
		noted++
		return noted < mostSupports
	})
}

// rest lists a row under a support, unless that is empty.
func (f *fold) rest(row, support string) {
	if support != "" {
		f.db.exec(addResting, blobOf(support), blobOf(row))
		f.hasResting = true
	}
}

// restingOn lists the rows whose lives may disagree about a parent or a claim.
func (f *fold) restingOn(support string) (rows []string) {
	if f.hasResting {
		f.db.each(getResting, func(s *sqlite3.Stmt) { rows = append(rows, string(s.ColumnRawBlob(0))) }, blobOf(support))
	}
	return rows
}

// recheckResting rechecks the rows that are listed under a support. Those that still rest on it are listed again.
func (f *fold) recheckResting(support string) {
	rows := f.restingOn(support)
	for _, key := range rows {
		f.revisit(touch{key: key, recheck: true})
	}
	if len(rows) > 0 {
		f.db.exec(dropResting, blobOf(support))
	}
}
