package pages

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// closeValue draws from values that a guide can barely tell apart. The first three kinds are fit for keys.
func (e *editedTable) closeValue(kinds int) op.Value {
	edges := []int64{0, 1 << 53, -1 << 53, 1 << 62, math.MaxInt64}
	number := edges[e.rng.IntN(len(edges))] + (e.rng.Int64N(200)-100)>>e.rng.IntN(7)
	text := strings.Repeat("\x00", []int{0, 0, 11, 125}[e.rng.IntN(4)])
	for range e.rng.IntN(7) {
		text += []string{"\x00", "\x01", "\x02", "\x03", "\xff", strings.Repeat("x", 23)}[e.rng.IntN(6)]
	}
	return []op.Value{op.Int(number), op.Text(strings.ToValidUTF8(text, "é")), op.Blob([]byte(text)), op.Real(float64(number)), {}}[e.rng.IntN(kinds)]
}

func TestGuidesOrderKeysThatAlmostTie(t *testing.T) {
	for seed := range 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := open(t, disktest.New())
			s.writer.file.guideBytes = []int{1 << 10, 1 << 20}[seed/2]
			e := newEditedTable(t, s, rand.New(rand.NewPCG(uint64(seed), 7)), seed%2 == 0, 200)
			for round := range 100 {
				for range 50 {
					row := []op.Value{e.closeValue(1 + seed%2*2), e.closeValue(5), op.Real(float64(e.rng.IntN(3) - 1)), e.value(5)}
					if !e.isUsed[row[0]] {
						e.rows, e.isUsed[row[0]] = append(e.rows, row), true
						e.make(nil, row, `INSERT INTO t VALUES (?, ?, ?, ?)`, row)
					}
				}
				if e.churn(10, 0, 3, false); round%40 == 39 {
					e.churn(len(e.rows)*9/10, 0, 10, false)
					must(t, s.Tidy())
				}
				snap := s.Publish()
				if round%10 == 8 {
					expectEverything(t, snap, e.want())
				}
				snap.Release()
			}
			if e.made < e.declined {
				t.Errorf("%d changes were made and %d declined", e.made, e.declined)
			}
		})
	}
}
