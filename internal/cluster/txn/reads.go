package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

const (
	// mostRangesInPage ends a page that has crossed many ranges with few rows.
	mostRangesInPage = 256
	// keysInQuery bounds the time for which one query keeps a range from its writes.
	keysInQuery = 256
	// queriesAtOnce is how many queries of one read are under way together.
	queriesAtOnce = 64
)

// Leaders is the world as a read of several rows sees it. The first three methods are those of [Cluster].
type Leaders interface {
	AskTimestamp() PendingTimestamp
	Locate(key base.Key) base.Span
	Sleep(ctx context.Context, d time.Duration) error
	// LocateBefore is Locate for the last key of a span.
	LocateBefore(base.Span) base.Span
	// Query has each query answered, side by side, by the leader of the range in which its span starts: see [ranges.PendingQuery].
	Query(ctx context.Context, queries ...ranges.Query) ([]ranges.QueryResult, error)
}

// ErrTooManyBytes is how [ReadKeys] refuses rows that are too long together.
var ErrTooManyBytes = errors.New("the rows are too long together")

var errStale = errors.New("a range can no longer be read at that timestamp")

// atOneInstant has read use a new timestamp until every range can serve one. A range that could not keeps what the next will need.
func atOneInstant(ctx context.Context, from Leaders, read func(base.Timestamp) error) (base.Timestamp, error) {
	for {
		ts, err := from.AskTimestamp()(ctx)
		if err != nil {
			if from.Sleep(ctx, retryPause) != nil {
				return 0, err
			}
		} else if err := read(ts); !errors.Is(err, errStale) {
			return ts, err
		}
	}
}

// Page is the first rows of a span, at one timestamp.
type Page struct {
	TS   base.Timestamp
	Rows []ranges.Found
	Rest base.Span // that has yet to be read; empty if no row is there
}

// ReadPage answers a query of any span of one table, with no keys, at a timestamp above that of every transaction that has been acknowledged.
func ReadPage(ctx context.Context, from Leaders, q ranges.Query) (page Page, err error) {
	mostStale := 1
	page.TS, err = atOneInstant(ctx, from, func(ts base.Timestamp) (err error) {
		further := q
		further.TS, further.Rows = ts, q.Rows+1 // one more shows whether this page is the last
		page.Rows, page.Rest, err = walk(ctx, from, further, mostStale)
		mostStale = min(8*mostStale, mostRangesInPage)
		return err
	})
	if len(page.Rows) > q.Rows {
		page.Rows = page.Rows[:q.Rows]
		_, page.Rest = q.Divide(page.Rows[q.Rows-1].Key)
	}
	return page, err
}

// walk asks one range after another. It goes on past ranges that cannot serve the timestamp, until it has met mostStale, so that those are all ready for the next.
// That starts low, since such a range does not say whether its rows would have filled the page.
func walk(ctx context.Context, from Leaders, left ranges.Query, mostStale int) (rows []ranges.Found, rest base.Span, stale error) {
	for crossed := 0; crossed < mostRangesInPage && !left.Span.Empty(); {
		part, beyond := left, left.Span
		if left.Descending {
			part.Span.Start = max(part.Span.Start, from.LocateBefore(left.Span).Start)
			beyond.End = part.Span.Start
		} else {
			part.Span.End = min(part.Span.End, from.Locate(left.Span.Start).End)
			beyond.Start = part.Span.End
		}
		queryResults, err := from.Query(ctx, part)
		if err != nil {
			return nil, rest, err
		}
		switch queryResult := queryResults[0]; {
		case queryResult.Status == ranges.Stale:
			mostStale--
			if mostStale == 0 {
				return nil, rest, errStale
			}
			stale, left.Span, crossed = errStale, beyond, crossed+1
		case queryResult.Full:
			_, rest = left.Divide(queryResult.Rows[len(queryResult.Rows)-1].Key)
			return append(rows, queryResult.Rows...), rest, stale
		case queryResult.Status == ranges.OK:
			rows, crossed = append(rows, queryResult.Rows...), crossed+1
			left.Span, left.Rows, left.Bytes = beyond, left.Rows-len(queryResult.Rows), left.Bytes-bytesOf(queryResult.Rows)
		}
	}
	return rows, left.Span, stale
}

func bytesOf(rows []ranges.Found) (bytes int) {
	for i := range rows {
		bytes += len(rows[i].Row)
	}
	return bytes
}

// ReadKeys is [ReadPage] for some keys of any tables. It returns the rows that exist.
func ReadKeys(ctx context.Context, from Leaders, keys []base.Key, mostBytes int) (map[base.Key]ranges.Found, base.Timestamp, error) {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	rows := make(map[base.Key]ranges.Found, len(keys))
	ts, err := atOneInstant(ctx, from, func(ts base.Timestamp) (stale error) {
		clear(rows)
		for left, room := queriesFor(from, keys), mostBytes; len(left) > 0; {
			wave := slices.Clone(left[:min(len(left), queriesAtOnce)])
			left = left[len(wave):]
			for i := range wave {
				wave[i].TS, wave[i].Bytes = ts, min(room/len(wave), mostBytes/16)+1
			}
			queryResults, err := from.Query(ctx, wave...)
			if err != nil {
				return err
			}
			for i, queryResult := range queryResults {
				if queryResult.Status == ranges.Stale {
					stale = errStale // it goes on, so that every range is ready for the next timestamp
				}
				for _, row := range queryResult.Rows {
					rows[row.Key] = row
				}
				left, room = append(left, queriesFor(from, unanswered(wave[i].Keys, queryResult))...), room-bytesOf(queryResult.Rows)
			}
			if room < 0 {
				return ErrTooManyBytes
			}
		}
		return stale
	})
	return rows, ts, err
}

// unanswered returns the keys that must be asked for again at the same timestamp.
func unanswered(keys []base.Key, queryResult ranges.QueryResult) []base.Key {
	switch {
	case queryResult.Status == ranges.Moved || queryResult.Status == ranges.Wait:
		return keys
	case queryResult.Full:
		return keys[slices.Index(keys, queryResult.Rows[len(queryResult.Rows)-1].Key)+1:]
	}
	return nil
}

// queriesFor divides keys, which are in order, among their ranges.
func queriesFor(from Leaders, keys []base.Key) (queries []ranges.Query) {
	for len(keys) > 0 {
		n, _ := slices.BinarySearch(keys[:min(len(keys), keysInQuery)], from.Locate(keys[0]).End)
		queries = append(queries, ranges.Query{Span: base.Span{Start: keys[0], End: keys[n-1].Next()}, Keys: keys[:n], Rows: n})
		keys = keys[n:]
	}
	return queries
}
