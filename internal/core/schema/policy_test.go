package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Under such a key, a member of 'NORTH' could hide a row of 'north' by taking its value.
func TestAPolicyCannotDecideWhoWritesByACollatedColumnOfTheKey(t *testing.T) {
	const table = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (org TEXT, loose TEXT COLLATE %s, note TEXT COLLATE NOCASE, PRIMARY KEY (org, loose));`
	for clause, isSound := range map[string]bool{
		`USING (has_role('member', loose))`:                       false,
		`USING (has_role('member', org || loose))`:                false,
		`USING (loose = author())`:                                false,
		`WITH CHECK (has_role('member', loose))`:                  false,
		`USING (has_role('member', org) AND loose <> '')`:         true,
		`USING (has_role('member')) WITH CHECK (note = author())`: true,
	} {
		for _, collation := range []string{"NOCASE", "RTRIM"} {
			first, policy := fmt.Sprintf(table, collation), "CREATE POLICY p ON t "+clause
			genesis, err := schema.Compile(nil, op.ID{1}, 0, first)
			if err != nil {
				t.Fatal(err)
			}
			_, later := schema.Compile(schema.Merge([]*schema.Version{genesis}), op.ID{2}, 1, policy)
			for _, err := range []error{schema.Check(first + policy), later} {
				isRefused := err != nil && strings.Contains(err.Error(), "anyone could hide another's row")
				if isSound && err != nil || !isSound && !isRefused {
					t.Errorf("%s under %s gives %v", clause, collation, err)
				}
			}
		}
	}
}
