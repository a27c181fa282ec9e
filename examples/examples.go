// Package examples holds the example schemas, for the demo, the lab and tests.
package examples

import _ "embed"

// Flood is the flood-response schema, flood.sql.
//
//go:embed flood.sql
var Flood string

// FloodGroups is the flood-response schema in which a device holds only its
// own group's rows, flood-groups.sql.
//
//go:embed flood-groups.sql
var FloodGroups string

// Photos is a table to add to Flood, with a column of erasable values.
//
//go:embed photos.sql
var Photos string

// Decisions is a schema with procedures, decisions.sql.
//
//go:embed decisions.sql
var Decisions string

// Taking is a procedure to add to Flood, by which a volunteer takes a task that nobody has.
//
//go:embed taking.sql
var Taking string
