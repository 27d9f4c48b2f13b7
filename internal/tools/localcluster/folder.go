package localcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"

	"github.com/quarrytide/tidemark/internal/system/durable"
)

const (
	logsDir      = "logs"
	lockFile     = "lock"
	secretFile   = "secret"
	layoutFile   = "layout.json"
	manifestFile = "cluster.json"

	defaultNodes = 3
)

// layout is what stays the same from one run to the next.
type layout struct {
	Port     int    `json:"port"`
	Nodes    int    `json:"nodes"`
	Founders int    `json:"founders"` // how many nodes the cluster began with: every node's --join list
	AdminKey string `json:"admin_key"`
	Export   []int  `json:"export,omitempty"` // the numbers of those of the nodes that are export nodes
	Zones    int    `json:"zones,omitempty"`
}

// zoneOf deals out the nodes of each role in turn.
func (l *layout) zoneOf(number int) string {
	if l.Zones == 0 {
		return ""
	}
	turn, export := slices.BinarySearch(l.Export, number)
	if !export {
		turn = number - 1 - turn
	}
	return ZoneName(1 + turn%l.Zones)
}

// ZoneName returns the name of the zone with a number, from 1.
func ZoneName(number int) string { return fmt.Sprint("zone-", number) }

// grow adds storage nodes, and export nodes after them.
func (l *layout) grow(storage, export int) {
	l.Nodes += storage
	for range export {
		l.Nodes++
		l.Export = append(l.Export, l.Nodes)
	}
}

// Manifest is the content of cluster.json.
type Manifest struct {
	AdminKey string         `json:"admin_key"`
	CAFile   string         `json:"ca_file,omitempty"`
	Nodes    []ManifestNode `json:"nodes"`

	ExportNodes []ManifestNode `json:"export_nodes"`
}

// ManifestNode describes one node in cluster.json.
type ManifestNode struct {
	URL     string   `json:"url"`
	Zone    string   `json:"zone"`
	PID     int      `json:"pid,omitempty"` // absent if someone else started the node
	Dir     string   `json:"dir"`
	Command []string `json:"command"`
	Log     string   `json:"log"`
}

func (c *Cluster) path(elem ...string) string {
	return filepath.Join(append([]string{c.cfg.Dir}, elem...)...)
}

// openDir creates the folder and locks it against a second run. A run that has just been killed may still hold the lock.
func (c *Cluster) openDir(ctx context.Context) error {
	if err := os.MkdirAll(c.path(logsDir), 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTime)
	defer cancel()
	c.lock = flock.New(c.path(lockFile))
	_, err := c.lock.TryLockContext(ctx, pollInterval)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("another process is running the cluster in %s", c.cfg.Dir)
	} else if err != nil {
		return fmt.Errorf("locking %s: %w", c.lock.Path(), err)
	}
	return nil
}

func (c *Cluster) closeDir() {
	c.ports.release()
	_ = c.lock.Close() // nothing was written to it
	if c.temporary {
		_ = os.RemoveAll(c.cfg.Dir) // at worst it stays where temporary files belong
	}
}

// loadLayout reconciles the configuration with what an earlier run left.
func (c *Cluster) loadLayout() error {
	data, err := os.ReadFile(c.path(layoutFile))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = c.newLayout()
	case err == nil:
		err = json.Unmarshal(data, &c.layout)
	}
	if err != nil {
		return fmt.Errorf("preparing %s: %w", c.cfg.Dir, err)
	}
	if c.cfg.Port != 0 && c.cfg.Port != c.layout.Port {
		return fmt.Errorf("the cluster in %s begins at port %d, not %d", c.cfg.Dir, c.layout.Port, c.cfg.Port)
	}
	export := len(c.layout.Export)
	storage := c.layout.Nodes - export
	if c.cfg.Nodes != 0 && c.cfg.Nodes < storage {
		return fmt.Errorf("the cluster in %s has %d nodes, and cannot start with %d", c.cfg.Dir, storage, c.cfg.Nodes)
	}
	if c.cfg.ExportNodes != 0 && c.cfg.ExportNodes < export {
		return fmt.Errorf("the cluster in %s has %d export nodes, and cannot start with %d", c.cfg.Dir, export, c.cfg.ExportNodes)
	}
	if err := checkPorts(c.layout.Port, max(c.cfg.ExportNodes, 1)); err != nil {
		return err
	}
	c.layout.Zones = cmp.Or(c.cfg.Zones, c.layout.Zones)
	c.layout.grow(max(c.cfg.Nodes-storage, 0), max(c.cfg.ExportNodes-export, 0))
	if err := checkPorts(c.layout.Port, c.layout.Nodes); err != nil {
		return err
	}
	if c.ports == nil {
		c.ports, _ = reservePorts(c.layout.Port, c.layout.Nodes) // these ports are given, and a node reports one that is taken
	}
	// Scripts wait for cluster.json, and must not find the last run's process ids in it.
	if err := os.Remove(c.ManifestFile()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) newLayout() (err error) {
	nodes := cmp.Or(c.cfg.Nodes, defaultNodes)
	c.layout = layout{Port: cmp.Or(c.cfg.Port, c.cfg.DefaultPort), Nodes: nodes, Founders: nodes}
	if c.layout.Port == 0 {
		if c.layout.Port, c.ports, err = findPorts(nodes + c.cfg.ExportNodes); err != nil {
			return err
		}
	}
	if _, err := os.Stat(c.SecretFile()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writeAtomically(c.SecretFile(), []byte(rand.Text()+rand.Text()+"\n"))
}

// wasRemoved reports whether a node's folder says that it has left the cluster.
// If that cannot be read, the node is started, and says what is wrong.
func wasRemoved(dir string) bool {
	var identity struct{ Removed bool }
	data, err := os.ReadFile(filepath.Join(dir, "data", "identity.json"))
	return err == nil && json.Unmarshal(data, &identity) == nil && identity.Removed
}

func (c *Cluster) writeManifest() error {
	return c.writeFile(manifestFile, Manifest{
		AdminKey: c.AdminKey(), CAFile: c.CAFile(), Nodes: describe(c.Nodes()), ExportNodes: describe(c.ExportNodes()),
	})
}

func describe(nodes []*Node) []ManifestNode {
	described := make([]ManifestNode, len(nodes))
	for i, n := range nodes {
		described[i] = ManifestNode{URL: n.URL, Zone: n.Zone, PID: n.PID(), Dir: n.Dir, Command: n.Command, Log: n.Log}
	}
	return described
}

func (c *Cluster) writeFile(name string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return writeAtomically(c.path(name), append(data, '\n'))
}

// writeAtomically replaces a file with one that only its owner can read.
func writeAtomically(path string, data []byte) error {
	return durable.Write(path, filepath.Dir(path), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}
