package follow

import (
	"encoding/base64"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/follow/changes"
	"github.com/quarrytide/tidemark/internal/tools/follow/upstream"
)

const noteFormat = 1

// note is what a source's followers keep in the cluster for each other. Work is entered here before it is done, and can be done twice.
type note struct {
	Format int
	// Strict says that no table has been through the shortcuts of release 0.6, which could leave wrong rows.
	Strict      bool `json:",omitempty"`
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
	// Dropped has the names that stand for other columns than in the cluster, or for none.
	Dropped []string `json:",omitempty"`
	// Stale is why it must be copied afresh.
	Stale string `json:",omitempty"`
	// Copy stays until the table is known to have kept its shape throughout.
	Copy *copyNote `json:",omitempty"`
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
	n := &note{Tables: map[string]*tableNote{}}
	if encoded == "" {
		return n, nil
	}
	const mostBytes = 64 << 20
	text, err := base64.StdEncoding.DecodeString(encoded)
	if size, _ := s2.DecodedLen(text); err == nil && size <= mostBytes {
		text, err = s2.Decode(nil, text)
	}
	if err == nil {
		err = json.Unmarshal(text, n)
	}
	if err != nil || n.Format != noteFormat || n.Tables == nil || slices.Contains(slices.Collect(maps.Values(n.Tables)), nil) {
		return nil, upstream.Unfit("the source has been followed by another program or a later release, whose state this one cannot read: use that, or another --name")
	}
	if !n.Strict {
		n.Strict = true
		n.copyAll("was copied by an earlier release")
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

// copyAll has every table copied afresh.
func (n *note) copyAll(cause string) {
	for _, t := range n.Tables {
		t.Stale = cause
	}
}
