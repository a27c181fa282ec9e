package api

import "slices"

// Routes lists the pattern of every call that needs a token.
func Routes() (patterns []string) {
	s := new(server)
	for _, r := range slices.Concat(s.readRoutes(), s.writeRoutes(), s.hranaRoutes()) {
		patterns = append(patterns, r.pattern)
	}
	return patterns
}
