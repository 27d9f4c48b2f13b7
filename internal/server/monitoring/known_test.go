package monitoring

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

func TestASliceOfThePartnersOwnChoosingIsNotTheNightsCopy(t *testing.T) {
	spotCheck := exportAt(tonight, "a", 100, "released", true)
	spotCheck.Recipe = &meta.Recipe{Asked: schema.Slice{Columns: []string{"id"}}}
	known.Bug(t, "copies-view-misleads", func() error {
		if view := summary(t, &record{exports: []meta.Export{spotCheck}}, nil, tonight.Add(time.Hour)); strings.Contains(view, ", a delivered") {
			return known.Broken("one column of table a was taken, and the view is %q", view)
		}
		return nil
	})
}
