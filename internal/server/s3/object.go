package s3

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/server/input"
)

// etag has the form that Amazon gives an upload in parts. Tools take 32 digits alone for an MD5, and check it.
func (c Content) etag() string { return fmt.Sprintf(`"%.16x-1"`, c.SHA256) }

func (f Folder) open(key string) (Content, error) {
	if !strings.HasPrefix(key+"/", f.Prefix) { // tools ask whether a folder's name is a file's
		return Content{}, f.outside()
	}
	for o, err := range f.From(key) {
		if err != nil {
			return Content{}, err
		} else if o.Key == key {
			return o.Open()
		}
		break
	}
	return Content{}, noSuchKey.because("the export has no file %.200q", key)
}

func (f Folder) serveObject(w http.ResponseWriter, r *http.Request, key string, query url.Values) error {
	if err := takesOnly(query, "partNumber"); err != nil {
		return err
	}
	content, err := f.open(key)
	if err != nil {
		return err
	}
	h := w.Header()
	describe := func() {
		h.Set("ETag", content.etag())
		h.Set("Last-Modified", f.Modified.UTC().Format(http.TimeFormat))
	}
	if given, same := f.compare(r.Header.Get("If-Match"), r.Header.Get("If-Unmodified-Since"), content); given && !same {
		return preconditionFailed.because("the file's ETag is %s, and it was last modified at %s", content.etag(), f.Modified.UTC().Format(time.RFC3339))
	}
	if _, same := f.compare(r.Header.Get("If-None-Match"), r.Header.Get("If-Modified-Since"), content); same {
		describe()
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	start, end, ranged, err := selectBytes(strings.Join(r.Header.Values("Range"), ","), query, content.Bytes)
	if err != nil {
		return err
	}
	writeHead := func() {
		describe()
		h.Set("Accept-Ranges", "bytes")
		h.Set("Content-Type", content.Type)
		h.Set("Content-Length", strconv.FormatInt(end-start, 10))
		if !ranged {
			w.WriteHeader(http.StatusOK)
			return
		}
		h.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, content.Bytes))
		w.WriteHeader(http.StatusPartialContent)
	}
	if r.Method == http.MethodHead {
		writeHead()
		return nil
	}
	return content.Send(start, end, writeHead)
}

// compare reports whether a request has a list of ETags or else a date, and whether that stands for this content.
func (f Folder) compare(etags, date string, content Content) (given, same bool) {
	if etags != "" {
		return true, etags == "*" || strings.Contains(etags, strings.Trim(content.etag(), `"`)) // some tools leave out the quotes
	}
	since, err := http.ParseTime(date)
	return err == nil, err == nil && f.Modified.Unix() <= since.Unix()
}

func selectBytes(header string, query url.Values, size int64) (start, end int64, ranged bool, err error) {
	switch number := query.Get("partNumber"); {
	case number != "" && (number != "1" || header != ""):
		return 0, 0, false, invalidArgument.because("partNumber must be 1, and cannot be combined with a Range header")
	case header == "":
		return 0, size, number != "", nil
	}
	if start, end, err = input.ParseRange(header, size); err != nil && base.CodeOf(err) != base.BadRequest {
		err = invalidRange.because("the range starts beyond the file, which has %d bytes", size)
	}
	return start, end, true, err
}
