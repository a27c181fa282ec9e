package agent

import (
	"regexp"
	"strings"
)

var (
	panicStart = regexp.MustCompile(`panic|fatal error: `)
	// nextEntry matches the start of the replica's next message, or the line with which the agent marks a start.
	nextEntry = regexp.MustCompile(`\n(time=|\{"time":|\d{4}/\d\d/\d\d |--- started)`)
	// A logger that quotes a stack puts it on one line.
	unquote = strings.NewReplacer(`\n`, "\n", `\t`, "\t")
)

// firstPanic is the first panic in a replica's log with all of its stack, or empty if there is none.
func firstPanic(log string) string {
	at := panicStart.FindStringIndex(log)
	if at == nil {
		return ""
	}
	return unquote.Replace(nextEntry.Split(log[at[0]:], 2)[0])
}
