package recovery

import (
	"bytes"
	"testing"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARowThatALaggingReplicaCannotReadKeepsTheVersionsOfALogThatIsAhead(t *testing.T) {
	d, old, put := base.Descriptor{ID: 1}, []byte("1"), []byte("2")
	lagging := &Replica{Descriptor: d, Term: 1, Index: 5}
	ahead := &Replica{Descriptor: d, Stateless: true, Of: d.ID, Logs: []Log{{Range: d.ID, Marks: []Entry{{1, 1}, {1, 9}}}}}
	page := Page{Keys: []string{"row"}, Values: [][]byte{old}, Unsure: []Unsure{{Key: "row", Versions: [][]byte{put}, Latest: put, Range: d.ID, Index: 3}}}
	c := choice{unknown: true, from: lagging}.broughtForward("row", []*Replica{ahead}, []Page{page}, func(a, than []byte) bool { return bytes.Compare(a, than) > 0 })
	must.Equal(t, "whether the row is left out", c.unknown, true)
	must.Equal(t, "whether the logged put is kept", bytes.Contains(bytes.Join(c.versions, nil), put), true)
}
