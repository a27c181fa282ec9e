package enrol

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A replacement writes the new device's key in place of the lost one's, in each column that a policy
// compares with author(). If that column is in a primary key, the rows that point at it must change in
// the same transaction. So the unit of work is a set of cells that foreign keys tie together.

// A keyColumn is a column that may hold the lost device's key.
type keyColumn struct {
	table  *schema.Table
	number int
}

func (c keyColumn) quoted() string { return sandbox.Quote(c.table.Columns[c.number].Name) }

// A keyReference says that one such column points at another, as part of a foreign key.
type keyReference struct {
	child, parent keyColumn
	foreignKey    *schema.ForeignKey
}

// A keyCell is one row's value in such a column.
type keyCell struct {
	keyColumn
	row string // the encoding of its primary key
}

// A handover moves rows from one key to another.
type handover struct {
	host       Host
	logger     *slog.Logger
	from, to   op.Value
	columns    []keyColumn // children before their parents, so that no ON UPDATE action finds a child left
	references []keyReference
}

func (in *Inviter) newHandover(from, to op.Key) *handover {
	latest := in.host.Latest()
	catalog := latest.View().Catalog
	latest.Release()
	h := &handover{host: in.host, logger: in.logger, from: op.Text(from.String()), to: op.Text(to.String())}
	seen := map[keyColumn]bool{}
	for _, table := range catalog.Tables {
		for _, number := range table.OwnerColumns() {
			h.addColumn(catalog, keyColumn{table, number}, seen)
		}
	}
	return h
}

// handOver gives a new device the rows that the policies reserve for a lost one,
// by ordinary writes. Repeating it does no harm until the new device has written.
func (in *Inviter) handOver(ctx context.Context, from, to op.Key) error {
	h := in.newHandover(from, to)
	tied := unionFind[keyColumn]{}
	for _, r := range h.references {
		tied.join(r.child, r.parent)
	}
	for _, columns := range tied.partition(h.columns) {
		if err := h.moveColumns(ctx, columns); err != nil {
			return fmt.Errorf("handing over the rows of %s: %w", columns[len(columns)-1].table.Name, err)
		}
	}
	return nil
}

// tablesLeft names the tables in which some row has the lost key.
func (h *handover) tablesLeft(ctx context.Context) (names []string, _ error) {
	for _, c := range h.columns {
		left, err := h.query(ctx, fmt.Sprintf("SELECT 1 FROM %s WHERE %s = ? LIMIT 1", sandbox.Quote(c.table.Name), c.quoted()))
		if err != nil {
			return nil, err
		}
		if len(left) > 0 && !slices.Contains(names, c.table.Name) {
			names = append(names, c.table.Name)
		}
	}
	return names, nil
}

// checkFollowsAll fails if this device does not follow a group of a successor's rights, or has yet to fetch it from another member. A handover would miss rows there.
func (in *Inviter) checkFollowsAll(rights []invite.Right, successor op.Key) (err error) {
	hasOwnedRows := func(t *schema.Table) bool { return t.PartitionColumn() >= 0 && len(t.OwnerColumns()) > 0 }
	in.host.Inspect(func(r *replica.Replica) {
		view, unseen := r.Ledger.View(), r.Ledger.Desk().GroupsUnseen()
		isLacking := func(right invite.Right) bool {
			mayHaveMore := func(group string) bool {
				return view.Catalog.Covers(right.Scope, group) && hasOtherReader(view, group, in.key, successor)
			}
			return !view.Following.Has(right.Scope) || slices.ContainsFunc(unseen, mayHaveMore)
		}
		if slices.ContainsFunc(rights, isLacking) && slices.ContainsFunc(view.Catalog.Tables, hasOwnedRows) {
			err = invite.ErrUnfollowed
		}
	})
	return err
}

// hasOtherReader reports whether any member but some may read a group.
func hasOtherReader(view ledger.View, group string, but ...op.Key) bool {
	isOther := func(k op.Key) bool { return k != op.Key{} && !slices.Contains(but, k) }
	for g := range view.Grants() {
		if g.Status == authority.Live && isOther(g.Key) && view.Catalog.Covers(g.Scope, group) {
			return true
		}
	}
	return slices.ContainsFunc(view.Catalog.Founders().Keys, isOther)
}

// addColumn adds a column, after all that point at it.
func (h *handover) addColumn(catalog *schema.Catalog, c keyColumn, seen map[keyColumn]bool) {
	if seen[c] {
		return
	}
	seen[c] = true
	place := slices.Index(c.table.Key, c.number)
	for _, table := range catalog.Tables {
		for i := range table.ForeignKeys {
			if foreignKey := &table.ForeignKeys[i]; place >= 0 && foreignKey.Parent == c.table.ID {
				child := keyColumn{table, foreignKey.Columns[place]}
				h.references = append(h.references, keyReference{child, c, foreignKey})
				h.addColumn(catalog, child, seen)
			}
		}
	}
	h.columns = append(h.columns, c)
}

// moveColumns moves all the cells of some columns at once. If that is refused it takes each set of tied cells
// by itself, since a row that this device may not change must not hold up the rest, and one write cannot span groups.
func (h *handover) moveColumns(ctx context.Context, columns []keyColumn) error {
	var updates []sandbox.Statement
	for _, c := range columns {
		updates = append(updates, h.update(c, nil, nil))
	}
	if err := h.execute(ctx, updates); !isRefusal(err) {
		return err
	}
	var cells []keyCell
	rows := map[keyCell][]op.Value{}
	for _, c := range columns {
		sql := fmt.Sprintf("SELECT %s FROM %s AS c WHERE %s = ?", selectKey("c", c.table), sandbox.Quote(c.table.Name), c.quoted())
		owned, err := h.query(ctx, sql)
		if err != nil {
			return err
		}
		for _, row := range owned {
			cell := cellAt(c, row)
			cells, rows[cell] = append(cells, cell), row
		}
	}
	tied, err := h.tiesAmong(ctx, columns)
	if err != nil {
		return err
	}
	for _, set := range tied.partition(cells) {
		var alone, withFellows []sandbox.Statement
		for _, cell := range set {
			alone = append(alone, h.update(cell.keyColumn, rows[cell], nil))
			withFellows = append(withFellows, h.update(cell.keyColumn, rows[cell], h.fellowsOf(cell.keyColumn)))
		}
		err := h.execute(ctx, alone)
		if errors.Is(err, schema.ErrConstraint) { // A CHECK may tie a cell to another of its row.
			err = h.execute(ctx, withFellows)
		}
		if isRefusal(err) {
			h.logger.Warn("a row stays with the device that was replaced", "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// tiesAmong joins each cell of some columns that holds the lost key to the cell that it points at.
func (h *handover) tiesAmong(ctx context.Context, columns []keyColumn) (unionFind[keyCell], error) {
	tied := unionFind[keyCell]{}
	for _, r := range h.references {
		if !slices.Contains(columns, r.child) {
			continue
		}
		child, parent := r.child.table, r.parent.table
		var matches []string
		for place, number := range r.foreignKey.Columns {
			matches = append(matches, fmt.Sprintf("p.%s = c.%s", keyColumn{parent, parent.Key[place]}.quoted(), keyColumn{child, number}.quoted()))
		}
		pairs, err := h.query(ctx, fmt.Sprintf("SELECT %s, %s FROM %s AS c JOIN %s AS p ON %s WHERE c.%s = ?",
			selectKey("c", child), selectKey("p", parent), sandbox.Quote(child.Name), sandbox.Quote(parent.Name),
			strings.Join(matches, " AND "), r.child.quoted()))
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			tied.join(cellAt(r.child, pair[:len(child.Key)]), cellAt(r.parent, pair[len(child.Key):]))
		}
	}
	return tied, nil
}

// fellowsOf lists the other columns of a table that may hold the lost key, and that no foreign key ties to other rows.
func (h *handover) fellowsOf(c keyColumn) []keyColumn {
	return slices.DeleteFunc(slices.Clone(h.columns), func(other keyColumn) bool {
		isTied := slices.ContainsFunc(h.references, func(r keyReference) bool { return r.child == other || r.parent == other })
		return other.table != c.table || other == c || isTied
	})
}

// update moves a column's cell in the row with that primary key, or in every row if that is nil.
// Any of some other columns that hold the lost key move in the same statement.
func (h *handover) update(c keyColumn, row []op.Value, fellows []keyColumn) sandbox.Statement {
	assignments := c.quoted() + " = ?1"
	for _, other := range fellows {
		assignments += fmt.Sprintf(", %s = iif(%[1]s = ?2, ?1, %[1]s)", other.quoted())
	}
	s := sandbox.Statement{
		SQL:    fmt.Sprintf("UPDATE %s SET %s WHERE %s = ?2", sandbox.Quote(c.table.Name), assignments, c.quoted()),
		Params: []op.Value{h.to, h.from},

		MovesCounts: true,
		Reconciles:  true, // No ON CONFLICT clause may displace a row of the successor's.
	}
	for _, moved := range h.columns {
		s.MovesWith = append(s.MovesWith, moved.table.Name)
	}
	for place, value := range row {
		moved := value
		if value == h.from {
			moved = h.to // Another of the row's cells may have moved already.
		}
		s.SQL += fmt.Sprintf(" AND %s IN (?, ?)", keyColumn{c.table, c.table.Key[place]}.quoted())
		s.Params = append(s.Params, value, moved)
	}
	return s
}

// execute runs some updates as one transaction, which checks foreign keys only at its end.
func (h *handover) execute(ctx context.Context, updates []sandbox.Statement) error {
	deferral := []sandbox.Statement{{SQL: "PRAGMA defer_foreign_keys = ON"}}
	_, err := h.host.Execute(ctx, append(deferral, updates...), nil, "")
	return err
}

// query runs SQL whose one parameter is the lost key.
func (h *handover) query(ctx context.Context, sql string) ([][]op.Value, error) {
	return h.host.Rows(ctx, sandbox.Statement{SQL: sql, Params: []op.Value{h.from}})
}

// isRefusal reports whether a write has failed for what it would do, so that a smaller one may succeed.
func isRefusal(err error) bool {
	return errors.Is(err, schema.ErrForbidden) || errors.Is(err, schema.ErrConstraint) || errors.Is(err, op.ErrTooLarge) ||
		errors.Is(err, ledger.ErrCrossPartition)
}

// selectKey lists the primary key's columns of a table that has that alias.
func selectKey(alias string, t *schema.Table) string {
	var names []string
	for _, number := range t.Key {
		names = append(names, alias+"."+keyColumn{t, number}.quoted())
	}
	return strings.Join(names, ", ")
}

func cellAt(c keyColumn, row []op.Value) keyCell {
	var encoded []byte
	for _, value := range row {
		encoded = op.AppendValue(encoded, value)
	}
	return keyCell{c, string(encoded)}
}

// A unionFind maps each item to another of its set. The item that stands for a set has no entry.
type unionFind[T comparable] map[T]T

func (u unionFind[T]) find(item T) T {
	next, hasNext := u[item]
	if !hasNext {
		return item
	}
	u[item] = u.find(next)
	return u[item]
}

func (u unionFind[T]) join(a, b T) {
	a, b = u.find(a), u.find(b)
	if a != b {
		u[a] = b
	}
}

// partition divides some items into their sets, and keeps their order within each.
func (u unionFind[T]) partition(items []T) (sets [][]T) {
	places := map[T]int{}
	for _, item := range items {
		root := u.find(item)
		if _, isSeen := places[root]; !isSeen {
			places[root] = len(sets)
			sets = append(sets, nil)
		}
		sets[places[root]] = append(sets[places[root]], item)
	}
	return sets
}
