package decide

import (
	"cmp"
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// layouts remembers the layout of each catalog. It is for one goroutine at a time.
type layouts map[*schema.Catalog]*decided.Layout

func (known *layouts) of(c *schema.Catalog) *decided.Layout {
	l, isKnown := (*known)[c]
	if !isKnown {
		if *known == nil {
			*known = layouts{}
		}
		l = decided.LayoutOf(c)
		(*known)[c] = l
	}
	return l
}

// A reader picks out of a snapshot's log what bears on one log of decisions.
type reader struct {
	snapshot *replica.Snapshot
	present  *decided.Layout
	scratch  *scratch
}

// A scratch is what one goroutine keeps from one operation to the next.
type scratch struct {
	layouts layouts
	changes []op.RawChange
}

// A reading is what one operation means to an audit.
type reading struct {
	signed
	layout *decided.Layout // of the operation's own catalog; nil unless that has the present log of decisions
	groups map[string][]row
	// beganMs is the earlier of when the operation was signed, by its signer's clock, and when it arrived.
	beganMs       int64
	changesGrants bool // It is a revocation or a withdrawal.
}

// stretch is how many operations one goroutine reads at a time.
const stretch = 8192

// readFrom visits the operations that mean something, in order, from a position to the snapshot's end.
// A device that has just started must read its whole log, and does so on all its cores.
func (r reader) readFrom(ctx context.Context, from replica.Pos, visit func(reading)) error {
	for end := r.snapshot.Position(); from <= end; {
		stretches := make([][]reading, min(runtime.GOMAXPROCS(0), int((end-from)/stretch+1)))
		var others errgroup.Group
		for i := 1; i < len(stretches); i++ {
			other, first := reader{r.snapshot, r.present, new(scratch)}, from+replica.Pos(i)*stretch
			others.Go(func() error { return other.readStretch(first, &stretches[i]) })
		}
		if err := cmp.Or(r.readStretch(from, &stretches[0]), others.Wait(), ctx.Err()); err != nil {
			return err
		}
		for _, each := range slices.Concat(stretches...) {
			visit(each)
		}
		from += replica.Pos(len(stretches)) * stretch
	}
	return nil
}

func (r reader) readStretch(from replica.Pos, into *[]reading) error {
	for p, record := range r.snapshot.Log().Skim(from, min(from+stretch-1, r.snapshot.Position())) {
		found, err := r.read(p, record.Record)
		if err != nil {
			return err
		}
		if found.groups != nil || found.changesGrants {
			*into = append(*into, found)
		}
	}
	return nil
}

func (r reader) readAt(p replica.Pos) (reading, error) {
	record, err := r.snapshot.Log().Read(p)
	if err != nil {
		return reading{}, err
	}
	return r.read(p, record)
}

func (r reader) read(p replica.Pos, record oplog.Record) (found reading, _ error) {
	log := r.snapshot.Log()
	catalog, err := r.snapshot.View().CatalogOf(log, p)
	if err != nil {
		return found, err
	}
	l := r.scratch.layouts.of(catalog)
	if catalog == nil {
		return found, nil
	} else if l != nil && l.ID != r.present.ID {
		l = nil
	}
	// Most operations write only ordinary tables, which shows without decoding a value.
	_, changes, err := op.AppendSplit(r.scratch.changes[:0], record.Seq, record.Rest)
	if r.scratch.changes = changes; err != nil || len(changes) > 0 && !mayBearOn(catalog, l, r.present, changes) {
		return found, err
	}
	signedMs, body, err := op.ReadBody(record.Seq, record.Rest)
	if err != nil {
		return found, err
	}
	found.changesGrants = body.Kind() == op.KindRevocation || body.Kind() == op.KindWithdrawal
	if found.groups = rowsByGroup(catalog, l, r.present, op.RowsOf(body)); found.groups != nil {
		found.signed, found.layout = signed{p, log.ID(p), log.KeyOf(record.Author)}, l
		found.beganMs = min(signedMs, record.Received)
	}
	return found, nil
}

func mayBearOn(catalog *schema.Catalog, own, present *decided.Layout, changes []op.RawChange) bool {
	for i := range changes {
		table := catalog.TableByNumber(changes[i].Table)
		if present.Table(table) != nil || table.ID == present.CallsID || own != nil && (own.Table(table) != nil || decided.IsOwnTable(table.Name)) {
			return true
		}
	}
	return false
}

// A row is a change to one of decided.OwnTables, or to a decided table.
type row struct {
	*op.Change
	table *schema.Table
	// own says which of decided.OwnTables the table is, or is empty.
	own string
	// isDecided says that the change needed a procedure under its own catalog.
	isDecided bool
	// lateParts is set if the change needed none, and would now.
	lateParts []decided.Part
}

// value is NULL if the change neither names nor sets the column.
func (r row) value(column string) op.Value {
	number := r.table.Column(column)
	if place := slices.Index(r.table.Key, number); place >= 0 {
		return r.Key[place]
	}
	if i := slices.IndexFunc(r.Sets, func(s op.Set) bool { return s.Column == number }); i >= 0 {
		return r.Sets[i].Value
	}
	return op.Value{}
}

func (r row) text(column string) string { return r.value(column).Text() }
func (r row) int(column string) int64   { return r.value(column).Int() }
func (r row) call() call                { return call{r.text("caller"), r.text("id")} }

func (r row) content() content { return content{r.text("name"), r.text("args")} }

func (r row) decision() decision {
	return decision{r.call(), r.content(), r.int("turn"), r.text("outcome")}
}

func (r row) term(by reading) term {
	return term{signed: by.signed, beganMs: by.beganMs, number: r.int("term"), decider: r.key("decider"), witness: r.key("witness"), after: r.int("after_turn")}
}

// key is zero, which is no device's, if a liar has written something else.
func (r row) key(column string) op.Key {
	k, _ := op.ParseKey(r.text(column))
	return k
}

func (r row) inserts(table string) bool { return r.Verb == op.Insert && r.own == table }

// rowsByGroup is nil for the changes of an operation that has nothing to do with procedures. Own is the layout of the catalog, and may be nil.
func rowsByGroup(catalog *schema.Catalog, own, present *decided.Layout, changes op.Rows) (groups map[string][]row) {
	for i := range changes {
		r := row{Change: &changes[i], table: catalog.TableByNumber(changes[i].Table)}
		var name string
		switch parts := present.GuardedParts(r.table, r.Change); {
		case r.Settles != 0: // A settlement's marker writes nothing.
			continue
		case own != nil && own.Table(r.table) != nil && !own.Table(r.table).IsOpen(r.table, r.Change):
			name, r.isDecided = own.Table(r.table).GroupOf(r.Key), true
		case r.table.ID == present.CallsID:
			name, r.own = r.Key[0].Text(), decided.Calls
		case own != nil && decided.IsOwnTable(r.table.Name):
			name, r.own = r.Key[0].Text(), r.table.Name
		case len(parts) > 0:
			name, r.lateParts = present.Table(r.table).GroupOf(r.Key), parts
		default:
			continue
		}
		if groups == nil {
			groups = map[string][]row{}
		}
		groups[name] = append(groups[name], r)
	}
	return groups
}
