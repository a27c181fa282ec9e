package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A transaction that changes the schema holds the write lock, and most such go on to write only a tool's own list of migrations.
// So in a large database the fork's tables become makeshifts, which are closed to the client. The first statement that needs one has them all finished.

// A shaping is how a fork's tables stand. It is immutable.
type shaping struct {
	catalog    *schema.Catalog          // the schema that they fit
	makeshifts map[schema.TableID]Shape // those that fit it only as a makeshift
	unready    *Unready
}

// setShaping must follow each change of the fork's tables, and each taking back of one.
func (s *Scratch) setShaping(to shaping) {
	s.shaped, s.conn.catalog, s.conn.unready = to, to.catalog, to.unready
}

// reshape brings the fork's tables up to the transaction's schema. It waits for the next
// statement that uses them, since often there is none.
func (s *Scratch) reshape() error {
	if s.shaped.catalog == s.catalog {
		return nil
	}
	return s.reshapeTables(s.version.Pages.Bytes() >= limit.StandInBytes)
}

// despiteMakeshifts runs work, and again on finished tables if it needs one that is a makeshift.
func (s *Scratch) despiteMakeshifts(ctx context.Context, work func() error) error {
	if err := work(); !errors.Is(err, ErrRebuilding) || len(s.shaped.makeshifts) == 0 {
		return err
	}
	if err := s.own(ctx, func() error { return s.reshapeTables(false) }); err != nil {
		return err
	}
	return work()
}

// A reshaper takes one table from the fork's schema to the transaction's.
type reshaper struct {
	shape     Shape
	makeshift *Makeshift // or nil
	fill      string     // the script that puts the rows back, if they have been set aside
}

func (s *Scratch) reshapeTables(mayImprovise bool) error {
	c, to := s.conn, s.catalog
	c.swollen, s.spoiled = true, true
	if err := errors.Join(DropDerived(c.db.Conn), c.db.Enforce(false)); err != nil {
		return err
	}
	if s.remade == nil {
		s.remade = map[schema.TableID]bool{}
	}
	reshapers := map[schema.TableID]*reshaper{}
	for _, old := range s.shaped.catalog.Tables {
		r, err := s.shed(old, to.TableByID(old.ID), mayImprovise)
		if err != nil {
			return err
		}
		reshapers[old.ID] = r
	}
	next := shaping{catalog: to, makeshifts: map[schema.TableID]Shape{}}
	for _, t := range to.Tables {
		r := reshapers[t.ID]
		if r == nil {
			r = new(reshaper)
		}
		if err := r.complete(c, t); err != nil {
			return err
		}
		if r.makeshift != nil {
			next.addMakeshift(t, r.shape)
		}
	}
	c.catalog = to
	if err := errors.Join(c.db.Enforce(true), createViewsAndTriggers(c.db.Conn, to), feedPrivateFullTexts(c.db.Conn, to)); err != nil {
		return err
	}
	s.setShaping(next)
	s.spoiled = false
	return nil
}

func (s *shaping) addMakeshift(t *schema.Table, shape Shape) {
	if s.unready == nil {
		s.unready = &Unready{Closed: map[schema.TableID]bool{}, Gaps: map[schema.TableID]schema.Gaps{}}
	}
	s.makeshifts[t.ID], s.unready.Closed[t.ID] = shape, true
	s.unready.Note(t, &shape)
}

// shed is the first half of a table's change. Next is nil if the table is dropped.
func (s *Scratch) shed(old, next *schema.Table, mayImprovise bool) (r *reshaper, err error) {
	db := s.conn.db.Conn
	r = new(reshaper)
	if r.shape, err = s.shapeOf(old); err != nil {
		return nil, err
	}
	if next == nil {
		return r, r.shape.Abandon(db)
	}
	if mayImprovise && !r.shape.Fits(next) {
		if r.makeshift, err = r.shape.Makeshift(db, next); err != nil {
			return nil, err
		}
	}
	if r.makeshift != nil {
		return r, r.makeshift.Shed(db)
	}
	loose := r.shape.Loose
	_, canRead, err := r.shape.gapsFor(db, next)
	if err == nil && !canRead {
		s.remade[old.ID] = true
		r.fill, err = s.conn.setAside(old, next)
	}
	if err == nil {
		err = r.shape.Shed(db, next)
	}
	r.shape.Loose = loose
	return r, err
}

// shapeOf is what the fork has of a table. The caller may change the result.
func (s *Scratch) shapeOf(t *schema.Table) (Shape, error) {
	if shape, isMakeshift := s.shaped.makeshifts[t.ID]; isMakeshift {
		return shape.clone(), nil
	}
	var marks Result
	err := s.conn.runOwn(&marks, "SELECT 1 FROM main.sqlite_schema WHERE name = ?", op.Text(t.LooseMark()))
	return shapeOf(t, len(marks.Rows) > 0), err
}

func (r *reshaper) complete(c *conn, t *schema.Table) error {
	if r.makeshift != nil {
		return r.makeshift.Complete(c.db.Conn)
	}
	var filling error
	err := r.shape.Complete(c.db.Conn, t, func() { filling = c.db.Exec(r.fill) })
	return errors.Join(err, filling)
}

// setAside copies a table's rows, and gives the script that puts them into its next state.
func (c *conn) setAside(old, next *schema.Table) (fill string, err error) {
	var sources, targets []string
	for i, column := range next.Columns {
		value := literal(column.Default)
		if was := old.ColumnByID(column.ID); was >= 0 {
			value = "+" + Quote(old.Columns[was].Name)
		}
		sources, targets = append(sources, fmt.Sprintf("%s AS c%d", value, i)), append(targets, Quote(column.Name))
	}
	aside := "main._tw_aside_" + old.ID.String()
	fill = fmt.Sprintf("INSERT INTO main.%s (%s) SELECT * FROM %s; DROP TABLE %[3]s", Quote(next.Name), strings.Join(targets, ", "), aside)
	return fill, c.db.Exec(fmt.Sprintf("CREATE TABLE %s AS SELECT %s FROM main.%s", aside, strings.Join(sources, ", "), Quote(old.Name)))
}
