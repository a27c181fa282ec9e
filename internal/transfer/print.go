package transfer

import (
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Field spells a text as a field of CSV. Unlike encoding/csv, it also quotes a text that an import would take for something else.
func Field(text string) string {
	isMisread := anyValueOf(text).Type() != op.TypeText || blobForm.MatchString(text) || isTotalLabel(text)
	if !isMisread && !strings.ContainsAny(text, ",\"\r\n") && text == strings.TrimSpace(text) {
		return text
	}
	return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
}
