package control

import (
	"context"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/txn"
	"github.com/quarrytide/tidemark/internal/storage/ranges"
	"github.com/quarrytide/tidemark/internal/system/wait"
)

const (
	// A wave has about waveCommands commands for each leading node. That node and its followers get through them in a millisecond or two.
	waveCommands = 4
	waveEvery    = 20 * time.Millisecond
	// maxWaves bounds a broadcast at 1.2 s, while the nodes keep up.
	maxWaves = 60
	// openCommands bounds the unanswered commands for each leading node. Without a bound, nodes that are short of CPU would
	// answer each command only after it had been given up and sent again, and the broadcast would never end.
	openCommands = 320
)

// inWaves is a cluster that spreads the commands of a broadcast over time. A node in production has a thousand replicas,
// and if each got a command at once, live requests would queue behind them all. See journal/production-counts.md.
type inWaves struct {
	txn.Cluster
	nodes int
}

// Send starts each wave on time unless very many commands are unanswered, so a slow range delays no other.
// Neighbouring ranges tend to share their nodes, so they go into different waves.
func (c inWaves) Send(ctx context.Context, patience time.Duration, commands ...ranges.Command) []txn.Reply {
	perWave := waveCommands * max(c.nodes, 1)
	waves := min((len(commands)+perWave-1)/perWave, maxWaves)
	replies := make([]txn.Reply, len(commands))
	var sending sync.WaitGroup
	open := make(chan struct{}, max(1, waves*openCommands*max(c.nodes, 1)/max(len(commands), 1)))
	for first := range waves {
		sending.Go(func() {
			_ = wait.For(ctx, time.Duration(first)*waveEvery) // if ctx ends, Send says so for each command
			open <- struct{}{}
			defer func() { <-open }()
			var wave []ranges.Command
			for i := first; i < len(commands); i += waves {
				wave = append(wave, commands[i])
			}
			for i, reply := range c.Cluster.Send(ctx, patience, wave...) {
				replies[first+i*waves] = reply
			}
		})
	}
	sending.Wait()
	return replies
}

func (l *Leader) inWaves(c txn.Cluster) txn.Cluster { return inWaves{c, len(l.storageNodes())} }
