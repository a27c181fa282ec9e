package node

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A change is what a speculation applies.
type change struct {
	author    op.Key
	cancelled bitmap.Set    // the verdicts that are expected
	cascade   *ledger.Valid // an operation that is not in the log, or nil

	// forecast is set if even the verdicts take long to work out. The speculation then does that
	// first, and sets cancelled and verdicts.
	forecast *ledger.Forecast
	verdicts *ledger.Speculation
}

// A forecaster says which operations are costly, before they are in the log. It judges them
// by the rows that they touch, which one operation can make any number. The step's lock guards it.
type forecaster struct {
	ledger    *ledger.Ledger
	shown     *shown
	saves     *save.Meter
	estimator replica.Estimator

	// foresight is the time that the save in progress has spent on what barriers would change.
	foresight time.Duration
	// cascading counts the rows that the changes admitted since the tables were at
	// cascadingAt will show or hide.
	cascading   int
	cascadingAt replica.Pos
	// adopting is set from the save of an operation that was speculated on until it is
	// shown, to its author. It is read and written without the lock.
	adopting atomic.Pointer[op.Key]
}

// visits says how many rows showing an operation would visit, besides those that it writes,
// up to limit.CostlyRows. While nobody writes, there is nobody to spare, and it says none.
func (f *forecaster) visits(v ledger.Valid, isOverdue bool) int {
	rows, _ := f.forecast(v, isOverdue)
	return rows
}

// ofImported returns what an operation of a file would change, if that is costly.
func (f *forecaster) ofImported(v ledger.Valid) *change {
	_, costly := f.forecast(v, true)
	return costly
}

func (f *forecaster) forecast(v ledger.Valid, isOverdue bool) (rows int, costly *change) {
	if !f.saves.AnyoneWroteLately() {
		return 0, nil
	}
	if v.Revises() {
		rows, costly = f.forecastBarrier(v, isOverdue)
	}
	if costly != nil {
		return rows, costly
	}
	cascading, costly := f.forecastCascade(v)
	return max(rows, cascading), costly
}

// forecastBarrier lets overdue barriers pass unexamined just after a speculation, and once it
// has spent too long on them. So a backlog of them costs only its net effect.
func (f *forecaster) forecastBarrier(v ledger.Valid, isOverdue bool) (rows int, costly *change) {
	isBusy := f.adopting.Load() != nil || f.foresight >= limit.ForesightTime
	if isOverdue && isBusy {
		return 0, nil
	}
	start := time.Now()
	defer func() { f.foresight += time.Since(start) }()
	return f.changeOfVerdicts(v)
}

// forecastCascade counts an operation together with the others that have yet to be shown.
func (f *forecaster) forecastCascade(v ledger.Valid) (rows int, costly *change) {
	changes, _ := v.Op().Body.(op.Rows)
	latest := f.shown.Current()
	defer latest.Release()
	mayCascade := latest.MayCascade(v.Catalog(), changes)
	if !mayCascade && !latest.Awaits() {
		return 0, nil
	}
	if f.cascadingAt != latest.Position() {
		f.cascading, f.cascadingAt = 0, latest.Position()
	}
	// Until an author's costly operation is shown, the tables say nothing of what its next would cost.
	adopting := f.adopting.Load()
	if !mayCascade || adopting == nil || *adopting != v.Op().Author {
		room := limit.CostlyRows - f.cascading
		if rows := f.estimator.Cascade(latest, v.Catalog(), v.Op(), room); rows < room {
			f.cascading += rows
			return rows, nil
		}
	}
	return limit.CostlyRows, f.changeOfRows(v)
}

func (f *forecaster) changeOfRows(v ledger.Valid) *change {
	return &change{author: v.Op().Author, cancelled: f.ledger.Cancelled(), cascade: &v}
}

// changeOfVerdicts is for the barriers that are staged, together with next.
func (f *forecaster) changeOfVerdicts(next ...ledger.Valid) (rows int, costly *change) {
	foreseen, forecast := f.ledger.ForeseeWithin(limit.CostlyGrants, next...)
	if forecast != nil {
		return limit.CostlyRows, &change{forecast: forecast}
	}
	changed := slices.Concat(bitmap.Diff(f.ledger.Cancelled(), foreseen))
	if len(changed) <= limit.CostlyVerdicts {
		latest := f.shown.Current()
		defer latest.Release()
		if rows := f.estimator.VerdictChanges(latest, changed, limit.CostlyRows); rows < limit.CostlyRows {
			return rows, nil
		}
	}
	return limit.CostlyRows, &change{cancelled: foreseen}
}

// ofStaged returns what the barriers that are staged would change, if that is costly.
func (f *forecaster) ofStaged() *change {
	_, costly := f.changeOfVerdicts()
	return costly
}

// reconsider returns what an operation that was found costly would change now, or nil if
// that is no longer much. The tables must show the whole log.
func (f *forecaster) reconsider(v ledger.Valid) *change {
	if v.Revises() {
		_, costly := f.changeOfVerdicts(v)
		if costly != nil {
			return costly
		}
	}
	latest := f.shown.Current()
	defer latest.Release()
	if f.estimator.Cascade(latest, v.Catalog(), v.Op(), limit.CostlyRows) < limit.CostlyRows {
		return nil
	}
	return f.changeOfRows(v)
}
