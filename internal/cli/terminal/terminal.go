// Package terminal prints for people: tables, progress and questions.
//
// Rows, scopes and peers' messages may come from a liar, and a terminal obeys
// what it is shown: an escape sequence can hide a line, or rewrite one. So all
// text passes through [Safe], and a value that must stay on its line through
// [Line] as well.
package terminal

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"
	"unicode/utf16"

	"golang.org/x/term"
)

// Is reports whether f is a terminal.
func Is(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

// Escape spells out every character that could steer a terminal or reorder text,
// but for newlines and tabs. It uses JSON's \uXXXX, so JSON keeps its meaning.
func Escape(s string) string {
	var b strings.Builder
	b.Grow(len(s))
	for _, r := range s { // bytes that are not UTF-8 become U+FFFD
		if harmless(r) {
			b.WriteRune(r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&b, `\u%04x`, unit)
		}
	}
	return b.String()
}

func harmless(r rune) bool {
	const nonJoiner, joiner = '\u200c', '\u200d' // part of ordinary spelling in several scripts
	plainASCII := ' ' <= r && r <= '~'
	layout := r == '\n' || r == '\t'
	joining := r == nonJoiner || r == joiner
	if plainASCII || layout || joining {
		return true
	}
	return !unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp)
}

var flatten = strings.NewReplacer("\n", `\n`, "\t", `\t`)

// Line is Escape for text that must not start a line or a column of its own.
func Line(s string) string { return flatten.Replace(Escape(s)) }

// Safe returns a writer that escapes what it passes to w. Each write must hold
// whole characters.
func Safe(w io.Writer) io.Writer { return safeWriter{w} }

type safeWriter struct{ w io.Writer }

func (s safeWriter) Write(b []byte) (int, error) {
	if _, err := io.WriteString(s.w, Escape(string(b))); err != nil {
		return 0, err
	}
	return len(b), nil
}

// CanAsk reports whether a person is there to answer Ask.
func CanAsk() bool { return Is(os.Stdin) && Is(os.Stderr) }

// Ask puts a question, and reports whether the answer was yes.
func Ask(ctx context.Context, question string) bool {
	answer := strings.ToLower(Prompt(ctx, question+" [y/N]"))
	return answer == "y" || answer == "yes"
}

// Prompt puts a question, and returns the line that was typed, or "" if ctx ends first.
func Prompt(ctx context.Context, question string) string {
	fmt.Fprint(os.Stderr, question, " ")
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.TrimSpace(line)
	}()
	select {
	case answer := <-answers:
		return answer
	case <-ctx.Done():
		return ""
	}
}

// PromptUnseen puts a question, and returns the line that was typed without showing it.
func PromptUnseen(question string) ([]byte, error) {
	state, err := term.MakeRaw(int(os.Stdin.Fd())) // Ctrl-C then ends the line, and cannot leave the echo off.
	if err != nil {
		return nil, err
	}
	defer term.Restore(int(os.Stdin.Fd()), state)
	line, err := term.NewTerminal(struct {
		io.Reader
		io.Writer
	}{os.Stdin, os.Stderr}, "").ReadPassword(question + " ")
	return []byte(line), err
}

// Count spells a number of things: "1 row", "12,000 rows".
func Count[N int | int64](n N, thing string) string {
	if n != 1 {
		thing += "s"
	}
	return Number(n) + " " + thing
}

// Number spells a count with its thousands apart.
func Number[N int | int64](n N) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", Number(n/1000), n%1000)
}

// Bytes spells a size.
func Bytes(n uint64) string {
	if n < 1000 {
		return fmt.Sprintf("%d B", n)
	}
	size, unit := float64(n)/1000, 0
	for ; size >= 1000; size /= 1000 {
		unit++
	}
	return fmt.Sprintf("%.1f %cB", size, "kMGTPE"[unit])
}
