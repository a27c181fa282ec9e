package acceptance

import (
	"os"

	"tidewatch.example/tidewatch/internal/store/local"
)

// CopyUnnoticed copies a folder so that it bears no sign of being a copy, as a snapshot of a whole disk does.
func CopyUnnoticed(to, from string) error {
	err := os.CopyFS(to, os.DirFS(from))
	local.MarkOrigin(to)
	return err
}
