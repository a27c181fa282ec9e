// Package console holds the web pages that every replica serves: built
// from web/, on the TypeScript client, with nothing from outside the binary.
//
// The pages are public and hold no data. They call the HTTP API with its token,
// which they keep in the tab's sessionStorage.
//
// What they show comes from liars, so there are two defences. Every string
// reaches the page through dom.ts, as text, with its invisible characters
// spelt out. And the content security policy has the browser refuse any string
// as HTML or script, and any request to another origin.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

// Path is where Handler expects to be mounted.
const Path = "/console/"

// ClientPath is where Handler also serves the TypeScript client, bundled, for apps that have no build step.
const ClientPath = "/tidewatch.js"

//go:embed assets
var assets embed.FS

const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// The system's own table may be wrong, as it often is on Windows.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".mjs":  "text/javascript; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".svg":  "image/svg+xml",
}

// ContentType is the type of a page's file, or "" if it is not one of the usual kinds.
func ContentType(name string) string { return contentTypes[path.Ext(name)] }

// Handler serves the pages.
func Handler() http.Handler { return http.HandlerFunc(serve) }

func serve(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, Path), "/")
	if name == "" {
		name = "index.html"
	}
	content, err := fs.ReadFile(assets, "assets/"+name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	h := w.Header()
	h.Set("Content-Type", ContentType(name))
	h.Set("Content-Security-Policy", policy)
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Referrer-Policy", "no-referrer")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cache-Control", "no-cache")
	w.Write(content) // fails only if the client has gone
}

// URL opens the console of the API at addr, signed in by a login code. The code
// is in the fragment, which no request and no Referer carries.
func URL(addr, code string) string { return "http://" + addr + Path + "#code=" + code }
