package control

import (
	"context"
	"time"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/cluster/txn"
)

// floorTime leaves time to answer within a node's call.
const floorTime = 8 * time.Second

// beginLoads begins a load or a restore. It answers once every write to the tables that they watch either can be read, or will end the watch.
// A repeat does all of that again, since the leader that logged the first may not have come so far.
func (l *Leader) beginLoads(ctx context.Context, c *meta.Command) (meta.Result, error) {
	result, err := l.command(ctx, c)
	if err != nil || result.Err != nil {
		return result, err
	}
	loads := []meta.LoadID{result.Load}
	for _, load := range result.Loads {
		loads = append(loads, load.ID)
	}
	var tables []base.TableID
	l.inspect(func(m *meta.Machine) { tables = m.Catalog.WatchedBy(loads) })
	latest, raised, err := l.raiseFloor(ctx, tables)
	if err != nil {
		return result, err
	} else if !raised {
		return meta.Result{Err: base.Errorf(base.Unavailable, "a range of a table that is to be replaced does not answer, so its writes cannot be watched: "+
			"try again when it is back, or pass --discard-writes (discard_writes=true)")}, nil
	}
	l.inspect(func(m *meta.Machine) {
		if refusal := m.Catalog.VetEarlierWrites(result.Loads, latest); refusal != nil {
			result = meta.Result{Err: refusal}
		}
	})
	return result, nil
}

// raiseFloor reports whether the ranges of some tables have finished or barred every attempt that may not know of the revocations so far. latest is as in [txn.RaiseFloor].
func (l *Leader) raiseFloor(ctx context.Context, tables []base.TableID) (latest map[base.TableID]base.Timestamp, raised bool, _ error) {
	if len(tables) == 0 {
		return nil, true, nil
	}
	ts, err := l.issue(ctx, 1) // whoever gets a later one hears of them with it
	if err != nil {
		return nil, false, err
	} else if l.outageIn(tables) != nil {
		return nil, false, nil
	}
	limited, cancel := context.WithTimeout(ctx, floorTime)
	defer cancel()
	latest, err = txn.RaiseFloor(limited, l.inWaves(l.Cluster), ts, tables)
	return latest, err == nil, nil
}
