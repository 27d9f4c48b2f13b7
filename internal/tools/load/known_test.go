package load

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// storesNo loads a file, and returns how the promise is broken if that succeeds and the table has some line.
func storesNo(t *testing.T, line string, c *fakeCluster, text string, opts Options) error {
	if _, err := Load(t.Context(), c, "t", file(t, text), opts); err != nil {
		wantError(t, err, "--verbatim")
	} else if strings.Contains(c.export(base.CSV), "\n"+line+"\n") {
		return known.Broken("the load succeeds, and the table has the row %q", line)
	}
	return nil
}

// Nothing in these files tells the line from a row.
func TestASmallSubtotalWithoutALabelIsNoRow(t *testing.T) {
	known.Bug(t, "total-becomes-row", func() error {
		return storesNo(t, "Oslo,35", new(fakeCluster), "id,amount\nann,10\nbob,25\nOslo,35\ndan,5\n", byID)
	})
}

func TestASecondHeaderThatSharesNoNameIsNoRow(t *testing.T) {
	const header = "login,surname,forename"
	known.Bug(t, "joined-files-swapped-columns", func() error {
		return storesNo(t, header, newCluster("*user string", "first string", "last string"), "user,first,last\nann,Ann,Smith\n"+header+"\nbob,Jones,Bob\n", Options{})
	})
}

// The file does not name its table, and the cluster no longer lists its export.
func TestRestoringAnOldPlainCopyMakesNoMixture(t *testing.T) {
	const backup, later = "id,n\n1,100\n2,0\n", "1,60\n3,40\n"
	c := balancesWith(t, later)
	known.Bug(t, "restore-keeps-later-rows", func() error {
		_, err := Load(t.Context(), c, "t", file(t, backup), Options{})
		if got := c.export(base.CSV); got != backup && got != "id,n\n"+later {
			return known.Broken("the table holds %q, and the load's error is %v", got, err)
		}
		return nil
	})
}
