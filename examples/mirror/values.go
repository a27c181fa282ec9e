package main

import (
	"encoding/hex"
	"encoding/json"
)

// postgresTypes maps the stream's types. A column of the type ANY, such as a DATETIME or a BOOLEAN, may hold values of several types.
var postgresTypes = map[string]string{"INTEGER": "bigint", "COUNTER": "bigint", "REAL": "float8", "TEXT": "text", "BLOB": "bytea", "ANY": "jsonb"}

// literal spells a value as PostgreSQL reads one of the column's type. It gives nil for NULL.
func (c column) literal(value json.RawMessage) (*string, error) {
	var text string
	var err error
	switch {
	case string(value) == "null":
		return nil, nil
	case c.Type == "BLOB":
		var wrapped struct{ Blob []byte }
		err = json.Unmarshal(value, &wrapped)
		text = `\x` + hex.EncodeToString(wrapped.Blob)
	case c.Type == "TEXT":
		err = json.Unmarshal(value, &text)
	default:
		text = string(value)
	}
	return &text, err
}

// byColumn turns rows into one array of literals for each column.
func byColumn(columns []column, rows [][]json.RawMessage) (arrays []any, err error) {
	for i, c := range columns {
		literals := make([]*string, len(rows))
		for j, row := range rows {
			if literals[j], err = c.literal(row[i]); err != nil {
				return nil, err
			}
		}
		arrays = append(arrays, literals)
	}
	return arrays, nil
}
