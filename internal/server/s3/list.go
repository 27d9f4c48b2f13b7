package s3

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// maxKeys is the most entries in a page, as at Amazon.
const maxKeys = 1000

// listing is the answer of both versions of ListObjects.
type listing struct {
	XMLName      struct{} `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix string
	Delimiter    string `xml:",omitempty"`
	EncodingType string `xml:",omitempty"`
	MaxKeys      int
	IsTruncated  bool

	Marker, NextMarker string `xml:",omitempty"` // of version 1

	KeyCount                                             *int   // this and the next are of version 2
	StartAfter, ContinuationToken, NextContinuationToken string `xml:",omitempty"`

	Contents       []entry
	CommonPrefixes []commonPrefix
}

type entry struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

type commonPrefix struct{ Prefix string }

func (l *listing) count() int { return len(l.Contents) + len(l.CommonPrefixes) }

func (f Folder) serveListing(w http.ResponseWriter, query url.Values) error {
	l, after, err := parseListing(query)
	if err != nil {
		return err
	}
	if !strings.HasPrefix(l.Prefix, f.Prefix) && !strings.HasPrefix(f.Prefix, l.Prefix) {
		return f.outside()
	}
	last, err := f.fill(l, after)
	switch {
	case err != nil:
		return err
	case l.count() == 0 && l.MaxKeys > 0 && after == "" && !strings.HasPrefix(l.Prefix, f.Data):
		return f.outside()
	case l.KeyCount == nil:
		l.NextMarker = last
	default:
		*l.KeyCount, l.NextContinuationToken = l.count(), base64.RawURLEncoding.EncodeToString([]byte(last))
	}
	if l.EncodingType != "" {
		l.escape()
	}
	return writeXML(w, http.StatusOK, l)
}

func (f Folder) outside() error {
	return accessDenied.because("these credentials open only one export, whose parts are under %s/%s", Bucket, f.Data)
}

// parseListing returns an empty answer to a query, and the key or common prefix after which its entries begin.
func parseListing(query url.Values) (l *listing, after string, err error) {
	l = &listing{Name: Bucket, Prefix: query.Get("prefix"), Delimiter: query.Get("delimiter"), EncodingType: query.Get("encoding-type")}
	if l.EncodingType != "" && l.EncodingType != "url" {
		return nil, "", invalidArgument.because("encoding-type must be url, not %.100q", l.EncodingType)
	}
	if l.MaxKeys, err = strconv.Atoi(cmp.Or(query.Get("max-keys"), strconv.Itoa(maxKeys))); err != nil || l.MaxKeys < 0 {
		return nil, "", invalidArgument.because("max-keys must be a count, not %.100q", query.Get("max-keys"))
	}
	l.MaxKeys = min(l.MaxKeys, maxKeys)
	common := []string{"prefix", "delimiter", "encoding-type", "max-keys"}
	if query.Get("list-type") != "2" {
		l.Marker = query.Get("marker")
		return l, l.Marker, takesOnly(query, append(common, "marker")...)
	}
	l.KeyCount, l.StartAfter, l.ContinuationToken = new(0), query.Get("start-after"), query.Get("continuation-token")
	continued, err := base64.RawURLEncoding.DecodeString(l.ContinuationToken)
	if err != nil {
		return nil, "", invalidArgument.because("the continuation-token has been altered")
	}
	return l, cmp.Or(string(continued), l.StartAfter), takesOnly(query, append(common, "list-type", "start-after", "continuation-token", "fetch-owner")...)
}

// fill adds a page of entries. If more follow, it returns the last one's key or prefix.
func (f Folder) fill(l *listing, after string) (last string, _ error) {
	if l.MaxKeys == 0 {
		return "", nil
	}
	for o, err := range f.From(max(l.Prefix, after)) {
		rest, within := strings.CutPrefix(o.Key, l.Prefix)
		if err != nil || !within {
			return "", err
		}
		name := o.Key
		group, _, grouped := strings.Cut(rest, l.Delimiter)
		grouped = grouped && l.Delimiter != ""
		if grouped {
			name = l.Prefix + group + l.Delimiter
		}
		switch {
		case name <= after:
			continue
		case l.count() == l.MaxKeys:
			l.IsTruncated = true
			return after, nil
		case grouped:
			l.CommonPrefixes = append(l.CommonPrefixes, commonPrefix{name})
		default:
			content, err := o.Open()
			if err != nil {
				return "", err
			}
			// Whole seconds agree with Last-Modified.
			modified := f.Modified.UTC().Truncate(time.Second).Format("2006-01-02T15:04:05.000Z")
			l.Contents = append(l.Contents, entry{name, modified, content.etag(), content.Bytes, "STANDARD"})
		}
		after = name
	}
	return "", nil
}

func (l *listing) escape() {
	texts := []*string{&l.Prefix, &l.Delimiter, &l.Marker, &l.NextMarker, &l.StartAfter}
	for i := range l.Contents {
		texts = append(texts, &l.Contents[i].Key)
	}
	for i := range l.CommonPrefixes {
		texts = append(texts, &l.CommonPrefixes[i].Prefix)
	}
	for _, text := range texts {
		*text = strings.ReplaceAll(url.QueryEscape(*text), "%2F", "/")
	}
}
