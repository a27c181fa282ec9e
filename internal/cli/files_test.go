package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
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

func TestFilesAreReadAsEditorsSaveThemOrRefused(t *testing.T) {
	readPassphrase := func(path string) (string, error) {
		secret, err := newPassphrase(path, "")
		return string(secret), err
	}
	for _, c := range []struct {
		read              func(string) (string, error)
		contents, refusal string
	}{
		{readPassphrase, "\ufeffok\r\n\r\n", ""},
		{readPassphrase, "\xff\xfeo\x00k\x00", "UTF-8"},
		{readPassphrase, "o\x00k\x00", "UTF-8"},
		{readPassphrase, "o\nk\n", "one line"},
		{readText, "\ufeffok", ""},
		{readText, "\xff\xfeo\x00k\x00", "UTF-8"},
		{readText, "", "is empty"},
	} {
		path := filepath.Join(t.TempDir(), "file")
		os.WriteFile(path, []byte(c.contents), 0o600)
		got, err := c.read(path)
		isRead, isRefused := err == nil && got == "ok", err != nil && strings.Contains(err.Error(), c.refusal)
		if c.refusal == "" && !isRead || c.refusal != "" && !isRefused {
			t.Errorf("%q gives %q and %v", c.contents, got, err)
		}
	}
}

func TestAnInterruptedImportSaysThatRowsMayBeSaved(t *testing.T) {
	g := &globals{dir: t.TempDir(), wait: patience, out: io.Discard, notes: io.Discard}
	if _, err := tidewatch.Init(g.dir, `CREATE TABLE t (id INTEGER PRIMARY KEY)`); err != nil {
		t.Fatal(err)
	}
	rows, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	stdin := os.Stdin
	os.Stdin = rows
	defer func() { os.Stdin = stdin }()
	ctx, interrupt := context.WithCancel(t.Context())
	go func() {
		// This is more than a pipe holds, so it returns only once the import has begun.
		io.WriteString(input, "id\n"+strings.Repeat("1\n", 1<<20))
		interrupt()
		input.Close()
	}()
	if err := g.importCSV(ctx, csvFlags{file: standard, table: "t"}); !errors.Is(err, errPartlySaved) {
		t.Errorf("the import ended with %v", err)
	} else if !strings.Contains(err.Error(), "the whole file again with --update") { // Rows are not saved in the file's order.
		t.Errorf("the advice is %q", err)
	}
}

func TestAnExportKeepsTheFileThatALaterOneHasWrittenMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup.ops")
	old, err := readOldBackup(t.Context(), path, tidewatch.Key{}, ageFlags{})
	if err := errors.Join(err, os.WriteFile(path, []byte("later"), 0o600), old.giveWay(io.Discard)); err != nil {
		t.Fatal(err)
	}
	if kept, _ := filepath.Glob(path + ".kept-*"); len(kept) != 1 {
		t.Errorf("it has kept %q", kept)
	}
}
