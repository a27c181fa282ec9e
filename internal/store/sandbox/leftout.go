package sandbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/wordroom"
)

// A full-text index leaves out a row that has too many different words: see schema.FitsFunction.
// A client may not write such a row, nor search an index while other devices' writes have made one.

const tooManyWords = "more different words, or more text, than a full-text index has memory for"

// requireFit is schema.FitsFunction for a client's connection.
func requireFit(args []op.Value) (op.Value, error) {
	fits, err := wordroom.Fits(args)
	if err == nil && !fits {
		err = fmt.Errorf("%w: a row would have %s; shorten its texts, or divide them among rows", op.ErrTooLarge, tooManyWords)
	}
	return op.Int(1), err
}

// searchedBy lists the full-text indexes that a plan names, by itself or through its views and triggers.
func (c *conn) searchedBy(sql string) (indexes []*schema.FullText) {
	if c.isOutline || len(c.catalog.FullTexts) == 0 {
		return nil
	}
	for _, text := range c.textsOf(sql) {
		for _, name := range tableNames(slices.Collect(tokens(text))) {
			if f := c.catalog.FullText(name); f != nil && !slices.Contains(indexes, f) {
				indexes = append(indexes, f)
			}
		}
	}
	return indexes
}

// textsOf lists the statement that has just been compiled, and the parts of the views and triggers that it goes into.
func (c *conn) textsOf(sql string) []string {
	texts := []string{sql}
	for _, name := range c.within {
		if v := c.catalog.View(name); v != nil {
			texts = append(texts, v.Rest)
		}
		if t := c.catalog.Trigger(name); t != nil {
			texts = append(append(texts, t.When), withoutFeeds(c.catalog, t)...)
		}
	}
	return texts
}

// refuseIfLeftOut fails if an index lacks a row of its table, since a search would miss the row.
func (c *conn) refuseIfLeftOut(f *schema.FullText) error {
	var left Result
	err := c.runOwn(&left, c.catalog.FirstLeftOutOf(f))
	switch {
	case errors.Is(err, sqlite3.ERROR): // This SQLite could not create the index.
		return nil
	case err != nil || len(left.Rows) == 0:
		return err
	}
	return fmt.Errorf("%w: %s cannot be searched, since the row %s of %s has %s; shorten the row's texts, or delete it",
		op.ErrTooLarge, f.Name, left.Rows[0][0].Text(), c.catalog.TableByID(f.Table).Name, tooManyWords)
}
