package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

var modified = time.Date(2027, 1, 8, 1, 0, 0, 5e8, time.UTC)

// folderOf returns a folder whose objects hold their own keys. Looking up one whose key ends with ! fails.
func folderOf(keys ...string) Folder {
	return Folder{Prefix: "e/", Data: "e/", Modified: modified, From: func(from string) iter.Seq2[Object, error] {
		return func(yield func(Object, error) bool) {
			for _, key := range slices.Sorted(slices.Values(keys)) {
				var err error
				if strings.HasSuffix(key, "!") {
					err = base.Errorf(base.Unavailable, "lost")
				}
				if key >= from && !yield(Object{key, func() (Content, error) { return contentOf(key), nil }}, err) {
					return
				}
			}
		}
	}}
}

func contentOf(key string) Content {
	return Content{Bytes: int64(len(key)), SHA256: [32]byte{0xab}, Send: func(start, end int64, writeHead func()) error {
		writeHead()
		return sent(key[start:end])
	}}
}

// sent carries a body to [ask].
type sent string

func (s sent) Error() string { return string(s) }

func ask(f Folder, method, target string, headers ...string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, "/"+Bucket+target, nil)
	for pair := range slices.Chunk(headers, 2) {
		r.Header.Set(pair[0], pair[1])
	}
	err := f.Serve(w, r)
	if body, ok := errors.AsType[sent](err); ok {
		_, _ = io.WriteString(w, string(body))
	} else if err != nil {
		WriteError(w, err)
	}
	return w
}

// outcome returns an answer's status, with its error's code or else its body.
func outcome(w *httptest.ResponseRecorder) string {
	var refused errorBody
	if xml.Unmarshal(w.Body.Bytes(), &refused) != nil {
		return fmt.Sprint(w.Code, " ", w.Body)
	}
	return fmt.Sprint(w.Code, " ", refused.Code)
}

func TestPagesOfAnySizeListEachEntryOnce(t *testing.T) {
	seed := rand.New(rand.NewPCG(1, 1)).Int
	for range 1000 {
		text := rapid.StringMatching(`e/[ab/+ ]{0,4}`)
		keys, prefix := rapid.SliceOfNDistinct(text, 1, -1, rapid.ID).Example(seed()), rapid.StringMatching(`(e(/[ab/+ ]{0,2})?)?`).Example(seed())
		after, delimiter := rapid.OneOf(rapid.Just(""), text).Example(seed()), rapid.SampledFrom([]string{"", "/", "a+"}).Example(seed())
		var want, got []string
		for _, key := range keys {
			if at := strings.Index(strings.TrimPrefix(key, prefix), delimiter); delimiter != "" && at >= 0 && strings.HasPrefix(key, prefix) {
				key = key[:len(prefix)+at+len(delimiter)]
			}
			if strings.HasPrefix(key, prefix) && key > after && !slices.Contains(want, key) {
				want = append(want, key)
			}
		}
		most := rapid.IntRange(1, 4).Example(seed())
		query := url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {fmt.Sprint(most)}, "encoding-type": {"url"}, "marker": {after}}
		if rapid.Bool().Example(seed()) {
			query["list-type"], query["start-after"], query["marker"] = []string{"2"}, []string{after}, nil
		}
		for more := true; more; {
			var page listing
			must.Do(xml.Unmarshal(ask(folderOf(keys...), http.MethodGet, "?"+query.Encode()).Body.Bytes(), &page))
			for _, e := range page.Contents {
				got = append(got, must.Get(url.QueryUnescape(e.Key)))
			}
			for _, p := range page.CommonPrefixes {
				got = append(got, must.Get(url.QueryUnescape(p.Prefix)))
			}
			more = page.IsTruncated
			if page.count() > most || len(got) > len(want) || more != (len(got) < len(want)) {
				t.Fatalf("after %q of %q came the page %+v", got, want, page)
			}
			if page.KeyCount != nil {
				query.Set("continuation-token", page.NextContinuationToken)
			} else {
				query.Set("marker", must.Get(url.QueryUnescape(page.NextMarker)))
			}
		}
		slices.Sort(got)
		if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

const wantETag = `"ab000000000000000000000000000000-1"`

func TestAListingSaysWhatAHeadDoes(t *testing.T) {
	f := folderOf("e/t/part")
	var page listing
	must.Do(xml.Unmarshal(ask(f, http.MethodGet, "/?list-type=2").Body.Bytes(), &page))
	must.Equal(t, "the listing", page.Contents, []entry{{"e/t/part", "2027-01-08T01:00:00.000Z", wantETag, 8, "STANDARD"}})
	h := ask(f, http.MethodHead, "/e/t/part").Header()
	must.Equal(t, "the headers", []string{h.Get("Last-Modified"), h.Get("ETag"), h.Get("Content-Length")}, []string{"Fri, 08 Jan 2027 01:00:00 GMT", wantETag, "8"})
}

func TestRequestsGetTheAnswersThatToolsExpect(t *testing.T) {
	f := folderOf("e/t/part", "e/u/a", "e/u/b!")
	f.Data = "e/t/"
	must.Equal(t, "a listing of what a reader looks for", ask(f, http.MethodGet, "?prefix=e/t/_metadata/").Code, http.StatusOK)
	for _, c := range [][]string{
		{"200 e/t/part", "GET", "/e/t/part?x-id=GetObject"},
		{"206 e/t/part", "GET", "/e/t/part?partNumber=1"},
		{"206 t/p", "GET", "/e/t/part", "Range", "bytes=2-4", "If-Match", wantETag},
		{"206 part", "GET", "/e/t/part", "Range", "bytes=4-99", "If-Match", strings.Trim(wantETag, `"`)},
		{"206 e/t/part", "GET", "/e/t/part", "Range", "bytes=-65536"},
		{"416 InvalidRange", "GET", "/e/t/part", "Range", "bytes=8-"},
		{"416 InvalidRange", "GET", "/e/t/part", "Range", "bytes=9-"},
		{"400 InvalidArgument", "GET", "/e/t/part", "Range", "bytes=0-1,3-4"},
		{"400 InvalidArgument", "GET", "/e/t/part?partNumber=2"},
		{"412 PreconditionFailed", "GET", "/e/t/part", "If-Match", `"other"`},
		{"412 PreconditionFailed", "GET", "/e/t/part", "If-Unmodified-Since", "Fri, 08 Jan 2027 00:59:59 GMT"},
		{"200 e/t/part", "GET", "/e/t/part", "If-Unmodified-Since", "Fri, 08 Jan 2027 01:00:00 GMT", "If-None-Match", `"other"`},
		{"304 ", "GET", "/e/t/part", "If-None-Match", wantETag},
		{"404 NoSuchKey", "HEAD", "/e"},
		{"404 NoSuchKey", "HEAD", "/e/t/"},
		{"404 NoSuchKey", "GET", "/e/t/par"},
		{"403 AccessDenied", "GET", "/d/t/part"},
		{"403 AccessDenied", "GET", "?list-type=2&prefix=d/t/"},
		{"403 AccessDenied", "GET", "?prefix=e2/"},
		{"403 AccessDenied", "GET", "?prefix=e/misspelt/"},
		{"403 AccessDenied", "GET", "-misspelt?prefix=e/t/"},
		{"403 AccessDenied", "PUT", "/e/t/part"},
		{"403 AccessDenied", "DELETE", "/e/t/part"},
		{"503 ServiceUnavailable", "GET", "?prefix=e/u/"},
		{"503 ServiceUnavailable", "GET", "/e/u/b"},
		{"501 NotImplemented", "GET", "?versions"},
		{"501 NotImplemented", "GET", "/e/t/part?tagging"},
		{"400 InvalidArgument", "GET", "?max-keys=-1"},
		{"400 InvalidArgument", "GET", "?list-type=2&continuation-token=*"},
		{"200 ", "HEAD", ""},
	} {
		must.Equal(t, fmt.Sprint(c[1:]), outcome(ask(f, c[1], c[2], c[3:]...)), c[0])
	}
}

func TestASignatureHoldsForWhatItsClientSent(t *testing.T) {
	const query = "?list-type=2&prefix=e%2Ft%20x%2F&delimiter="
	// check has a request arrive that botocore signed for https://data.example.com/tidemark/export1.
	check := func(arrived, endpoint string, late time.Duration, change func(*http.Request), secrets ...string) string {
		r := httptest.NewRequest(http.MethodGet, arrived+"/"+Bucket+query, nil)
		r.URL.Path = "/" + Bucket
		r.Header = http.Header{
			"Range": {"bytes=0-9"}, "X-Amz-Date": {"20270108T010000Z"}, "X-Forwarded-For": {"192.0.2.1"},
			"X-Amz-Content-Sha256": {"e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"},
			"Authorization":        {"AWS4-HMAC-SHA256 Credential=e/20270108/eu-west-1/s3/aws4_request, SignedHeaders=host;range;x-amz-content-sha256;x-amz-date, Signature=13703690973f17badd8dc2fa92e6c09e4594d575f7e32b79d9ebc7fdd7ba5a55"},
		}
		if change != nil {
			change(r)
		}
		signature, err := ReadSignature(r, modified.Add(late))
		if err == nil {
			err = signature.Check(secrets, []*url.URL{must.Get(url.Parse(endpoint))})
		}
		if err == nil {
			return signature.AccessKeyID
		}
		w := httptest.NewRecorder()
		WriteError(w, err)
		return outcome(w)
	}
	const public, inner, wrong = "https://data.example.com/tidemark/export1", "http://upstream", "403 SignatureDoesNotMatch"
	must.Equal(t, "as it was sent", check(public, inner, 0, nil, "right"), "e")
	must.Equal(t, "rewritten by a proxy", check(inner, public, 0, nil, "right"), "e")
	must.Equal(t, "with a default port in the endpoint", check(inner, "https://data.example.com:443/tidemark/export1", 0, nil, "right"), "e")
	must.Equal(t, "by the other secret", check(public, inner, 14*time.Minute, nil, "new", "right"), "e")
	must.Equal(t, "for another endpoint", check(inner, inner, 0, nil, "right"), wrong)
	must.Equal(t, "by a wrong secret", check(public, public, 0, nil, "wrong"), wrong)
	must.Equal(t, "too late", check(public, inner, 16*time.Minute, nil, "right"), "403 RequestTimeTooSkewed")
	for what, c := range map[string]struct {
		change func(*http.Request)
		want   string
	}{
		"another range":  {func(r *http.Request) { r.Header.Set("Range", "bytes=0-8") }, wrong},
		"no range":       {func(r *http.Request) { r.Header.Del("Range") }, wrong},
		"another query":  {func(r *http.Request) { r.URL.RawQuery += "/" }, wrong},
		"another method": {func(r *http.Request) { r.Method = http.MethodHead }, wrong},
		"no signature":   {func(r *http.Request) { r.Header.Del("Authorization") }, "403 AccessDenied"},
		"no date":        {func(r *http.Request) { r.Header.Del("X-Amz-Date") }, "403 AccessDenied"},
		"an API key":     {func(r *http.Request) { r.Header.Set("Authorization", "Bearer tm_1") }, "400 AuthorizationHeaderMalformed"},
	} {
		must.Equal(t, what, check(public, public, 0, c.change, "right"), c.want)
	}
}
