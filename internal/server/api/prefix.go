package api

import (
	"net/http"
	"path"
	"strings"

	"github.com/quarrytide/tidemark/internal/server/s3"
)

// prefix is the path of a node's public URL. Some proxies pass it on and others take it off, so a node accepts both.
type prefix struct {
	path string // without a final slash; empty if there is none
	// roots has the first segment of every route. It tells a prefix such as /download from the route of that name.
	roots map[string]bool
}

func newPrefix(path string, routes []route) prefix {
	p := prefix{path: path, roots: map[string]bool{"": true, s3.Bucket: true}}
	for _, r := range routes {
		_, pattern, _ := strings.Cut(r.pattern, " ")
		p.roots[firstSegment(pattern)] = true
	}
	return p
}

func firstSegment(path string) string {
	segment, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return segment
}

// around returns a handler that takes the prefix off the requests that have it.
func (p prefix) around(h http.Handler) http.Handler {
	if p.path == "" {
		return h
	}
	stripping := http.StripPrefix(p.path, h)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rest, has := strings.CutPrefix(r.URL.EscapedPath(), p.path)
		switch {
		case has && rest == "" && !p.roots[firstSegment(p.path)]: // the status page's links are relative to a folder
			w.Header().Set("Location", "./"+path.Base(p.path)+"/")
			w.WriteHeader(http.StatusTemporaryRedirect)
		case has && strings.HasPrefix(rest, "/") && p.roots[firstSegment(rest)]:
			stripping.ServeHTTP(w, r)
		default:
			h.ServeHTTP(w, r)
		}
	})
}
