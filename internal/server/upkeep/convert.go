package upkeep

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrytide/tidemark/internal/cluster/governor"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/storage/replica"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

const (
	// converting is the consumer that brings ranges to their tables' columns. It has the share of one partner.
	converting governor.Consumer = "converting"
	// convertBytes is how much NDJSON one command converts. The range's writes wait for that, so it is more only while there are none.
	convertBytes, idleConvertBytes = 32 << 10, 512 << 10
	// convertCost is a core's time for a kibibyte, on three replicas. A node applies as many commands of other leaders as they do of its own.
	convertCost = 70 * time.Microsecond
	// convertAtOnce is how many of a node's ranges have a command under way.
	convertAtOnce = 2
)

// Unconverted returns how many of the ranges that the node leads are being converted, or wait for their turn.
func (k *Keeper) Unconverted() int64 { return k.unconverted.Load() }

// convertRanges has the ranges that this node leads hear of changes to their tables' columns, convert their totals, and erase dropped values.
func (k *Keeper) convertRanges(view *meta.View) {
	due := map[*replica.Replica]ranges.Command{}
	for r, w := range k.replicas {
		t := view.TableByID(w.report.Table)
		if t == nil || !w.report.Unconverted && w.report.Revision >= t.Schema.Revision() || !view.Serves(t.ID) || !r.Leads() {
			continue
		}
		command := ranges.Command{Key: r.Descriptor().Span.Start}
		if w.report.Revision < t.Schema.Revision() {
			command.Alter = t.Schema.History()
		}
		due[r] = command
	}
	k.unconverted.Store(int64(len(due)))
	if len(due) == 0 {
		return
	}
	k.startTask(converting, func(ctx context.Context) {
		var work errgroup.Group
		work.SetLimit(convertAtOnce)
		for r, command := range due {
			work.Go(func() error { return k.convert(ctx, r, command) })
		}
		_ = work.Wait() // it fails only when the task's time is up, and a later round goes on
	})
}

func (k *Keeper) convert(ctx context.Context, r *replica.Replica, command ranges.Command) (err error) {
	for err = ctx.Err(); err == nil; command.Alter = nil {
		command.Convert = idleConvertBytes
		if k.Governor.Limited() {
			command.Convert = convertBytes
		}
		result := propose(ctx, r, command)
		if err = k.Governor.Wait(ctx, converting, convertCost*time.Duration(1+result.RowBytes>>10)); !result.Waiting {
			break
		}
	}
	return err
}

// propose returns a replica's answer to a command, or the zero result if it gives none.
func propose(ctx context.Context, r *replica.Replica, command ranges.Command) ranges.Result {
	done := make(chan ranges.Result, 1)
	structural := command.Convert == 0 || command.Alter != nil // reads wait for such a command, and a conversion changes nothing that they see
	r.Propose(statemachine.Encode(nil, &command), structural, func(reply []byte, _ error) {
		var result ranges.Result
		_, _ = result.UnmarshalMsg(reply) // after an error there is no reply
		done <- result
	})
	select {
	case result := <-done:
		return result
	case <-ctx.Done():
		return ranges.Result{}
	}
}
