package whole

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
)

// Episode is some faults. It begins with a whole cluster, and leaves one disk harmed at most.
type Episode struct {
	Name string
	Play func(*Life)
}

// Life is a cluster that goes through random episodes.
type Life struct {
	*Cluster
	founder *Machine             // nil unless the cluster has grown
	early   []Image              // of the founder, from before it had two peers
	images  map[*Machine][]Image // from the starts of earlier episodes
	ids     map[*Machine]uint32  // of the members that those images are of
}

// RandomOptions returns the cluster with which a seed's life begins.
func RandomOptions(seed uint64) Options {
	rng := rand.New(rand.NewPCG(seed, 1<<33))
	return Options{
		Seed: seed, Storage: []int{1, 2, 3, 3, 3, 3, 4, 5, 5, 6}[rng.IntN(10)], Export: rng.IntN(2),
		DeadAfter: []time.Duration{8 * time.Second, 45 * time.Second}[rng.IntN(2)],
		Zones:     3 * (rng.IntN(3) / 2), Stumble: rng.IntN(3) == 0,
	}
}

// Live plays a number of episodes, each drawn from a list. The cluster must become whole after each. One that has under three storage nodes first grows.
func (c *Cluster) Live(count int, episodes []Episode) {
	l := &Life{Cluster: c, images: map[*Machine][]Image{}, ids: map[*Machine]uint32{}}
	l.grow()
	for range count {
		for _, m := range c.Machines() {
			// To put back an image of an earlier member is to lose the present one's disk, which may need an operator.
			if id := c.ID(m); id != l.ids[m] {
				l.ids[m], l.images[m] = id, nil
			}
			l.images[m] = append(l.images[m], m.Image())
		}
		// Ranges that are idle go to sleep.
		resting := c.oneIn(4)
		c.Clients.Rest(resting)
		time.Sleep(c.between(time.Second, 6*time.Second))
		// One clock may be wrong.
		wrong := c.Pick(c.Machines())
		if c.oneIn(3) {
			wrong.SetSkew(c.between(-12*time.Hour, 12*time.Hour))
		}
		episode := episodes[c.Rand.IntN(len(episodes))]
		c.Note("episode: " + episode.Name)
		episode.Play(l)
		c.Clients.Read()
		c.Mend()
		c.AwaitWhole()
		wrong.SetSkew(0)
	}
}

func (l *Life) grow() {
	if len(l.Storage) >= 3 {
		return
	}
	l.Note("episode: growth")
	for l.founder = l.Oracle(); len(l.Storage) < 3; {
		l.early = append(l.early, l.founder.Image())
		if l.oneIn(2) {
			l.Storm(1+l.Rand.IntN(3), l.Machines())
			l.Mend()
		}
		l.Add(meta.StorageNode).Start()
		l.Linger(10 * time.Second)
	}
	l.Storm(l.Rand.IntN(4), l.Machines())
	l.Mend()
	l.AwaitWhole()
}

// Named returns the episodes that have some names.
func Named(names ...string) []Episode {
	return slices.DeleteFunc(slices.Clone(Episodes), func(e Episode) bool { return !slices.Contains(names, e.Name) })
}
