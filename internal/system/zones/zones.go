// Package zones loads time zones from the program's own copy of the IANA database, so that a name means the same on every machine.
//
// Nothing else may call [time.LoadLocation]. It reads $ZONEINFO and the machine's files first, and time/tzdata only if those lack the name.
package zones

import (
	"archive/zip"
	"cmp"
	_ "embed"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"
)

// database is Go's build of the IANA database, which is in the public domain. To renew it, run go generate with the latest Go.
//
//go:generate install -m 644 $GOROOT/lib/time/zoneinfo.zip zoneinfo.zip
//go:embed zoneinfo.zip
var database string

var files = sync.OnceValues(func() (*zip.Reader, error) {
	return zip.NewReader(strings.NewReader(database), int64(len(database)))
})

// Load returns the zone with an IANA name, or UTC for "". No name means the machine's own zone. Its errors are for the user.
func Load(name string) (*time.Location, error) {
	all, err := files()
	if err != nil {
		return nil, err
	}
	// A stored schedule may spell its zone in any way in which some machine found the file.
	wanted := strings.TrimPrefix(path.Clean(cmp.Or(name, "UTC")), "posix/")
	switch wanted {
	case "UTC":
		return time.UTC, nil
	case "posixrules": // which the database's own build links to this zone
		wanted = "America/New_York"
	}
	for _, f := range all.File {
		if !strings.EqualFold(f.Name, wanted) {
			continue
		}
		rules, err := fs.ReadFile(all, f.Name)
		if err != nil {
			return nil, err
		}
		return time.LoadLocationFromTZData(f.Name, rules)
	}
	return nil, fmt.Errorf("the time zone %.100q is not a name such as UTC or Europe/Berlin", name)
}
