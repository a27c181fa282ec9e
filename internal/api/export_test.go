package api

import "slices"

// Patterns lists every route that the server has.
func Patterns() (patterns []string) {
	s := new(server)
	for _, r := range slices.Concat(s.routes(), s.openRoutes()) {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}
