package shell

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"

	"github.com/peterh/liner"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// historyFile has what was typed, in the replica's folder.
const historyFile = "sql-history"

// Interact runs what a person types at the terminal, until they leave. A failure
// is shown, and ends only its statement.
func (s *Shell) Interact(ctx context.Context, openFolder func() (disk.FS, error)) error {
	if err := s.attach(ctx); err != nil {
		return err
	}
	folder, err := openFolder()
	if err != nil {
		return errors.Join(err, s.detach())
	}
	editor := liner.NewLiner()
	defer editor.Close()
	editor.SetCtrlCAborts(true)
	editor.SetMultiLineMode(true)
	if history, err := disk.ReadFile(folder, historyFile); err == nil {
		editor.ReadHistory(bytes.NewReader(history))
	}
	defer s.saveHistory(editor, openFolder)

	fmt.Fprintln(s.Notes, "End a statement with a semicolon. Type .help for more, and Ctrl-D to leave.")
	var entry []string // the lines of one statement, which are recalled together
	for ctx.Err() == nil {
		if err := s.detach(); err != nil {
			return err
		}
		line, err := editor.Prompt(s.prompt())
		switch {
		case errors.Is(err, liner.ErrPromptAborted):
			s.pending, entry = "", nil
			continue
		case err == nil:
			err = s.feedInterruptibly(ctx, line+"\n")
		case err != io.EOF:
			return err
		}
		entry = append(entry, strings.TrimSpace(line))
		if s.pending == "" {
			remember(editor, entry)
			entry = nil
		}
		if err == io.EOF || err == errQuit {
			break
		} else if err != nil {
			fmt.Fprintln(s.Notes, "error:", err)
		}
	}
	fmt.Fprintln(s.Notes)
	if s.begun {
		fmt.Fprintln(s.Notes, "The open transaction was not saved.")
	}
	return s.detach()
}

// remember joins a statement's lines, unless a comment could then swallow the
// rest of it, such as its WHERE.
func remember(editor *liner.State, lines []string) {
	if joined := strings.Join(lines, " "); !strings.Contains(joined, "--") {
		lines = []string{strings.TrimSpace(joined)}
	}
	for _, line := range lines {
		if line != "" {
			editor.AppendHistory(line)
		}
	}
}

func (s *Shell) feedInterruptibly(ctx context.Context, line string) error {
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	return s.feed(ctx, line)
}

func (s *Shell) prompt() string {
	switch {
	case s.pending != "":
		return "      ...> "
	case s.begun:
		return "tidewatch* "
	}
	return "tidewatch> "
}

func (s *Shell) saveHistory(editor *liner.State, openFolder func() (disk.FS, error)) {
	fill := func(w io.Writer) error {
		_, err := editor.WriteHistory(w)
		return err
	}
	folder, err := openFolder() // The folder may have been encrypted while the shell was idle.
	if err == nil {
		err = disk.ReplaceThrough(folder, historyFile, historyFile+"."+rand.Text(), fill)
	}
	if err != nil {
		fmt.Fprintln(s.Notes, "cannot save the history:", err)
	}
}
