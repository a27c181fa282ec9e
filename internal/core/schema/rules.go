package schema

import (
	"strconv"
	"strings"
)

// An amendment is what one rules number changes. It applies in the catalogs that have
// that number or a higher one.
type amendment struct {
	rules     uint32
	functions map[string]*function // that expressions may now call
}

// amendments lists the numbers, up to limit.Rules, that add a function.
var amendments []amendment

// function finds a function that the catalog's rules have, or returns nil.
func (c *Catalog) function(name string) *function {
	for _, a := range amendments {
		if f := a.functions[name]; f != nil && a.rules <= c.rules {
			return f
		}
	}
	return functions[name]
}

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

// Rules is the highest rules number that the genesis or a raise states.
func (c *Catalog) Rules() uint32 { return c.rules }

// compileRaise makes the version of a raise, which changes nothing else and bars nothing.
func (c *compiler) compileRaise(rules uint32) {
	c.version.Raise = rules
	c.stateRules(rules)
}

func (c *compiler) stateRules(rules uint32) {
	c.edit(func(c *Catalog) { c.rules = max(c.rules, rules) })
}
