package load

import (
	"strings"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/known"
)

// storesNo loads a file, and returns how the promise is broken if that succeeds and the table has some line.
func storesNo(t *testing.T, line string, c *fakeCluster, text string, opts Options) error {
	if _, err := loadOne(t.Context(), c, file(t, text), opts); err != nil {
		wantError(t, err, "--verbatim")
	} else if strings.Contains(c.export(base.CSV), "\n"+line+"\n") {
		return known.Broken("the load succeeds, and the table has the row %q", line)
	}
	return nil
}

// Ordinary rows have sums of a few terms too.
func TestASmallSubtotalWithoutALabelIsNoRow(t *testing.T) {
	for line, text := range map[string]string{
		"Oslo,35":     "id,amount\nann,10\nbob,25\nOslo,35\ndan,5\n",
		"Oslo,137.35": "id,amount\na,100.25\nb,30.10\nc,7.00\nOslo,137.35\n",
		"Net,77.15":   "id,amount\na,100.25\nb,-30.10\nc,7.00\nNet,77.15\n",
	} {
		t.Run(line, func(t *testing.T) {
			known.Bug(t, "total-becomes-row", func() error { return storesNo(t, line, new(fakeCluster), text, byID) })
		})
	}
}

func TestASmallTotalWithoutALabelIsNoRowWhereverItStands(t *testing.T) {
	for line, load := range map[string]struct {
		into *fakeCluster
		text string
		opts Options
	}{
		"Europe,137.35":  {newAmounts(), "id,amount\nEurope,137.35\na,100.25\nb,30.10\nc,7\n", Options{}},
		"Oslo,1307.35":   {newAmounts(), "id;amount\na;1.000,25\nb;300,10\nc;7,00\nOslo;1.307,35\nd;1\n", Options{}},
		"Kaikki,1300.50": {new(fakeCluster), "id;n\nKaikki;1.300,50\na;1.000,25\nb;300,00\nc;0,25\n", byID},
	} {
		t.Run(line, func(t *testing.T) {
			known.Bug(t, "total-becomes-row", func() error { return storesNo(t, line, load.into, load.text, load.opts) })
		})
	}
}

// Each of these lines has the form of a row such as email,Em,Ail.
func TestASecondHeaderThatSharesFewNamesIsNoRow(t *testing.T) {
	for _, header := range []string{"login,surname,forename", "user,surname,forename", "login,last,given name", "login,first,last", "User Name,Last Name,First Name", "surname,forename,User"} {
		t.Run(header, func(t *testing.T) {
			known.Bug(t, "joined-files-swapped-columns", func() error {
				return storesNo(t, header, newCluster("*user string", "first string", "last string"), "user,first,last\nann,Ann,Smith\n"+header+"\nbob,Jones,Bob\n", Options{})
			})
		})
	}
}

// The line has the form of a row in which two numbers are missing.
func TestASecondHeaderThatSharesNoNameIsNoRow(t *testing.T) {
	known.Bug(t, "joined-files-swapped-columns", func() error {
		return storesNo(t, "who,postcode,years", new(fakeCluster), "id,age,zip\nann,30,1000\nwho,postcode,years\nbob,2000,40\n", byID)
	})
}

// The lines have the form of id,language, de,German and id,Indonesian.
func TestAHeaderBelowATitleLikeATableIsNoRow(t *testing.T) {
	known.Bug(t, "create-takes-title-for-header", func() error {
		return storesNo(t, "id,city", new(fakeCluster), "id,ACME\nPeriod,January\nid,city\nA1,Bonn\n", byID)
	})
}
