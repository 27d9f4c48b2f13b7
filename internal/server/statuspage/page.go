// Package statuspage serves the files of the status page. The page holds no data.
// It asks for a key, and calls the HTTP interface as any client would.
package statuspage

import (
	_ "embed"
	"net/http"
)

var (
	//go:embed index.html
	index []byte
	//go:embed status.css
	style []byte
	//go:embed status.js
	script []byte
)

// These handlers serve the page's three files.
var (
	Index  = serve(index, "text/html")
	Style  = serve(style, "text/css")
	Script = serve(script, "text/javascript")
)

func serve(content []byte, contentType string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		h := w.Header()
		h.Set("Content-Type", contentType+"; charset=utf-8")
		h.Set("Content-Security-Policy", "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'")
		h.Set("Cache-Control", "no-cache")
		_, _ = w.Write(content)
	}
}
