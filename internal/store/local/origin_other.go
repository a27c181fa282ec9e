//go:build !unix && !windows

package local

// factsOf learns nothing in a browser, so a copy of its profile goes unnoticed.
func factsOf(string) (_ fileFacts, ok bool) { return fileFacts{}, false }
