package follow

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const (
	noteFormat          = 1
	mayHaveBeenUnlogged = "has been truncated or rewritten, and may have been unlogged for a while, since the publication does not name it"
)

// note is what a source's followers keep in the cluster for each other. Work is entered here before it is done, and can be done twice.
type note struct {
	Format      int
	Origin      upstream.Origin
	Publication string
	Slot        string
	// Start is where the slot begins, and zero until it has been made.
	Start changes.LSN
	// Marks are those that vouch for the log which has been followed.
	Marks marks `json:",omitzero"`
	// Reach and Time are those of the latest rows that were read from the tables, and not from the stream.
	Reach  changes.LSN
	Time   time.Time
	Tables map[string]*tableNote
}

type tableNote struct {
	Shape upstream.Shape
	changes.History
	// Stale is why it must be copied afresh.
	Stale string `json:",omitempty"`
	// Copy stays until the table is known to have kept its shape throughout.
	Copy *copyNote `json:",omitempty"`
	// Attached has the partitions whose rows are yet to be read.
	Attached []uint32 `json:",omitempty"`
	// Rewrite is a doubt about a new file, as earlier builds noted it.
	Rewrite json.RawMessage `json:",omitempty"`
}

type copyNote struct {
	Load client.Load
	// Left has the spans that are not known to be stored. Without any, and without a load, the copy is done.
	Left []*spanNote
}

type spanNote struct {
	upstream.Span
	// Cut says that it may have been stored as one part, and so must not be divided.
	Cut bool `json:",omitempty"`
}

func (t *tableNote) needsCopy() bool { return t.Stale != "" || t.Copy != nil && t.Copy.Load.ID != "" }

func (n *note) encode() string {
	text, _ := json.Marshal(n) // it has nothing that can fail
	return base64.StdEncoding.EncodeToString(s2.EncodeBetter(nil, text))
}

func decodeNote(encoded string) (*note, error) {
	n := &note{Format: noteFormat, Tables: map[string]*tableNote{}}
	if encoded == "" {
		return n, nil
	}
	const mostBytes = 64 << 20
	text, err := base64.StdEncoding.DecodeString(encoded)
	if size, _ := s2.DecodedLen(text); err == nil && size <= mostBytes {
		text, err = s2.Decode(nil, text)
	}
	n.Format = 0
	if err == nil {
		err = json.Unmarshal(text, n)
	}
	if err != nil || n.Format != noteFormat || n.Tables == nil || slices.Contains(slices.Collect(maps.Values(n.Tables)), nil) {
		return nil, upstream.Unfit("the source has been followed by another program or a later release, whose state this one cannot read: use that, or another --name")
	}
	return n, nil
}

// start returns the position from which the stream is needed, given the source's.
func (n *note) start(position changes.LSN) changes.LSN {
	earliest := ^changes.LSN(0)
	for _, t := range n.Tables {
		earliest = min(earliest, t.Copied)
	}
	return max(position, n.Start, earliest)
}

// furthest returns the position up to which the source's tables may have anything of the log.
func (n *note) furthest(source client.Source) changes.LSN {
	return max(changes.LSN(max(source.LSN, source.Reach)), n.Reach, n.Start)
}

// reshape notes what a table needs in order to go from its last shape to the present one, which it has at some position.
func (t *tableNote) reshape(now *upstream.Table, at changes.LSN) {
	was := t.Shape
	t.Shape = now.Shape
	t.noteDropped(was)
	switch same := was.Equal(now.Shape); {
	case t.Stale != "":
	case t.Rewrite != nil:
		t.Stale = mayHaveBeenUnlogged
	case t.Copy != nil && !same:
		t.Stale = "has changed during its copy"
	case t.Copy != nil && !t.needsCopy():
		t.Copy = nil
	case was.Published != now.Shape.Published:
		t.Stale = "has been made again, or is published in another way"
	case was.Guard != now.Shape.Guard:
		t.Stale = "has had its key made again"
	case !same:
		t.Stale = t.reshapeStorage(was, now, at)
		if t.Stale == "" {
			t.Stale = t.reshapeColumns(was, now, at)
		}
	}
}

// noteDropped lists the names that no longer stand for the columns that they did. Partners' grants must not pass to other columns by those.
func (t *tableNote) noteDropped(was upstream.Shape) {
	for _, old := range was.Columns {
		stays := func(c upstream.ColumnShape) bool {
			return c.Name == old.Name && (c.Number == old.Number || was.OID != t.Shape.OID)
		}
		if !slices.ContainsFunc(t.Shape.Columns, stays) && !slices.Contains(t.Dropped, old.Name) {
			t.Dropped = append(t.Dropped, old.Name)
		}
	}
}

// reshapeStorage returns why the table must be copied afresh, if it must.
func (t *tableNote) reshapeStorage(was upstream.Shape, now *upstream.Table, at changes.LSN) string {
	for holder, storage := range was.Storage {
		sameColumns := slices.EqualFunc(was.Columns, now.Shape.Columns, func(a, b upstream.ColumnShape) bool { return a.Writer == b.Writer })
		switch {
		case now.Shape.Storage[holder] == storage:
		case now.Partitioned:
			return "has had a partition detached, dropped, truncated or rewritten"
		case !sameColumns:
			return "has been rewritten"
		case !now.AlwaysLogged && (was.Toast == 0 || was.Toast != now.Shape.Toast):
			return mayHaveBeenUnlogged
		}
	}
	for holder := range now.Shape.Storage {
		if was.Storage[holder] != "" {
			continue
		} else if t.Arrivals == nil {
			t.Arrivals = map[uint32]changes.Arrival{}
		}
		arrival := now.Arrivals[holder]
		arrival.Seen = at
		t.Attached, t.Arrivals[holder] = append(t.Attached, holder), arrival
	}
	return ""
}

// reshapeColumns returns why the table must be copied afresh, if it must. The stream knows a column only by its name,
// so a name must not have stood for two columns.
func (t *tableNote) reshapeColumns(was upstream.Shape, now *upstream.Table, at changes.LSN) string {
	for _, old := range was.Columns {
		i := slices.IndexFunc(now.Shape.Columns, func(c upstream.ColumnShape) bool { return c.Number == old.Number })
		switch {
		case i < 0:
		case !now.Shape.Columns[i].Continues(old):
			return fmt.Sprintf("has had its column %q renamed, or its type changed", old.Name)
		case len(now.Shape.Columns[i].Labels) > len(old.Labels):
			t.believeOnly(old, at)
		}
	}
	next := was.LastColumn + 1
	for _, c := range now.Shape.Columns {
		switch {
		case slices.ContainsFunc(was.Columns, func(old upstream.ColumnShape) bool { return old.Number == c.Number }):
			continue
		case slices.Contains(now.Defaulted, c.Name):
			return fmt.Sprintf("has got the column %q with a default", c.Name)
		case c.Number != next || slices.Contains(t.Dropped, c.Name):
			return fmt.Sprintf("has got the column %q in place of another", c.Name)
		case t.Added == nil:
			t.Added = map[string]changes.LSN{}
		}
		t.Added[c.Name] = at
		if len(c.Labels) > 0 {
			t.believeOnly(upstream.ColumnShape{Name: c.Name}, at)
		}
		next++
	}
	return ""
}

// believeOnly has rows read from PostgreSQL if, up to a position, the stream gives them a label that a column had not been seen to have.
func (t *tableNote) believeOnly(seen upstream.ColumnShape, until changes.LSN) {
	old := changes.OldLabels{Column: seen.Name, Until: until}
	for _, label := range seen.Labels {
		old.Texts = append(old.Texts, label.Text)
	}
	t.Labels = append(t.Labels, old)
}

// forgetUpTo forgets what matters only to the stream before a position.
func (t *tableNote) forgetUpTo(position changes.LSN) {
	t.Labels = slices.DeleteFunc(t.Labels, func(old changes.OldLabels) bool { return old.Until <= position })
	maps.DeleteFunc(t.Arrivals, func(_ uint32, a changes.Arrival) bool { return a.Seen <= position })
}
