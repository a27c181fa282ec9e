package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// To apply a stranded or barred write is to do what it did, and no more. No trigger runs, since what the write's triggers did is in its
// operation, and is live or listed beside it. Whatever could beat or remove another's write is dated as the write itself.

// apply writes a stranded change to a row. Its counters and free cells go in the settlement, and count only while that does.
// What could hide a row, and the values that were given, are an ordinary write before it, which SQL checks.
func (s *settler) apply(ctx context.Context, given map[int]op.Value) error {
	plain := maps.Clone(given)
	key, shows, err := s.findTarget(ctx)
	if err != nil {
		return err
	}
	if !shows && s.found.Write.Verb != op.Insert {
		return fmt.Errorf("%w: %s has no row %s; name the row to apply the write to, or insert that row first", ErrNotFound, s.table.Name, key)
	}
	isGivenCell := map[int]bool{}
	for column := range plain {
		isGivenCell[s.table.Columns[column].Cell] = true
	}
	application := &op.Change{Table: s.table.Number, Verb: op.Update}
	sets := s.found.Row.SetsOf(s.found.Write)
	if shows && s.found.Write.Verb == op.Insert {
		sets = s.withoutBlanks(sets)
	}
	for _, set := range sets {
		column := s.table.Columns[set.Column]
		isPlain := !column.Counter && (!shows || isGivenCell[column.Cell] || s.table.IsConstrained(set.Column))
		if _, isGiven := plain[set.Column]; isPlain && !isGiven {
			plain[set.Column] = set.Value
		} else if !isPlain {
			application.Sets = append(application.Sets, set)
		}
	}
	marker, err := s.permitted(ctx, s.found.Row.MarkerOf(s.found.Write), given)
	if err != nil {
		return err
	}
	if application.Key, err = s.writePlainly(ctx, key, shows, plain); err != nil {
		return err
	}
	isInOwnRow := s.found.Kind == conflict.Barred && slices.Equal(application.Key, s.found.Row.Key)
	var place func(*op.Change)
	switch {
	case len(application.Sets) == 0:
		application = nil
	case !isInOwnRow && !slices.ContainsFunc(application.Sets, s.isRecount):
	case shows:
		if place, err = s.placeApplication(application); err != nil {
			return err
		}
	default:
		s.now = s.writtenAt() // It follows the row's insert, which has that date.
	}
	return s.stageEdits(marker, application, place)
}

// placeApplication has an application replace only what its write would have.
func (s *settler) placeApplication(application *op.Change) (place func(*op.Change), _ error) {
	adjuster := s.replica.tables.NewAdjuster(s.replica.permits)
	placement := s.found.PlaceApplication(application.Key, application.Sets)
	signedMs, anchors, hasPlace := adjuster.Behind(placement.Behind)
	if err := adjuster.Err(); err != nil {
		return nil, err
	}
	if placement.Dismissed != nil {
		return nil, fmt.Errorf("%w: this write is a recount, and the earlier write %s to that counter has been dismissed, which another device may be applying; "+
			"write SET n = recount(x) with the count as it should be now, and dismiss the conflict", schema.ErrConstraint, placement.Dismissed.ID)
	}
	if placement.Awaits != nil {
		return nil, fmt.Errorf("%w: this write is a recount, and an earlier write to that counter is still listed; first apply the conflict %s, whose count the recount will replace",
			schema.ErrConstraint, placement.Awaits.ID)
	}
	if !placement.IsInTarget {
		anchors = nil
	} else if !hasPlace && slices.ContainsFunc(application.Sets, s.isRecount) {
		return nil, errNoPlace
	}
	s.now = time.UnixMilli(min(signedMs, millis(s.now)))
	return func(c *op.Change) {
		c.Sets, c.Lift, c.Anchors = placement.Sets, max(0, signedMs-millis(s.now)), anchors
	}, nil
}

func (s *settler) isRecount(set op.Set) bool { return s.table.Columns[set.Column].Counter && !set.Add }

// writtenAt is the date of the conflict's write. It does not depend on this device's clock.
func (s *settler) writtenAt() time.Time { return time.UnixMilli(s.found.Write.TimeMs) }

// withoutBlanks drops the cells that an insert left at an empty default. An insert writes every column,
// so those say nothing of what its writer meant, and must not clear another row's values.
func (s *settler) withoutBlanks(sets []op.Set) []op.Set {
	var filled schema.FilledCells
	for _, set := range sets {
		filled.Add(s.table, set)
	}
	return slices.DeleteFunc(sets, func(set op.Set) bool { return !filled.Has(s.table, set.Column) })
}

// writePlainly stages an update of some values of a row, or its insert with counts of 0, and gives the row's key.
//
// Every device that applies the write makes such a copy of its values. So the copy is dated as the write, even by a clock that is behind it, and beats only what this device
// has seen: not a correction that another settler has applied meanwhile. Values that the settler gives to a row which is there are new.
func (s *settler) writePlainly(ctx context.Context, key []op.Value, shows bool, values map[int]op.Value) ([]op.Value, error) {
	if shows && len(values) == 0 {
		return key, nil
	}
	date := s.writtenAt()
	if shows && len(s.Set) > 0 {
		date = s.now
	}
	if shows {
		_, err := s.group.Stage(ctx, date, []sandbox.Statement{sandbox.UpdateRow(s.table, key, values).WithoutTriggers()}, "")
		return key, err
	}
	for number, column := range s.table.Columns {
		if column.Counter {
			values[number] = op.Int(0)
		}
	}
	result, err := s.group.Stage(ctx, date, []sandbox.Statement{sandbox.InsertRow(s.table, key, values).WithoutTriggers()}, "")
	if err != nil {
		return nil, err
	}
	row, err := s.insertedRow(result.Results[0])
	if err != nil {
		return nil, err
	}
	return mapped(s.table.Key, func(column int) op.Value { return row[column] }), nil
}

// deleteAgain makes a barred delete as the settler's own. That leaves no conflict, so it needs no marker.
func (s *settler) deleteAgain(ctx context.Context) error {
	key, _, err := s.findTarget(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(key, s.found.Row.Key) || len(s.Set) > 0 {
		return fmt.Errorf("%w: a delete is applied to its own row, and takes no values", ErrBadRequest)
	}
	statement := sandbox.DeleteRow(s.table, key).WithoutTriggers()
	if err := s.checkRemovals(ctx, statement); err != nil {
		return err
	}
	date := time.UnixMilli(min(s.found.Write.TimeMs, millis(s.now)))
	_, err = s.group.Stage(ctx, date, []sandbox.Statement{statement}, s.RequestID)
	return err
}

// checkRemovals refuses a delete that would take more than the barred one did.
func (s *settler) checkRemovals(ctx context.Context, deletion sandbox.Statement) (err error) {
	const remedy = "dismiss the conflict, or delete the row with SQL if that is meant"
	draft := s.group.draft
	defer draft.next()
	var steps []sandbox.Step
	s.replica.Aside(func() {
		if _, err = draft.Run(ctx, deletion); err == nil {
			steps, err = draft.scratch.Steps()
		}
	})
	if err != nil {
		return err
	}
	adjuster := s.replica.tables.NewAdjuster(s.replica.permits)
	if s.found.HasLaterEntry() {
		err = fmt.Errorf("%w: the row has been entered again since this delete; %s", schema.ErrConstraint, remedy)
	}
	for _, step := range steps {
		for table, key := range step.Removed() {
			isOwn := table.ID == s.table.ID && slices.Equal(key, s.found.Row.Key)
			if err == nil && !isOwn && s.found.MayHaveSpared(table, key) {
				err = fmt.Errorf("%w: the delete would now also remove %s %.100v, which its writer had moved away or had not seen as it is; "+
					"first apply the other conflicts of its operation, or else %s", schema.ErrConstraint, table.Name, key, remedy)
			}
		}
	}
	return cmp.Or(adjuster.Err(), err)
}
