package input

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
)

// FuzzRange holds every range that is accepted against the standard library's reading of it.
func FuzzRange(f *testing.F) {
	for _, header := range []string{"bytes=0-0", "bytes=5-", "bytes=-5", "bytes=-0", "bytes=9-1", "bytes=1-2,4-5", "bytes=10-", "bytes=0-99999999999999999999"} {
		f.Add(header, uint8(10))
		f.Add(header, uint8(0))
	}
	f.Fuzz(func(t *testing.T, header string, size uint8) {
		start, end, err := ParseRange(header, int64(size))
		if err != nil {
			if !slices.Contains([]base.Code{base.BadRequest, base.PastEnd, base.RangeNotSatisfiable}, base.CodeOf(err)) {
				t.Fatalf("%q: %v", header, err)
			}
			return
		}
		if start < 0 || start >= end || end > int64(size) {
			t.Fatalf("%q of %d bytes selects %d to %d", header, size, start, end)
		}
		r, w := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		r.Header.Set("Range", header)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(strings.Repeat("x", int(size))))
		// It refuses numbers beyond an int64 and units in upper case, which HTTP allows.
		if got := fmt.Sprintf("bytes %d-%d/%d", start, end-1, size); w.Code == http.StatusPartialContent && got != w.Header().Get("Content-Range") {
			t.Fatalf("%q selects %s, not %s", header, got, w.Header().Get("Content-Range"))
		}
	})
}
