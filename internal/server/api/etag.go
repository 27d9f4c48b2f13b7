package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// encoding is the form in which a download's body carries an export's bytes.
type encoding uint8

const (
	plain encoding = iota
	compressed
	patched  // and compressed
	columnar // and perhaps patched
)

// etag names one encoding of an export. Only the plain one is strong, since the others' bytes depend on
// what the node has cached. A part that the query selects has a URL of its own, so it needs no other tag.
func etag(e *meta.Export, as encoding) string {
	switch as {
	case compressed:
		return `W/"` + string(e.ID) + `-zstd"`
	case patched:
		return `W/"` + string(e.ID) + `-patched"`
	case columnar:
		return `W/"` + string(e.ID) + `-columns"`
	}
	return `"` + string(e.ID) + `"`
}

// checkValidators refuses a client that expects another file. For a wrong If-Range, HTTP would
// send the whole file, which wget splices onto its old one.
//
// A Range is answered with plain bytes, so it cannot continue a compressed body. An offset in the
// query counts plain bytes in every encoding, so it may come with any of the export's tags.
func checkValidators(h http.Header, e *meta.Export) error {
	tags := []string{etag(e, plain)}
	if h.Get("Range") == "" {
		tags = append(tags, etag(e, compressed), etag(e, patched), etag(e, columnar))
	}
	return checkTags(h, "this export's uncompressed bytes", tags...)
}

// checkTags fails if a request has validators that name none of some tags. The first is that of what.
func checkTags(h http.Header, what string, tags ...string) error {
	matches := func(tag string) bool { return slices.Contains(tags, strings.TrimSpace(tag)) }
	if given := h.Get("If-Range"); given != "" && !matches(given) {
		return base.Errorf(base.PreconditionFailed, "If-Range does not match the ETag of %s, %s", what, tags[0])
	}
	given := strings.Join(h.Values("If-Match"), ",")
	if given != "" && given != "*" && !slices.ContainsFunc(strings.Split(given, ","), matches) {
		return base.Errorf(base.PreconditionFailed, "If-Match does not name the ETag of %s, %s", what, tags[0])
	}
	return nil
}
