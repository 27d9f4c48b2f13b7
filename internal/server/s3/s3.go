// Package s3 speaks the part of Amazon S3's protocol that reading a folder takes: path-style requests with Signature Version 4,
// both versions of ListObjects, HeadObject and GetObject.
//
// Invariants:
//   - Only a prefix within [Folder.Data] can have an empty listing. Tools that sync delete their copy after one, and report success.
//   - A failure in the middle of a listing is an error, and never a shorter listing.
//   - A parameter that is not understood is refused, since ignoring it could send other bytes than were asked for.
package s3

import (
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

const (
	// Bucket is the name of the only bucket.
	Bucket = "tidemark-exports"
	// Region is the one that tools assume. Any other is accepted too.
	Region = "us-east-1"
)

// Folder is what one pair of credentials opens. Its objects never change.
type Folder struct {
	Prefix   string // begins every key, and ends with a slash
	Data     string // the prefix in which readers look for files that may not be there, such as Spark's _spark_metadata
	Modified time.Time
	// From yields the objects whose keys are not below a key, in the order of their keys.
	From func(key string) iter.Seq2[Object, error]
}

// Object is a file in a folder.
type Object struct {
	Key string
	// Open is called only if more than the key is needed.
	Open func() (Content, error)
}

// Content is what an object holds.
type Content struct {
	Bytes  int64
	SHA256 [32]byte
	Type   string
	// Send answers a GET with the bytes from start up to end. It calls writeHead once it is sure of the first.
	Send func(start, end int64, writeHead func()) error
}

// Addressed reports whether a request is for the bucket, or is signed as if for any.
func Addressed(r *http.Request) bool {
	_, inBucket := keyOf(r)
	return inBucket || strings.HasPrefix(r.Header.Get("Authorization"), "AWS4-")
}

func keyOf(r *http.Request) (key string, inBucket bool) {
	bucket, key, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	return key, bucket == Bucket
}

// Serve answers a request that is [Addressed], and whose signature is right. If it fails, it has written nothing.
func (f Folder) Serve(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return accessDenied.because("an export is read-only")
	}
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return invalidArgument.because("malformed query: %v", err)
	}
	query.Del("x-id") // some of Amazon's libraries name their operation in it
	switch key, inBucket := keyOf(r); {
	case !inBucket:
		return f.outside()
	case key != "":
		return f.serveObject(w, r, key, query)
	case r.Method == http.MethodHead:
		w.Header().Set("X-Amz-Bucket-Region", Region)
		return nil
	case query.Has("location"):
		return writeXML(w, http.StatusOK, location{})
	}
	return f.serveListing(w, query)
}

// location is empty for [Region].
type location struct {
	XMLName struct{} `xml:"http://s3.amazonaws.com/doc/2006-03-01/ LocationConstraint"`
}

func takesOnly(query url.Values, names ...string) error {
	for name, values := range query {
		if !slices.Contains(names, name) {
			return notImplemented.because("an export can only be listed and read, so the parameter %.100q is not supported", name)
		} else if len(values) > 1 {
			return invalidArgument.because("the parameter %q is given twice", name)
		}
	}
	return nil
}
