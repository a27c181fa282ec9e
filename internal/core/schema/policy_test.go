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
		`USING (has_role('member', org) AND loose <> '')`:         false,
		`USING (has_role('member', org) AND org <> '')`:           true,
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

// A member could hide a reserved row by taking its unique value, or by spelling its key differently.
func TestAKeyThatAPolicyReservesDecidesWhoWrites(t *testing.T) {
	const (
		roles  = `CREATE ROLE member GRANTED BY founder;`
		admins = `CREATE POLICY admins ON t USING (has_role('founder'));`
		others = `CREATE POLICY others ON t USING (has_role('member') AND k NOT GLOB 'sys.*');`
		joint  = `CREATE POLICY joint ON t USING (has_role('founder') OR has_role('member') AND substr(k, 1, 4) <> 'sys.');`
	)
	for columns, mayClash := range map[string]bool{
		`k TEXT COLLATE NOCASE PRIMARY KEY, v TEXT`: true,
		`k TEXT PRIMARY KEY, v TEXT UNIQUE`:         true,
		`k TEXT PRIMARY KEY, v TEXT, UNIQUE (k, v)`: false,
	} {
		for policies, reserves := range map[string]bool{joint: true, admins + others: true, others + admins: true, others: true, admins: false} {
			err := schema.Check(roles + "CREATE TABLE t (" + columns + ");" + policies)
			isRefused := err != nil && strings.Contains(err.Error(), "anyone could hide another's row")
			if isSound := !mayClash || !reserves; isSound && err != nil || !isSound && !isRefused {
				t.Errorf("%s under %s gives %v", columns, policies, err)
			}
		}
	}
}
