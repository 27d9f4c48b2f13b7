package pull

import (
	"encoding/csv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestTheMarkerPassesAFilterThatDropsLinesWhichAreNotText(t *testing.T) {
	var j Job
	var passed strings.Builder
	j.Request.Format = "csv"
	for line := range strings.Lines("id,n\n1,2\n3," + j.markerFor(&passed).stored) {
		if utf8.ValidString(line) { // as grep does in a UTF-8 locale
			passed.WriteString(line)
		}
	}
	known.Bug(t, "filter-loses-marker", func() error {
		if rows, err := csv.NewReader(strings.NewReader(passed.String())).ReadAll(); err == nil {
			return known.Broken("a stream that failed reads as %d whole lines", len(rows))
		}
		return nil
	})
}
