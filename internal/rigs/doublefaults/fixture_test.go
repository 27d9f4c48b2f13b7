package doublefaults

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/internal/rigs/whole"
)

const (
	// ranges is enough for every node to share one with each of the other zones' nodes.
	ranges = 24
	// deadAfter is the default, so that no repair ends a wait.
	deadAfter = 15 * time.Minute
	// patience is how long a story may take to serve again.
	patience = 45 * time.Second
)

var firstSeed = flag.Uint64("seed", 0, "the seed of the first story")

func needLongStories(t *testing.T) {
	if os.Getenv("TIDEMARK_LONG_TESTS") == "" {
		t.Skip("set TIDEMARK_LONG_TESTS=1 to run it")
	}
}

// stage is a cluster in three zones, with a table that has a row in each of many ranges. a and b are in different zones.
type stage struct {
	*whole.Cluster
	a, b  *whole.Machine
	count int // the least that each row has
	// repair, if it is set, ends a wait that starting every node would not.
	repair func()
}

func tell(t *testing.T, o whole.Options, story func(*stage)) {
	t.Helper()
	o.Zones, o.DeadAfter = 3, deadAfter
	whole.Run(t, o, func(c *whole.Cluster) {
		s := &stage{Cluster: c, a: c.Pick(c.Storage)}
		s.b = c.Pick(whole.Without(c.Storage, s.zoneOf(s.a)...))
		if third := whole.Without(c.Storage, s.a, s.b); len(third) == 1 && c.ID(third[0]) < c.ID(s.a) {
			s.a = third[0] // the first witness of b's farewell
		}
		s.change("/v1/tables", `{"name":"counts","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"n","type":"int64"}]}`)
		s.change("/v1/txn", `{"ops":[`+eachRow(`{"op":"put","table":"counts","row":{"id":%d,"n":0}}`)+`]}`)
		s.change("/v1/tables/counts/split", `{"keys":[`+eachRow(`{"id":%d}`)+`]}`)
		time.Sleep(10 * time.Second) // to spread them
		c.AwaitWhole()
		story(s)
	})
}

func eachRow(format string) string {
	var all []string
	for id := range ranges {
		all = append(all, fmt.Sprintf(format, id))
	}
	return strings.Join(all, ",")
}

func (s *stage) change(path, body string) {
	s.Must(func(m *whole.Machine) error { return m.Change(http.MethodPost, path, body, nil) })
}

func (s *stage) zoneOf(m *whole.Machine) []*whole.Machine {
	return slices.DeleteFunc(slices.Clone(s.Storage), func(other *whole.Machine) bool { return other.Zone != m.Zone })
}

func each(machines []*whole.Machine, do func(*whole.Machine)) {
	for _, m := range machines {
		do(m)
	}
}

// counts reports whether a transaction over every range commits within a limit.
func (s *stage) counts(limit time.Duration, through ...*whole.Machine) bool {
	s.count++
	body := `{"ops":[` + eachRow(`{"op":"put","table":"counts","row":{"id":%d,"n":`+fmt.Sprint(s.count)+`}}`) + `]}`
	committed := whole.Await(limit, func() bool {
		m := s.Pick(through)
		return m.Running() && m.Change(http.MethodPost, "/v1/txn", body, nil) == nil
	})
	if !committed {
		s.count--
	}
	return committed
}

func (s *stage) mustCount(through ...*whole.Machine) {
	if !s.counts(patience, through...) {
		s.Fatalf("some range has taken no write for %v", patience)
	}
}

// mustNotForget ends the story if a node serves a row from before the last count.
func (s *stage) mustNotForget(at ...*whole.Machine) {
	for _, m := range at {
		for id := range ranges {
			var read struct{ Row struct{ N int } }
			err := m.Call(http.MethodGet, fmt.Sprint("/v1/tables/counts/row?id=", id), "", &read)
			if err == nil && read.Row.N < s.count {
				s.Fatalf("%v serves a count of %d, after %d was acknowledged", m, read.Row.N, s.count)
			}
		}
	}
}

const succession = "this process succeeds the last"
