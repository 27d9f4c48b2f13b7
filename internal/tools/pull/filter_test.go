package pull

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// passesBehind returns a cut at which a failed CSV stream is taken for a whole one behind a filter, or -1.
func passesBehind(filter func(stream string) string) int {
	text, marker := samples["csv"], Job{Request: client.ExportRequest{Format: "csv"}}.markerFor(nil).stored
	for cut := range len(text) + 1 {
		if readers["csv"]([]byte(filter(text[:cut]+marker))) == nil {
			return cut
		}
	}
	return -1
}

func linesThat(pass func(line string) bool) func(string) string {
	return func(stream string) string {
		var passed strings.Builder
		for line := range strings.Lines(stream) {
			if pass(line) {
				passed.WriteString(line)
			}
		}
		return passed.String()
	}
}

func TestTheMarkerPassesFiltersThatTakeOnlyText(t *testing.T) {
	for name, filter := range map[string]func(string) string{
		"grep -v": linesThat(utf8.ValidString),
		"iconv":   func(stream string) string { text, _, _ := strings.Cut(stream, "\xff"); return text },
	} {
		if cut := passesBehind(filter); cut >= 0 {
			t.Errorf("behind %s, a stream that failed after %d bytes passes", name, cut)
		}
	}
}

func TestTheMarkerPassesAFilterThatPicksRows(t *testing.T) {
	known.Bug(t, "filter-loses-marker", func() error {
		if cut := passesBehind(linesThat(regexp.MustCompile(`^(id,memo,note|1,plain,x)\n`).MatchString)); cut >= 0 {
			return known.Broken("a stream that failed after %d bytes passes", cut)
		}
		return nil
	})
}
