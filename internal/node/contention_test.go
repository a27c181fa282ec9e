package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// writeTwiceAtOnce sends a request beside a copy of it that soon gives up. Each run of the SQL would add a row.
// Some runs are slow enough to let go of the step's lock, or to be run again outside a save.
func (h *host) writeTwiceAtOnce(request string, random *rand.Rand) op.ID {
	statements := []sandbox.Statement{{
		SQL: `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?2)
			INSERT INTO notes SELECT ?1 || (SELECT count(*) FROM notes WHERE id LIKE ?1 || '%'), zeroblob(min(i)) FROM n`,
		Params: []op.Value{op.Text(request), op.Int(1 << random.IntN(17))},
	}}
	impatient, cancel := context.WithTimeout(h.ctx(), time.Duration(random.IntN(20_000))*time.Microsecond)
	defer cancel()
	copied := make(chan *op.ID)
	go func() {
		result, _ := h.Execute(impatient, statements, nil, request)
		copied <- result.Op
	}()
	id := *must(h.Execute(h.t.Context(), statements, nil, request)).Op
	if other := <-copied; other != nil && *other != id {
		h.t.Errorf("%s was saved as %s and as %s", request, id, other)
	}

	count := sandbox.Statement{SQL: `SELECT count(*) FROM notes WHERE id LIKE ?1 || '%'`, Params: []op.Value{op.Text(request)}}
	for _, at := range [][]op.ID{nil, {id}} {
		if rows := must(h.Query(h.t.Context(), Query{Statement: count, At: at})).Rows; rows[0][0] != op.Int(1) {
			h.t.Errorf("%s has %v rows at %v", request, rows, at)
		}
	}
	if writes := must(h.History(h.t.Context(), "notes", []op.Value{op.Text(request + "0")})); len(writes) != 1 {
		h.t.Errorf("the row of %s has %d writes", request, len(writes))
	}
	return id
}

func TestRetriesAndPastViewsAmidStepsSeeEachWriteOnce(t *testing.T) {
	const writers, writes = 2, 10
	first, middle, last := line(t)
	hosts := []*host{first, middle, last}
	latest := make([]op.ID, len(hosts)*writers)
	var wg sync.WaitGroup
	for writer := range latest {
		wg.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(writer)))
			for n := range writes {
				latest[writer] = hosts[writer/writers].writeTwiceAtOnce(fmt.Sprint(writer, "/", n, "/"), random)
			}
		})
	}
	wg.Wait()
	for _, h := range hosts {
		rows := must(h.Query(h.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT count(*) FROM notes WHERE id != 'a'`}, After: latest})).Rows
		if rows[0][0] != op.Int(int64(len(latest)*writes)) {
			t.Errorf("a replica has %v rows", rows)
		}
		if report := must(h.Verify(h.ctx(), nil)); !report.OK || report.StateHash != must(first.Status()).StateHash {
			t.Errorf("a replica differs from its log, or from the first: %+v", report)
		}
	}
}
