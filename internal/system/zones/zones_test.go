package zones

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// TestMain gives the process a machine's files in which Almaty is still at +06. Go reads ZONEINFO only once.
func TestMain(m *testing.M) {
	dir := must.Get(os.MkdirTemp("", "zones"))
	defer os.RemoveAll(dir)
	old := must.Get(fs.ReadFile(must.Get(files()), "Etc/GMT-6"))
	must.Do(os.Mkdir(filepath.Join(dir, "Asia"), 0o700))
	for _, name := range []string{"Asia/Almaty", "Asia/Atlantis"} {
		must.Do(os.WriteFile(filepath.Join(dir, name), old, 0o600))
	}
	must.Do(os.Setenv("ZONEINFO", dir))
	m.Run()
}

func hoursAhead(zone *time.Location) int {
	_, seconds := time.Date(2027, 1, 1, 0, 0, 0, 0, zone).Zone()
	return seconds / 3600
}

func TestAZoneDependsOnNoMachinesFiles(t *testing.T) {
	must.Equal(t, "by the machine's files", hoursAhead(must.Get(time.LoadLocation("Asia/Almaty"))), 6)
	for name, want := range map[string]int{"Asia/Almaty": 5, "posix/Asia/Almaty": 5, "./Asia//Almaty": 5, "asia/almaty": 5, "": 0, "UTC": 0, "posixrules": -5} {
		must.Equal(t, name, hoursAhead(must.Get(Load(name))), want)
	}
	for _, name := range []string{"Asia/Atlantis", "Asia", ".", "Local", "localtime", "right/Asia/Almaty", "/etc/localtime", "../Asia/Almaty"} {
		if _, err := Load(name); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("the zone %q gave %v", name, err)
		}
	}
}

func TestEveryZoneLoads(t *testing.T) {
	for _, f := range must.Get(files()).File {
		must.Equal(t, "the zone's name", must.Get(Load(f.Name)).String(), f.Name)
	}
}
