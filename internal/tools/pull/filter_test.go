package pull

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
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

// No bytes can fail a reader behind such a filter, so only the pull's own error tells of the failure.
func TestBehindAFilterThatPicksRowsThePullNamesItsFailure(t *testing.T) {
	p := newPullTest(t)
	p.job.Parallel = 1
	p.atHalf(func() { p.cluster.Expire(base.EndLease) })
	var stream strings.Builder
	_, err := p.job.ToWriter(t.Context(), &stream)
	must.Equal(t, "the pull's error", client.CodeOf(err), client.SnapshotExpired)

	rows := slices.Collect(strings.Lines(string(p.want)))
	picked := linesThat(func(line string) bool { return slices.Contains(rows, line) })(stream.String())
	if picked == "" || len(picked) == len(p.want) || !strings.HasPrefix(string(p.want), picked) {
		t.Errorf("the reader's %d bytes are not some of the table's first rows", len(picked))
	}
}
