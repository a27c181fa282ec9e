package schema

import (
	"strconv"
	"strings"
)

// RaiseText is the whole text of the schema change that raises a database's
// rules to a number.
func RaiseText(rules uint32) string { return "RULES " + strconv.FormatUint(uint64(rules), 10) }

// ParseRaise reports whether a schema change's text raises the rules, and to
// which number. Every build, past or future, must read a raise alike. So a raise
// has exactly one spelling, and does not go through the lexer, which may change.
func ParseRaise(text string) (rules uint32, ok bool) {
	number, err := strconv.ParseUint(strings.TrimPrefix(text, "RULES "), 10, 32)
	if err != nil || number == 0 || text != RaiseText(uint32(number)) {
		return 0, false
	}
	return uint32(number), true
}

// Raised is the highest number to which a version of the catalog raises the
// rules, or 0 if none does. The genesis states the number that came first.
func (c *Catalog) Raised() uint32 { return c.raised }

// compileRaise makes the version of a raise, which changes nothing else.
func (c *compiler) compileRaise(rules uint32) {
	c.version.Raise = rules
	c.edit(func(c *Catalog) { c.raised = max(c.raised, rules) })
}
