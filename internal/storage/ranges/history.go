package ranges

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

//msgp:vartuple Bucket

// Shelf is a key prefix in the history space, under which buckets are stored. A range owns the shelves that end
// with its id and its count of splits. No other range has records there, so one deletion can remove many neighbouring
// buckets. After a split the buckets stay where they are, and each half has its own keys in them.
type Shelf string

func shelfOf(id base.RangeID, splits uint32) Shelf {
	return Shelf(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(id)), splits))
}

// ownShelf is the range's shelf for the buckets that have some newest pin. It begins with that pin, after an id that no range has.
// So the shelves that an ended instant empties lie together whatever their range, and fill whole files.
func (s *State) ownShelf(newest base.Timestamp) Shelf {
	return Shelf(appendTimestamp(make([]byte, 8), newest)) + shelfOf(s.Descriptor.ID, s.Splits)
}

func (s *State) owns(shelf Shelf) bool {
	return strings.HasSuffix(string(shelf), string(shelfOf(s.Descriptor.ID, s.Splits)))
}

// commonShelf is shared by all ranges. On it, the versions that the same pins see
// lie together whatever their range. So they fill whole files, which can be deleted without being read.
var commonShelf = Shelf(strings.TrimPrefix(statemachine.CommonShelf, statemachine.HistorySpace))

// fewPins is the most pins with which disk formats 2 and 3 put every new bucket on the common shelf.
const fewPins = 8

// shelfFor places a new bucket. Only a log of those formats still puts one on a shelf of the range's own.
func (s *State) shelfFor(b Bucket) Shelf {
	if s.OneShelf || b.Layer > 0 || len(s.Pins) <= fewPins || b.Oldest == s.Pins[0].TS {
		return commonShelf
	}
	return s.ownShelf(b.Newest)
}

// never is later than every timestamp.
const never = ^base.Timestamp(0)

func (s Shelf) whole() statemachine.Interval {
	return statemachine.Interval{Start: Bucket{Shelf: s}.prefix(), End: Bucket{Shelf: s, Oldest: never, Newest: never}.prefix()}
}

// Bucket holds the replaced versions that are seen by just the pins from Oldest to Newest.
// They all become useless at once, when the last of those pins ends, so releasing
// them costs at most one range deletion however many there are.
type Bucket struct {
	Oldest, Newest base.Timestamp
	// Bytes is the size of the versions as NDJSON. A split may share it out by an estimate, but keeps
	// the sum: every pin in the bucket has both halves in one section, so they go together.
	Bytes int64
	Shelf Shelf

	Layer Layer `msg:",omitempty" since:"6"`
	// Cells is the length of the records that have only some cells of a row, and Undone is the part of Bytes that those stand for.
	Cells  int64 `msg:",omitempty" since:"6"`
	Undone int64 `msg:",omitempty" since:"6"`
}

// Weight is in rough proportion to the disk that the bucket takes, among those of one table.
func (b Bucket) Weight() int64 { return b.Bytes - b.Undone + b.Cells }

func (b Bucket) prefix() string {
	key := append(append(make([]byte, 0, 32), statemachine.HistorySpace...), b.Shelf...)
	return string(appendTimestamp(appendTimestamp(key, b.Newest), base.Timestamp(b.Layer)<<spareShift|b.Oldest))
}

// Within returns the part of the store that has the bucket's versions of some keys.
func (b Bucket) Within(span base.Span) statemachine.Interval { return within(b.prefix(), span) }

// Versions bounds the rows, current or replaced, that a part of the store can have.
type Versions struct {
	FirstTable, LastTable base.TableID
	Oldest, Newest        base.Timestamp // of their bucket, or zero unless they are all in one
}

// VersionsIn describes an interval. It reports false if that is not in a space that has rows.
func VersionsIn(in statemachine.Interval) (Versions, bool) {
	v := Versions{LastTable: math.MaxUint32}
	prefix, shelved := statemachine.BucketOf(in.Start)
	switch {
	case strings.HasPrefix(in.Start, statemachine.RowSpace):
		prefix = statemachine.RowSpace
	case shelved && strings.HasPrefix(in.End, prefix):
		name := []byte(prefix[len(statemachine.CommonShelf):])
		v.Newest, v.Oldest = base.Timestamp(binary.BigEndian.Uint64(name)), base.Timestamp(binary.BigEndian.Uint64(name[8:]))&^spareByte
	default:
		return v, strings.HasPrefix(in.Start, statemachine.HistorySpace)
	}
	padding := base.RowKey(0, nil) // a bound may be shorter than a table's id
	v.FirstTable = (base.Key(in.Start[len(prefix):]) + padding).Table()
	if end, ok := strings.CutPrefix(in.End, prefix); ok {
		v.LastTable = (base.Key(end) + padding).Table()
		if base.Key(end) <= base.TableSpan(v.LastTable).Start {
			v.LastTable--
		}
	}
	return v, true
}

func (b Bucket) seenAt(ts base.Timestamp) bool { return b.Oldest <= ts && ts <= b.Newest }

// compareBuckets gives the order of the buckets in a range's state, and on a shelf of its own.
func compareBuckets(a, b Bucket) int {
	return cmp.Or(cmp.Compare(a.Newest, b.Newest), cmp.Compare(a.Oldest, b.Oldest), cmp.Compare(a.Layer, b.Layer))
}

// firstPinFrom returns the index of the first pin at or above ts.
func (r *Range) firstPinFrom(ts base.Timestamp) int {
	return sort.Search(len(r.state.Pins), func(i int) bool { return r.state.Pins[i].TS >= ts })
}

// pinRun is the range's pins from one index up to another.
type pinRun struct{ first, end int }

// bucketOf returns the bucket of some pins, which it adds if need be.
func (r *Range) bucketOf(seers pinRun, layer Layer) *Bucket {
	bucket := Bucket{Oldest: r.state.Pins[seers.first].TS, Newest: r.state.Pins[seers.end-1].TS, Layer: layer}
	i, found := slices.BinarySearchFunc(r.state.Buckets, bucket, compareBuckets)
	if !found {
		bucket.Shelf = r.state.shelfFor(bucket)
		r.state.Buckets = slices.Insert(r.state.Buckets, i, bucket)
	}
	return &r.state.Buckets[i]
}

// fileVersion files the record of a replaced version. That counts as its whole row, however few cells it has.
func (r *Range) fileVersion(key base.Key, seers pinRun, row schema.Row, bytes int64, value []byte) {
	b := r.bucketOf(seers, 0)
	bytes = r.heldBytes(*b, row, bytes)
	if r.bucketSums != nil {
		r.bucketSums.add(seers.first, seers.end, bytes)
	}
	r.file(key, b, value, bytes)
}

// file adds a record to a bucket, in which it counts for so many bytes of NDJSON.
func (r *Range) file(key base.Key, b *Bucket, value []byte, bytes int64) {
	before := b.Weight()
	b.Bytes += bytes
	if kindOf(value) != plainRow {
		b.Cells, b.Undone = b.Cells+int64(len(value)), b.Undone+bytes
	}
	if r.bucketSums != nil {
		r.bucketSums.weight += b.Weight() - before
	}
	r.store.Set(b.prefix()+string(key), value)
}

// heldBytes returns what a version counts for in a bucket, given its size by later columns.
// The bucket's oldest instant may show columns that have been dropped since, and the stored row keeps their values.
func (r *Range) heldBytes(b Bucket, row schema.Row, bytes int64) int64 {
	if !r.state.CountsDropped || r.columns.Revision() == 0 {
		return bytes
	}
	i := r.firstPinFrom(b.Oldest)
	if i == len(r.state.Pins) || r.state.Pins[i].Revision == r.columns.Revision() {
		return bytes
	}
	return max(bytes, int64(len(row)), r.columns.At(r.state.Pins[i].Revision).MeasureStored(row).In[base.NDJSON].Bytes)
}

// dropUnseenBuckets uses as few deletions as it can: each slows the store's reads until it is compacted.
func (r *Range) dropUnseenBuckets() {
	var runs []statemachine.Interval
	var open Shelf // that of the last run, while no bucket that is seen has come after it there
	r.state.Buckets = slices.DeleteFunc(r.state.Buckets, func(b Bucket) bool {
		i := r.firstPinFrom(b.Oldest)
		unseen := i == len(r.state.Pins) || !b.seenAt(r.state.Pins[i].TS)
		switch {
		case !unseen && b.Shelf == open:
			open = ""
		case !unseen:
		case !r.state.owns(b.Shelf):
			statemachine.Release(r.store, b.Within(r.span()))
			r.save = true
		case b.Shelf == open:
			runs[len(runs)-1].End = b.Within(r.span()).End
		default:
			runs, open = append(runs, b.Within(r.span())), b.Shelf
		}
		return unseen
	})
	for _, run := range runs {
		r.store.DeleteRange(run.Start, run.End)
		r.save = true
	}
}

// historyIntervals returns the parts of the store that hold this range's history.
func (r *Range) historyIntervals() []statemachine.Interval {
	var all []statemachine.Interval
	listed := map[Shelf]bool{}
	for _, b := range r.state.Buckets {
		if !r.state.owns(b.Shelf) {
			all = append(all, b.Within(r.span()))
		} else if !listed[b.Shelf] {
			all, listed[b.Shelf] = append(all, b.Shelf.whole()), true
		}
	}
	return all
}
