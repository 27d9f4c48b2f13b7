package folder

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/rigs/must"
	"github.com/quarrytide/tidemark/internal/tools/mirror"
)

func nameOfNight(night int) string { return fmt.Sprintf("20270101T%06dZ-AAAAAAAA", night) }

// withNights returns a folder in which some nights have been current, in that order.
func withNights(t *testing.T, nights ...int) *Target {
	target := New(t.TempDir(), Options{})
	for _, night := range nights {
		m := Manifest{
			Copy: mirror.Copy{ID: "A", SnapshotTS: client.Timestamp(night)}, Name: nameOfNight(night), Previous: target.name,
			Tables: []Entry{{File: "ledger.csv", SHA256: "0"}},
		}
		target.name = m.Name
		must.Do(os.MkdirAll(target.copyDir(m.Name), 0o777), create(target.copyDir(m.Name)+client.ManifestName, m.write))
	}
	return target
}

func nightsToRemove(target *Target, keep int) (nights []int) {
	needless := must.Get(target.needless(keep))
	for night := range 10 {
		if needless[nameOfNight(night)].Name != "" {
			nights = append(nights, night)
		}
	}
	return nights
}

func TestAsManyCopiesStayWhateverHasBecomeOfOne(t *testing.T) {
	for name, harm := range map[string]func(dir string) error{
		"renamed": func(dir string) error { return os.Rename(dir, filepath.Join(dir, "../month-end")) },
		"removed": os.RemoveAll,
		"damaged": func(dir string) error { return os.WriteFile(dir+client.ManifestName, []byte("{"), 0o666) },
	} {
		target := withNights(t, 1, 2, 3, 4, 5, 6, 7)
		must.Do(harm(target.copyDir(nameOfNight(5))))
		must.Equal(t, name+", with room for all", nightsToRemove(target, 6), nil)
		must.Equal(t, name+", with room for four", nightsToRemove(target, 4), []int{1, 2})
	}
}

func TestTheCopyThatReadersWereLastInStaysWhateverItsInstant(t *testing.T) {
	must.Equal(t, "the nights that go", nightsToRemove(withNights(t, 5, 1, 2), 2), []int{5})
}
