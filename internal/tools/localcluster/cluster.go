// Package localcluster runs a cluster of real node processes on the loopback interface.
// It is what the dev, demo and bench commands and the end-to-end tests stand on.
//
// A cluster lives in one folder:
//
//	1, 2, ...      each node's state, and nothing else
//	logs/1.log     each node's log, appended to across restarts
//	secret         the cluster secret
//	*.pem          with TLS: the authority, and the nodes' certificate and key
//	layout.json    what a later run needs to bring the same cluster back
//	cluster.json   URLs, process ids and the admin key; written once the cluster takes writes
//
// A Cluster signals only processes that it started itself, and never restarts one unasked.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/gofrs/flock"

	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Config describes a cluster to start.
type Config struct {
	Binary string // the tidemark executable; this process's own if empty
	Dir    string // if empty, a temporary folder that goes when the cluster is stopped or killed
	Nodes  int    // if 0, as many as Dir already has, or else 3
	// ExportNodes is how many export nodes there are besides. If 0, as many as Dir already has.
	ExportNodes int
	// Zones is how many zones the nodes of each role are dealt out to. If 0, as many as Dir already has.
	Zones int
	// Port is the first node's port; each later node's is 10 higher. If it is 0, a cluster
	// that Dir already holds keeps its ports, and a new one takes DefaultPort.
	Port int
	// DefaultPort is the port of a new cluster when Port is 0. If it is 0 too, free ports are found.
	DefaultPort int
	NodeFlags   []string // added to every node's command line
	TLS         bool     // serve clients with a certificate from an authority made for the folder
	// Advertise is the host at which nodes reach each other, if not the one on which they listen.
	// Whatever relays between the two can be set up in OnNew.
	Advertise string
	// OnNew, if set, is given each node before its first start.
	OnNew func(n *Node) error
	// OnExit, if set, is told of each node that exits without having been told to.
	OnExit func(n *Node, err error)
}

// Cluster is a running local cluster. Its methods may be called concurrently.
type Cluster struct {
	cfg       Config
	temporary bool
	lock      *flock.Flock
	ports     reservation
	clientTLS *tls.Config

	mu     sync.Mutex
	layout layout
	nodes  []*Node
}

// Start starts the cluster in cfg.Dir, creating it if there is none, and returns once it takes writes.
// A node that is already running, because someone restarted it by hand, is left alone.
// One that was drained and removed is left out, until its folder is emptied.
func Start(ctx context.Context, cfg Config) (_ *Cluster, err error) {
	if cfg.Binary == "" {
		if cfg.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	temporary := cfg.Dir == ""
	if temporary {
		if cfg.Dir, err = os.MkdirTemp("", "tidemark-"); err != nil {
			return nil, err
		}
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, temporary: temporary}
	if err := c.openDir(ctx); err != nil {
		return nil, err
	}
	if err := c.boot(ctx); err != nil {
		c.Kill()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) boot(ctx context.Context) error {
	if err := c.loadLayout(); err != nil {
		return err
	}
	if c.cfg.TLS {
		if err := c.prepareTLS(); err != nil {
			return err
		}
	}
	for i := range c.layout.Nodes {
		n, err := c.newNode(i)
		if err != nil {
			return err
		}
		if wasRemoved(n.Dir) {
			continue
		}
		c.nodes = append(c.nodes, n)
	}
	if err := c.startMissing(ctx); err != nil {
		return err
	}
	if c.layout.AdminKey == "" {
		key, err := c.initialize(ctx)
		if err != nil {
			return err
		}
		c.layout.AdminKey = key
	}
	if err := c.writeFile(layoutFile, c.layout); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	return c.writeManifest()
}

func (c *Cluster) newNode(i int) (*Node, error) {
	name := strconv.Itoa(i + 1)
	n := &Node{
		Number: i + 1,
		Addr:   nodeAddr(c.layout.Port, i),
		Dir:    c.path(name),
		Log:    c.path(logsDir, name+".log"),
		onExit: c.cfg.OnExit,
		direct: directClient(c.ClientTLS()),
	}
	n.URL, n.Export = "http://"+n.Addr, slices.Contains(c.layout.Export, n.Number)
	host := cmp.Or(c.cfg.Advertise, loopback)
	join := make([]string, c.layout.Founders)
	for j := range join {
		join[j] = host + strings.TrimPrefix(nodeAddr(c.layout.Port, j), loopback)
	}
	n.Command = []string{
		c.cfg.Binary, "node", "--dir", n.Dir, "--listen", n.Addr, "--advertise", host,
		"--join", strings.Join(join, ","), "--secret-file", c.SecretFile(),
	}
	if n.Export {
		n.Command = append(n.Command, "--role", "export")
	}
	n.Zone = c.layout.zoneOf(n.Number)
	if n.Zone != "" {
		n.Command = append(n.Command, "--zone", n.Zone)
	}
	if c.cfg.TLS {
		n.URL = "https://" + n.Addr
		n.Command = append(n.Command, "--tls-cert", c.path(certFile), "--tls-key", c.path(keyFile))
	}
	// A node's own default assumes that it has the machine to itself.
	if !slices.ContainsFunc(c.cfg.NodeFlags, func(flag string) bool { return strings.HasPrefix(flag, "--memory-") }) {
		n.Command = append(n.Command, "--memory-bytes", strconv.FormatInt(memory.SharedRows(c.layout.Nodes), 10))
		if n.Export {
			n.Command = append(n.Command, "--memory-limit", strconv.FormatInt(memory.SharedLimit(c.layout.Nodes, len(c.layout.Export)), 10))
		}
	}
	n.Command = append(n.Command, c.cfg.NodeFlags...)
	if c.cfg.OnNew != nil {
		return n, c.cfg.OnNew(n)
	}
	return n, nil
}

// AddNode starts one more storage node, and returns once it serves.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) { return c.add(ctx, 1, 0) }

// AddExportNode starts one more export node, and returns once it serves.
func (c *Cluster) AddExportNode(ctx context.Context) (*Node, error) { return c.add(ctx, 0, 1) }

// add starts one node, of the role whose count is 1.
func (c *Cluster) add(ctx context.Context, storage, export int) (*Node, error) {
	c.mu.Lock()
	c.layout.grow(storage, export)
	n, err := c.newNode(c.layout.Nodes - 1)
	if err == nil {
		c.nodes = append(c.nodes, n)
		err = c.writeFile(layoutFile, c.layout)
	}
	c.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if err := n.Restart(ctx); err != nil {
		return nil, err
	}
	return n, c.writeManifest()
}

// WaitReady returns once every node serves. It fails if one of them exits first.
func (c *Cluster) WaitReady(ctx context.Context) error {
	for _, n := range c.AllNodes() {
		if err := n.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// AdminKey returns the cluster's first API key.
func (c *Cluster) AdminKey() string { return c.layout.AdminKey }

// Dir returns the cluster's folder, as an absolute path.
func (c *Cluster) Dir() string { return c.cfg.Dir }

// SecretFile returns the path of the cluster secret.
func (c *Cluster) SecretFile() string { return c.path(secretFile) }

// ManifestFile returns the path of cluster.json.
func (c *Cluster) ManifestFile() string { return c.path(manifestFile) }

// AllNodes returns the nodes of both roles in order, running or not.
func (c *Cluster) AllNodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Nodes returns the storage nodes in order, running or not.
func (c *Cluster) Nodes() []*Node {
	return slices.DeleteFunc(c.AllNodes(), func(n *Node) bool { return n.Export })
}

// ExportNodes returns the export nodes in order, running or not.
func (c *Cluster) ExportNodes() []*Node {
	return slices.DeleteFunc(c.AllNodes(), func(n *Node) bool { return !n.Export })
}

// URLs returns every storage node's URL.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, n := range c.Nodes() {
		urls = append(urls, n.URL)
	}
	return urls
}

// NodeAt returns the node that a URL points to, whatever its path, or nil.
func (c *Cluster) NodeAt(url string) *Node {
	for _, n := range c.AllNodes() {
		if url == n.URL || strings.HasPrefix(url, n.URL+"/") {
			return n
		}
	}
	return nil
}

// Reload has the running nodes read their TLS certificate again.
func (c *Cluster) Reload() {
	for _, n := range c.AllNodes() {
		_ = n.signal(syscall.SIGHUP) // one that is not running reads it when it starts
	}
}

// Stop shuts the nodes down in good order and frees the folder for another run.
func (c *Cluster) Stop() error {
	nodes := c.AllNodes()
	errs := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		wg.Go(func() { errs[i] = n.Stop() })
	}
	wg.Wait()
	c.closeDir()
	return errors.Join(errs...)
}

// Kill ends the nodes as a crash would, and frees the folder for another run.
func (c *Cluster) Kill() {
	for _, n := range c.AllNodes() {
		n.Kill()
	}
	c.closeDir()
}
