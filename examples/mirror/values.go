package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"strings"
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
	case c.Type == "TEXT" && !bytes.ContainsRune(value, '\\'):
		text = string(value[1 : len(value)-1])
	case c.Type == "TEXT":
		err = json.Unmarshal(value, &text)
	default:
		text = string(value)
	}
	return &text, err
}

var copyEscapes = strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)

// forCopy spells rows in COPY's text format.
func forCopy(columns []column, rows [][]json.RawMessage) (*bytes.Buffer, error) {
	var text bytes.Buffer
	for _, row := range rows {
		for i, c := range columns {
			literal, err := c.literal(row[i])
			if err != nil {
				return nil, err
			}
			if i > 0 {
				text.WriteByte('\t')
			}
			if literal == nil {
				text.WriteString(`\N`)
			} else {
				text.WriteString(copyEscapes.Replace(*literal))
			}
		}
		text.WriteByte('\n')
	}
	return &text, nil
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
