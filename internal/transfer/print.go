package transfer

import (
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Field spells a text as a field of CSV. Unlike encoding/csv, it also quotes a text that an import would take for something else.
func Field(text string) string {
	isMisread := anyValueOf(text).Type() != op.TypeText || strings.HasSuffix(text, "'") && blobForm.MatchString(text) || isTotalLabel(text)
	if isMisread {
		return quoted(text)
	}
	return HeaderField(text)
}

// HeaderField quotes a name only if CSV needs that, since a quoted header says that a file's quotes mean nothing.
func HeaderField(name string) string {
	if strings.ContainsAny(name, ",\"\r\n") || name != strings.TrimSpace(name) {
		return quoted(name)
	}
	return name
}

func quoted(text string) string {
	return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
}
