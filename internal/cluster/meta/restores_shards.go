package meta

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/storage/statemachine"
)

// A shard that has sent its parts and finds others missing leaves the finish to a later one. Its parts may be thrown away before that comes.
// So the shards that have left are on record, beyond the life of the loads, and the last one is never told to leave too.

// Shard says which of the machines that share a restore is asking.
type Shard struct {
	I, N int // I is from 0 to N, and 0 is the same as N
	// Working is how many of the N have parts. The others never ask.
	Working int
}

// Departure is a shard that has left the finish to others.
type Departure struct {
	Shard Shard
	// Newest is the last made of the hidden tables that it filled. A load that is begun again gets a higher id.
	Newest base.TableID
}

// Departures is the record of a restore of one set of tables.
type Departures struct{ All []Departure }

func departuresKey(loads []HiddenTable) string {
	var tables []string
	for _, l := range loads {
		tables = append(tables, l.ID.Table())
	}
	slices.Sort(tables)
	return fmt.Sprintf("%sshards %q %x", historySpace, loads[0].Restore, sha256.Sum256(fmt.Appendf(nil, "%q", tables)))
}

// othersDeparted leaves out the shards of a run that divided the work in another way.
func (m *Machine) othersDeparted(loads []HiddenTable, s Shard) []Departure {
	var record Departures
	m.load(departuresKey(loads), &record)
	return slices.DeleteFunc(record.All, func(d Departure) bool { return d.Shard.N != s.N || d.Shard.I%s.N == s.I%s.N })
}

func (m *Machine) setDepartures(loads []HiddenTable, all []Departure) {
	if key := departuresKey(loads); len(all) > 0 {
		m.store.Set(key, statemachine.Encode(nil, &Departures{all}))
	} else if m.store.Get(key) != nil {
		m.store.Delete(key)
	}
}

// depart answers a shard that finds a gap in its restore's loads.
func (m *Machine) depart(loads []HiddenTable, s Shard, gap Result) Result {
	others, own := m.othersDeparted(loads, s), Departure{Shard: s}
	for _, l := range loads {
		own.Newest = max(own.Newest, l.Table.ID)
	}
	if len(others)+1 < s.Working {
		m.setDepartures(loads, append(others, own))
		return gap
	}
	var lost []string
	for _, d := range others {
		if d.Newest != own.Newest {
			lost = append(lost, fmt.Sprintf("%d/%d", d.Shard.I, d.Shard.N))
		}
	}
	if lost == nil {
		return failure(base.NotFound, "every shard has run, but %s", gap.Err.Message)
	}
	return failure(base.NotFound, "every shard has run, but the cluster has thrown away what some had sent, since the lease ran out, a table changed, "+
		"or the restore was ended: run shards %s again, and then this one unless they finish the restore", strings.Join(lost, ", "))
}
