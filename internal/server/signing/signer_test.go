package signing

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/export"
)

// Clients hold these across an upgrade, so they must never change.
const (
	goldenToken = "AQAAAAAAAAPoAAABAAAAAAAAAAAAAAAAEYBrZXnSmcugROcPA1qVjtPrFVX8"
	goldenPath  = "/download/abc123/798a9c83c3e0e47fdb8efc53ea9c47e8/ledger-abc123.ndjson"
)

var (
	goldenExport   = &meta.Export{ID: "abc123", TableName: "ledger", TS: 1000}
	goldenPosition = export.Position{Offset: 1 << 40, Past: 17, LastKey: []byte("\x80key")}
)

func TestGoldenTokenAndURL(t *testing.T) {
	s := New(testSecret)
	if got := s.Token(goldenExport, goldenPosition); got != goldenToken {
		t.Errorf("the token is %s", got)
	}
	if got, err := s.ParseToken(goldenExport, goldenToken); err != nil || fmt.Sprint(got) != fmt.Sprint(goldenPosition) {
		t.Errorf("the token reads as %v, %v", got, err)
	}
	if got := s.DownloadPath(goldenExport, 0); got != goldenPath {
		t.Errorf("the path is %s", got)
	}
}

func TestWhatAnotherSecretSignedHoldsOnlyWhileThatIsAccepted(t *testing.T) {
	r, parts := new(http.Request), strings.Split(goldenPath, "/")
	for i, name := range []string{"id", "signature", "name"} {
		r.SetPathValue(name, parts[2+i])
	}
	next := New([]byte("the next secret"))
	for want, s := range map[bool]Signer{true: next.Accepting(testSecret), false: next.Accepting(nil)} {
		_, err := s.ParseToken(goldenExport, goldenToken)
		_, opens := s.Opens(r)
		if got := [3]bool{opens, err == nil, s.ProvesInit(InitProof(testSecret))}; got != [3]bool{want, want, want} {
			t.Errorf("the URL, the token and the proof hold: %v, want %v", got, want)
		}
		if s.DownloadPath(goldenExport, 0) != next.DownloadPath(goldenExport, 0) || s.ProvesInit(InitProof(nil)) {
			t.Error("it signs with another secret, or accepts an empty one")
		}
	}
}

func FuzzAURLKeepsItsHolder(f *testing.F) {
	s := New(testSecret)
	given := strings.Split(s.PathOf("abc123", 0xab, "t.csv"), "/")[3]
	bare, _, _ := strings.Cut(given, holderMark)
	for _, signature := range []string{given, bare, bare + "-", bare + "-0", bare + "-0ab", bare + "-AB", bare + "-ac", given + "-ab"} {
		f.Add(signature)
	}
	f.Fuzz(func(t *testing.T, signature string) {
		r := new(http.Request)
		r.SetPathValue("id", "abc123")
		r.SetPathValue("signature", signature)
		r.SetPathValue("name", "t.csv")
		if holder, ok := s.Opens(r); ok != (signature == given) || ok && holder != 0xab {
			t.Errorf("%q opens: %v, for the holder %x", signature, ok, holder)
		}
		if id, holder := ParseS3AccessKey(signature); S3AccessKey(id, holder) != signature {
			t.Errorf("as an access key, %q reads as %q and %x", signature, id, holder)
		}
	})
}

func FuzzTokenIsUnforgeable(f *testing.F) {
	for i := range goldenToken {
		f.Add(goldenToken[:i])
		f.Add(goldenToken[:i] + "_" + goldenToken[i+1:])
	}
	f.Add(goldenToken + "\n")
	s := New(testSecret)
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := s.ParseToken(goldenExport, token); (err == nil) != (token == goldenToken) {
			t.Errorf("%q: %v", token, err)
		}
	})
}

func FuzzTokenRoundTrip(f *testing.F) {
	f.Add(int64(0), int64(0), []byte(nil))
	f.Add(int64(1<<63-1), int64(5), []byte("\x00\xff"))
	s, urlSafe := New(testSecret), regexp.MustCompile(`^[\w-]+$`)
	f.Fuzz(func(t *testing.T, offset, past int64, key []byte) {
		token := s.Token(goldenExport, export.Position{Offset: offset, Past: past, LastKey: key})
		got, err := s.ParseToken(goldenExport, token)
		if err != nil || got.Offset != offset || got.Past != past || !bytes.Equal(got.LastKey, key) || !urlSafe.MatchString(token) {
			t.Errorf("%s reads as %v, %v", token, got, err)
		}
	})
}

var testSecret = []byte("a secret for tests only")

func TestASliceIDTellsSlicesApartAndNeedsTheSecret(t *testing.T) {
	s, slice := New(testSecret), &meta.Export{ID: "a", Table: 1, Recipe: &meta.Recipe{ID: "one"}}
	id := s.SliceID(slice)
	if again := s.SliceID(&meta.Export{ID: "b", Table: 1, Recipe: slice.Recipe}); again != id {
		t.Errorf("one slice has the ids %s and %s", id, again)
	}
	for name, other := range map[string]string{
		"another slice":   s.SliceID(&meta.Export{Table: 1, Recipe: &meta.Recipe{ID: "two"}}),
		"the whole table": s.SliceID(&meta.Export{Table: 1}),
		"another secret":  New([]byte("another secret")).SliceID(slice),
	} {
		if other == id {
			t.Errorf("%s gives the same id", name)
		}
	}
}
