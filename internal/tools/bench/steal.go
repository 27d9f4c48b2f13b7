package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/tools/localcluster"
)

// A [Theft] names its nodes by a number, or by one of these.
const (
	allNodes   = "all"
	metaLeader = "meta"
	hotLeader  = "hot" // of the most popular account
)

// Theft stops some nodes of a local cluster for a part of every period.
type Theft struct {
	From   string        `json:"from"`
	Stop   time.Duration `json:"stop_ns"`
	Period time.Duration `json:"period_ns"`
}

// Thefts is written as a flag like "all=2ms/20ms,meta=80ms/100ms". A later one replaces an earlier one on the same node.
type Thefts []Theft

// Set adds to the list.
func (t *Thefts) Set(text string) error {
	for item := range strings.SplitSeq(text, ",") {
		from, times, _ := strings.Cut(item, "=")
		stopText, periodText, _ := strings.Cut(times, "/")
		stop, stopErr := time.ParseDuration(stopText)
		period, periodErr := time.ParseDuration(periodText)
		number, _ := strconv.Atoi(from)
		if stopErr != nil || periodErr != nil || stop <= 0 || period <= stop || number < 1 && from != allNodes && from != metaLeader && from != hotLeader {
			return fmt.Errorf("%q is not a node's number, all, meta or hot with a stop and a longer period, like 2=80ms/100ms", item)
		}
		*t = append(*t, Theft{from, stop, period})
	}
	return nil
}

func (t *Thefts) String() string {
	var items []string
	for _, theft := range *t {
		items = append(items, fmt.Sprintf("%s=%v/%v", theft.From, theft.Stop, theft.Period))
	}
	return strings.Join(items, ",")
}

// Type names the flag's value in help texts.
func (*Thefts) Type() string { return "NODE=STOP/PERIOD" }

// whileStealing carries out thefts while it runs a phase. A leader is the node that led when it was first named.
func (w *worker) whileStealing(ctx context.Context, thefts Thefts, phase func() error) error {
	victims := map[*localcluster.Node]Theft{}
	for _, theft := range thefts {
		if w.robbed[theft.From] == nil {
			nodes, err := w.victims(ctx, theft.From)
			if err != nil {
				return errors.Join(fmt.Errorf("stealing CPU from %s: %w", theft.From, err), phase())
			}
			w.robbed[theft.From] = nodes
			if theft.From == metaLeader || theft.From == hotLeader {
				w.env.Logf("The %s leader is node %d", theft.From, nodes[0].Number)
			}
		}
		for _, n := range w.robbed[theft.From] {
			victims[n] = theft
		}
	}
	var thieves sync.WaitGroup
	defer thieves.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	for n, theft := range victims {
		rng := rand.New(rand.NewPCG(w.cfg.Ledger.Seed, uint64(n.Number)))
		thieves.Go(func() { n.Steal(ctx, theft.Stop, theft.Period, rng) })
	}
	return phase()
}

// victims returns at least one node.
func (w *worker) victims(ctx context.Context, name string) (_ []*localcluster.Node, err error) {
	cluster, url := w.env.Model.Cluster, ""
	switch name {
	case metaLeader:
		var status client.Status
		status, err = w.client.Status(ctx)
		if i := slices.IndexFunc(status.Nodes, func(n client.Node) bool { return n.Oracle }); i >= 0 {
			url = status.Nodes[i].URL
		}
	case hotLeader:
		var ranges []client.Range
		t := w.tables[0]
		ranges, err = w.client.Ranges(ctx, t.name)
		for _, r := range ranges {
			if t.Account(t.accountsBefore(r.Start)) <= ranked(t.Ledger, 0) {
				url = r.Leader
			}
		}
	}
	leader := cluster.NodeAt(localcluster.Unrelayed(url))
	nodes := slices.DeleteFunc(cluster.AllNodes(), func(n *localcluster.Node) bool {
		return name != allNodes && name != strconv.Itoa(n.Number) && n != leader
	})
	if err == nil && len(nodes) == 0 {
		err = errors.New("the cluster has no such node")
	}
	return nodes, err
}
