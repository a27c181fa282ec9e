package tables

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// crowdedStock has an author who signs what it likes, and a function that folds its next operation.
func crowdedStock(t *testing.T) (r *replica, send func(op.Rows) op.ID) {
	r, g := newReplica(t, Options{}), genesis(stockSchema)
	r.admit(g)
	author := ledgertest.Founder(founder, g)
	return r, func(rows op.Rows) op.ID {
		author.Time++
		v := author.Next(rows)
		r.admit(v)
		r.commit()
		return v.Op().ID
	}
}

func waterWith(entry op.Entry) op.Change {
	c := stock(op.Insert, "water", add(1), note(""))[0]
	c.Entry = entry
	return c
}

func TestUsingAKeyAgainRereadsNoEarlierLives(t *testing.T) {
	r, send := crowdedStock(t)
	reuse := op.Rows{stock(op.Delete, "water")[0], waterWith(op.Again)}
	send(slices.Repeat(reuse, limit.RereadSample))
	replace := waterWith(op.Replace)
	replace.Lives = op.MakeLives(op.LifeOf(send(reuse), 1))
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("one more use has reread %v", got)
	}
	send(slices.Repeat(op.Rows{replace}, 2*limit.RereadSample))
	send(op.Rows{replace})
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("one more REPLACE has reread %v", got)
	}
}

func TestAnInsertThatRereadsACrowdOfLivesIsReported(t *testing.T) {
	r, send := crowdedStock(t)
	addition := stock(op.Update, "water", add(1))
	addition[0].Lives = op.MakeLives(op.LifeOf(send(slices.Repeat(op.Rows{waterWith(op.First)}, 2*limit.RereadSample)), 0))
	crowd := r.log().Len()
	send(addition)
	if got := r.state.Rereads; len(got) > 0 {
		t.Errorf("an addition has reread %v", got)
	}
	send(op.Rows{waterWith(op.First)})
	got := r.state.Rereads
	if len(got) != 1 || !slices.Equal(got[0].By, []Pos{r.log().Len()}) || !slices.Contains(got[0].Samples, crowd) {
		t.Errorf("the last insert has reread %v, want the writes at %d", got, crowd)
	}
}
