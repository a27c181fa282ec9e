package terminal

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"
)

const (
	barWidth = 24
	plainGap = 5 * time.Second // between lines, where one cannot be redrawn
)

// A Bar shows how far a job has come. On a terminal it redraws one line.
// Anywhere else it prints a line now and then, and none for a short job.
type Bar struct {
	w      io.Writer
	label  string
	unit   string
	redraw bool
	drawn  int // the width of what is on the line
	last   time.Time
}

// NewBar makes a bar on standard error.
func NewBar(label string) *Bar {
	return &Bar{w: os.Stderr, label: label, unit: "operation", redraw: Is(os.Stderr), last: time.Now()}
}

// Of makes the bar count other things than operations.
func (b *Bar) Of(unit string) *Bar {
	b.unit = unit
	return b
}

// Show says that ops operations are done. Fraction and secondsLeft are 0 if unknown.
func (b *Bar) Show(ops int64, fraction, secondsLeft float64) {
	text := b.label + " " + Progress(Count(ops, b.unit), fraction, secondsLeft)
	switch {
	case b.redraw:
		b.drawn = max(b.drawn, len(text))
		fmt.Fprintf(b.w, "\r%-*s", b.drawn, text)
	case time.Since(b.last) >= plainGap:
		b.last = time.Now()
		fmt.Fprintln(b.w, text)
	}
}

// Clear takes the bar off the screen.
func (b *Bar) Clear() {
	if b.drawn > 0 {
		fmt.Fprintf(b.w, "\r%*s\r", b.drawn, "")
	}
	b.drawn = 0
}

// Progress adds a bar and the time that is left to a text that says how much is done.
func Progress(text string, fraction, secondsLeft float64) string {
	if fraction > 0 {
		fraction = min(fraction, 1)
		text = fmt.Sprintf("[%-*s] %3d%%  %s", barWidth, strings.Repeat("#", int(fraction*barWidth)), int(fraction*100), text)
	}
	if secondsLeft > 0 {
		left := time.Duration(min(secondsLeft+0.999, 1e9)) * time.Second
		text += fmt.Sprintf(", %s left", left)
	}
	return text
}
