package schema

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Each founder adds in batches until it is refused.
func TestAMergeHasRoomForAllThatEachFounderMayAdd(t *testing.T) {
	kinds := []struct {
		statement string
		batch     int
		count     func(*Catalog) int
	}{
		{"ALTER TABLE t ADD c%d_%d;", 10, func(c *Catalog) int { return len(c.Table("t").Columns) }},
		{"CREATE TABLE t%d_%d (id INTEGER PRIMARY KEY);", 100, func(c *Catalog) int { return len(c.Tables) }},
	}
	for _, rules := range []uint32{1, 2, 3} {
		for _, kind := range kinds {
			founders := []op.Key{{1}, {2}, {3}, {4}, {5}}
			first, err := CompileGenesis(op.ID{}, 1, op.Genesis{Rules: rules, Founders: founders, Threshold: 1, Schema: "CREATE TABLE t (id INTEGER PRIMARY KEY)"})
			if err != nil {
				t.Fatal(err)
			}
			want, all := 1, Merge([]*Version{first})
			for founder := range founders {
				for c := Merge([]*Version{first}); ; want += kind.batch {
					var text strings.Builder
					for i := range kind.batch {
						fmt.Fprintf(&text, kind.statement, founder, want+i)
					}
					v, err := tryExtend(c, text.String())
					if err != nil || v.CheckShare() != nil {
						all = join(all, c)
						break
					}
					c = Merge(append(c.Versions(), v))
				}
			}
			if got := kind.count(all); got != want || want < 1000 {
				t.Errorf("under rules %d, the founders had %d by %q, and the merge has %d", rules, want, kind.statement, got)
			}
		}
	}
}

func TestDroppingAFirstColumnGivesAFounderNoRoom(t *testing.T) {
	first, err := CompileGenesis(op.ID{}, 1, op.Genesis{Founders: []op.Key{{1}, {2}, {3}, {4}, {5}}, Threshold: 1, Schema: "CREATE TABLE t (id INTEGER PRIMARY KEY, a, b, c)"})
	if err != nil {
		t.Fatal(err)
	}
	const share = (1024 - 4) / 5
	text := "ALTER TABLE t DROP a;"
	for i := range share + 1 {
		text += fmt.Sprintf("ALTER TABLE t ADD c%d;", i)
	}
	if v, _ := extend(t, Merge([]*Version{first}), text); v.CheckShare() == nil {
		t.Error("each founder may take the one place")
	}
}
