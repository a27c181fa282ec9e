// Package examples holds the example schemas, for the demo, the lab and tests.
package examples

import _ "embed"

// Flood is the flood-response schema, flood.sql.
//
//go:embed flood.sql
var Flood string
