package sandbox

import (
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
)

// An operation that drops or replaces a policy cancels the concurrent writes that the policies then forbid, and no
// later policy revives them. So if a transaction goes on to give that table a policy, both must be in one stage.

// joinBarrier sets JoinsLast as the last of some steps needs. Base is the schema before the first.
func joinBarrier(base *schema.Catalog, steps []Step) ([]Step, error) {
	last := steps[len(steps)-1]
	table, creates, _ := last.policyChange()
	if !creates || base.TableByID(table.ID) == nil {
		return steps, nil
	}
	before := func(i int) *schema.Catalog {
		if i == 0 {
			return base
		}
		return steps[i-1].Catalog
	}
	first := slices.IndexFunc(steps[:len(steps)-1], func(s Step) bool {
		t, _, isBarrier := s.policyChange()
		return isBarrier && t.ID == table.ID
	})
	if first < 0 {
		return steps, nil
	}
	for steps[first].JoinsLast {
		first--
	}
	joined := slices.Clone(steps) // A savepoint may hold the others.
	for i := first + 1; i < len(joined); i++ {
		joined[i].JoinsLast = true
	}
	// The statements of one text are not checked strictly in order, so it may mean something else.
	outcome, err := Extend(before(first), joinStages(joined[first:])[0].Schema)
	if err != nil || !slices.Equal(statementsOf(outcome), statementsOf(last.Catalog)) {
		return nil, fmt.Errorf("%w: this transaction has dropped or replaced a policy of %s, which would cancel other devices' writes before this one took effect; "+
			"change each policy once, in statements that follow one another", ErrSyntax, table.Name)
	}
	return joined, nil
}

// policyChange describes a step that is one statement about a policy. For any other, all its results are zero.
func (s Step) policyChange() (table *schema.Table, creates, isBarrier bool) {
	words := slices.Collect(tokens(s.Schema))
	i := slices.IndexFunc(words, func(t token) bool { return !t.is("CREATE", "OR", "REPLACE", "DROP") })
	const toTable = 3 // POLICY name ON table
	if i < 1 || i+toTable >= len(words) || !words[i].is("POLICY") {
		return nil, false, false
	}
	if table = s.Catalog.Table(words[i+toTable].name()); table == nil {
		return nil, false, false
	}
	versions := s.Catalog.Versions()
	return table, words[0].is("CREATE"), versions[len(versions)-1].IsBarrier()
}

// statementsOf spells a catalog, without regard to the order of its policies or to the case of their names.
func statementsOf(c *schema.Catalog) []string {
	lines := slices.Sorted(strings.SplitSeq(strings.ToLower(c.SQL()), "\n"))
	for _, t := range c.Tables { // Later edits go by the numbers of columns, and the SQL does not show that of a rowid.
		lines = append(lines, fmt.Sprint(t.Key))
	}
	return lines
}

// joinStages joins the steps that share a stage.
func joinStages(steps []Step) (joined []Step) {
	for _, step := range steps {
		if last := len(joined) - 1; step.JoinsLast {
			joined[last].Schema += "\n;\n" + step.Schema
			joined[last].Catalog = step.Catalog
		} else {
			joined = append(joined, step)
		}
	}
	return joined
}
