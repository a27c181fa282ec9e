package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

// A second command begins on the same file when the first is half done, and fails.
func TestTwoCommandsThatWriteOneFileDoNotMix(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.ops")
	err := replaceFile(path, func(w io.Writer) error {
		io.WriteString(w, "first half, ")
		replaceFile(path, func(io.Writer) error { return errors.New("interrupted") })
		_, err := io.WriteString(w, "second half")
		return err
	})
	if got, _ := os.ReadFile(path); err != nil || string(got) != "first half, second half" {
		t.Errorf("the file holds %q, and the error is %v", got, err)
	}
}

func TestTheErrorOfAFailedCommandIsNotTakenForHoldings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "phone.json")
	os.WriteFile(path, []byte(`{"error": {"code": "not_found"}}`), 0o600)
	if _, err := readHoldings(path); err == nil {
		t.Error("it is taken, and the export would have every group")
	}
}
