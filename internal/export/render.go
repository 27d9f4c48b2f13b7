package export

import (
	"context"
	"fmt"

	"github.com/quarrytide/tidemark/internal/schema"
)

// render scans this node's replica, and appends to b the rows from the start of a span
// up to its end or the range's. It never waits for a client or a peer while it holds a scan slot.
func (s *Service) render(ctx context.Context, req request, b *buffer) (result, error) {
	table, err := s.tableOf(ctx, req)
	if err != nil {
		return result{}, err
	}
	if err := s.scans.Acquire(ctx, 1); err != nil {
		return result{}, err
	}
	defer s.scans.Release(1)
	scratch := spareSlices.Get().(*sliceBuffers)
	defer spareSlices.Put(scratch)

	var (
		got     tally
		sum     schema.Summer
		pending = scratch.plain[:0]
	)
	// flush compresses pending until fewer than atLeast bytes are left.
	flush := func(atLeast int) error {
		rest := pending
		for len(rest) >= atLeast {
			slice := rest[:min(len(rest), sliceBytes)]
			rest = rest[len(slice):]
			if got.Size.Bytes += int64(len(slice)); got.Size.Bytes > req.Want.Size.Bytes {
				s.metrics.mismatches.Inc()
				return fmt.Errorf("the replica holds more than the %d bytes that its totals say", req.Want.Size.Bytes)
			}
			_, _ = sum.Write(slice) // it cannot fail
			b.frames = s.codec.appendFrame(b.frames, slice)
			if err := s.pace(ctx, rendering, len(slice)); err != nil {
				return err
			}
		}
		pending = append(pending[:0], rest...)
		return nil
	}
	end, err := s.source.Scan(req.TS, req.Span, func(row schema.Row) error {
		got.Rows++
		if pending = table.AppendLine(pending, req.Format, row); len(pending) < sliceBytes {
			return nil
		}
		return flush(sliceBytes)
	})
	if err == nil {
		err = flush(1)
	}
	if cap(pending) <= 2*sliceBytes {
		scratch.plain = pending
	}
	got.Size.Checksum = sum.Sum64()
	return result{End: end, Tally: got}, err
}

func (s *Service) tableOf(ctx context.Context, req request) (*schema.Table, error) {
	id := req.Span.Start.Table()
	v, err := s.source.View()
	if err != nil || v.TableByID(id) == nil {
		if v, err = s.source.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	if table := v.TableByID(id); table != nil {
		return table.Schema, nil
	}
	return nil, fmt.Errorf("table %d has been deleted", id)
}
