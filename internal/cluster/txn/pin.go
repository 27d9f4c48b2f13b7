package txn

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
)

// Arm tells every range of some tables of an instant that the oracle has not reached yet.
func Arm(ctx context.Context, cluster Cluster, version base.Version, ts base.Timestamp, tables []base.TableID) error {
	arm := ranges.Command{Arm: ts, Cuts: true, OneShelf: true, CountsDropped: version >= ranges.CountsDroppedSince, Undo: version >= ranges.UndoSince}
	return Broadcast(ctx, cluster, tableSpans(tables), arm, nil)
}

// Seal completes an instant that the oracle has passed, and returns each table's sections.
func Seal(ctx context.Context, cluster Cluster, ts base.Timestamp, tables []base.TableID) ([][]base.Extent, error) {
	sections := make([][]base.Extent, len(tables))
	err := Broadcast(ctx, cluster, tableSpans(tables), ranges.Command{Seal: ts}, func(r ranges.Result) {
		i := slices.Index(tables, r.Section.Span.Start.Table())
		sections[i] = append(sections[i], r.Section)
	})
	if err != nil {
		return nil, err
	}
	for i, table := range tables {
		// Both halves of a range that split after it was ready report the same section.
		slices.SortFunc(sections[i], func(a, b base.Extent) int { return cmp.Compare(a.Span.Start, b.Span.Start) })
		sections[i] = slices.Compact(sections[i])
		if !base.Tile(sections[i], base.TableSpan(table)) {
			return nil, fmt.Errorf("the sections at %s do not tile table %d", ts, table)
		}
	}
	return sections, nil
}

func tableSpans(tables []base.TableID) []base.Span {
	spans := make([]base.Span, len(tables))
	for i, table := range tables {
		spans[i] = base.TableSpan(table)
	}
	return spans
}
