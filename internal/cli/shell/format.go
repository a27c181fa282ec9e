package shell

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/terminal"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transfer"
)

// A Format is how answers are printed. It is a flag's value.
type Format string

const (
	Table Format = "table"
	CSV   Format = "csv"
	JSON  Format = "json" // the API's answer, one line for each statement
)

func (f Format) String() string { return string(f) }

// Type names the flag's value in the help.
func (Format) Type() string { return "table|csv|json" }

// Set checks a format's name.
func (f *Format) Set(name string) error {
	switch format := Format(name); format {
	case Table, CSV, JSON:
		*f = format
		return nil
	}
	return fmt.Errorf("the formats are table, csv and json, not %q", name)
}

// Cell spells a value without quotes. It is not yet escaped.
func Cell(v tidewatch.Value) string {
	switch v.Type() {
	case op.TypeText:
		return v.Text()
	case op.TypeReal:
		text, _ := v.MarshalJSON() // 2.0, where String has 2
		return string(text)
	}
	return v.String()
}

// TableOf lays out a query's answer.
func TableOf(rows tidewatch.Rows) *terminal.Table {
	t := terminal.NewTable(rows.Columns...)
	for _, row := range rows.Rows {
		t.Add(cells(row, "NULL")...)
	}
	return t
}

func cells(row []tidewatch.Value, null string) []string {
	out := make([]string, len(row))
	for i, v := range row {
		out[i] = Cell(v)
		if v.Type() == op.TypeNull {
			out[i] = null
		}
	}
	return out
}

func (s *Shell) printRows(rows tidewatch.Rows) error {
	switch s.Format {
	case JSON:
		return json.NewEncoder(s.Out).Encode(rows)
	case CSV:
		return s.printCSV(rows)
	}
	TableOf(rows).Print(s.Out, "")
	return nil
}

func (s *Shell) printCSV(rows tidewatch.Rows) error {
	var text strings.Builder // so that no write splits a character
	header := make([]string, len(rows.Columns))
	for i, name := range rows.Columns {
		header[i] = transfer.HeaderField(name)
	}
	text.WriteString(strings.Join(header, ",") + "\n")
	for _, row := range rows.Rows {
		fields := cells(row, "")
		if strings.Join(fields, "") == "" { // An import would skip a line with nothing but commas.
			text.WriteString(`""`)
		}
		for i, v := range row {
			if v.Type() == op.TypeText {
				fields[i] = transfer.Field(v.Text())
			}
		}
		text.WriteString(strings.Join(fields, ",") + "\n")
	}
	_, err := io.WriteString(s.Data, text.String())
	return err
}

func (s *Shell) printResult(r tidewatch.Result) (err error) {
	for _, returned := range r.Results {
		if s.Format != JSON && len(returned.Columns) > 0 {
			err = errors.Join(err, s.printRows(tidewatch.Rows{Columns: returned.Columns, Rows: returned.Rows}))
		}
	}
	switch {
	case err != nil:
	case s.Format == JSON:
		err = json.NewEncoder(s.Out).Encode(r)
	case s.Format == CSV: // a report would not be a record
	case r.Op == nil:
		_, err = fmt.Fprintln(s.Out, "no row changed")
	default:
		_, err = fmt.Fprintf(s.Out, "saved %s as operation %s\n", terminal.Count(r.RowsAffected, "row"), r.Op.Short())
	}
	if err == nil && r.Warning != "" && s.Format != JSON {
		out := s.Out
		if s.Format == CSV {
			out = s.Notes
		}
		_, err = fmt.Fprintf(out, "Warning: %s.\n", r.Warning)
	}
	return err
}
