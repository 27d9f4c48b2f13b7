package ingest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
	"github.com/quarrytide/tidemark/internal/storage/store"
)

const (
	// mostPartBytes bounds a part's NDJSON. A range does not split until its table has a name.
	mostPartBytes = 1 << 30
	// A builder asks the governor for each sliceBytes of NDJSON, which take about buildCost each.
	sliceBytes, buildCost = 32 << 10, 6 * time.Nanosecond
)

// builder makes the files and the state of a range from its rows.
type builder struct {
	UploadHeader
	table  *schema.Table
	parse  func(dst, object []byte) (schema.Row, error)
	files  *store.Draft
	sizes  []int64 // of the files, once they are finished
	state  *ranges.Rebuild
	digest *xxh3.Hasher

	lines, bytes int64
	// Both keys begin with the same keyStart bytes, and value always has the load's timestamp.
	key, lastKey, value []byte
	keyStart            int
}

func newBuilder(view *meta.View, load meta.LoadID, p UploadHeader, files *store.Draft) *builder {
	hidden := view.Load(load).Table
	table, prefix := view.TableByID(hidden.ID).Schema, statemachine.RowSpace+string(base.RowKey(hidden.ID, nil))
	b := &builder{
		UploadHeader: p, table: table, parse: view.TableByID(hidden.ID).ParseRow, files: files, state: ranges.NewRebuild(base.Descriptor{Span: p.Span}, table, view.SegmentBytes).At(view.ClusterVersion),
		digest: xxh3.New(),
		key:    []byte(prefix), lastKey: []byte(prefix), keyStart: len(prefix), value: ranges.RecordPrefix(hidden.Loaded),
	}
	_, _ = b.digest.WriteString(string(load))
	return b
}

// add takes whole lines. After an error the builder is of no use.
func (b *builder) add(text []byte, pace func(cost time.Duration) error) error {
	b.bytes += int64(len(text))
	if b.bytes > mostPartBytes {
		return base.Errorf(base.TooLarge, "a part may have %d MiB of rows: divide this one", mostPartBytes>>20)
	}
	allowed := 0
	for line := range bytes.Lines(text) {
		allowed -= len(line)
		if allowed < 0 {
			if err := pace(time.Duration(sliceBytes-allowed) * buildCost); err != nil {
				return err
			}
			allowed = sliceBytes
		}
		b.lines++
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		if err := b.addRow(line); err != nil {
			return base.Errorf(base.CodeOf(err), "line %d of the part: %v", b.lines, err)
		}
	}
	return nil
}

func (b *builder) addRow(object []byte) error {
	value, err := b.parse(b.value, object)
	if err != nil {
		return err
	}
	row := value[len(b.value):]
	b.value, b.key = value[:len(b.value)], b.table.AppendKey(b.key[:b.keyStart], row)
	if err := b.table.CheckWritable(row); err != nil && !b.AllowYearZero {
		return err
	}
	switch key := b.key[len(statemachine.RowSpace):]; {
	case bytes.Compare(b.key, b.lastKey) <= 0:
		return b.misplaced("does not come after that of the row before it, and a part's rows must be sorted by key, without repeats")
	case string(key) < string(b.Span.Start) || string(key) >= string(b.Span.End):
		return b.misplaced(`is not between the part's "from" and "to"`)
	}
	_, _ = b.digest.Write(value)
	b.state.AddRow(b.key, value)
	b.key, b.lastKey = b.lastKey, b.key
	return b.files.Set(b.lastKey, value)
}

func (b *builder) misplaced(why string) error {
	key, _ := b.table.AppendKeyJSON(nil, b.key[b.keyStart:]) // the key came from the same table
	return base.Errorf(base.BadRequest, "the key %.200s %s", key, why)
}

func (b *builder) finish() (err error) {
	if b.sizes, err = b.files.Finish(); err != nil {
		return fmt.Errorf("write the part's files: %w", err)
	}
	return nil
}

// rangeID returns an id that only a part of the same load has, with the same rows and the same essence of a state.
func (b *builder) rangeID() base.RangeID {
	return base.RangeIDOf(xxh3.Hash(binary.BigEndian.AppendUint64(b.state.Essence(), b.digest.Sum64())))
}
