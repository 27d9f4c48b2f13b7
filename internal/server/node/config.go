package node

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/url"
	"time"

	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/system/memory"
)

// Config is how a node is started.
type Config struct {
	Machine

	Dir      string
	Listener net.Listener
	Addr     string // at which peers reach the listener
	URL      string // at which clients do
	Join     []string
	Role     *meta.NodeRole // nil for the folder's own, or storage if the folder is new
	Zone     string
	Secret   []byte
	TLS      *tls.Config // for clients; nil for plain text
	Logger   *slog.Logger

	// OtherSecret, if it is set, is accepted wherever Secret is. Nothing is signed with it.
	OtherSecret []byte

	// PublicURL, unless it is empty, is what partners are given in place of URL.
	PublicURL url.URL

	// TrustDisks vouches at every start that the disk was not put back from an image.
	TrustDisks bool

	SplitBytes int64
	MaxExports int
	DeadAfter  time.Duration
	CacheBytes int64 // of rendered pieces on disk; zero for a share of the disk
	Memory     memory.Plan
	// ExportDeadAfter, unless it is zero, takes the place of DeadAfter for export nodes.
	ExportDeadAfter time.Duration
	// OneObserver gives no range a second observer.
	OneObserver bool
	// ExportDiskBytes bounds the files of history and of the cache together. Zero is a third of the disk, or all of an export node's.
	ExportDiskBytes int64

	// Die ends the process at once, or starts it again. It is for faults that nothing can unwind from, and does not return.
	// The next process gets the text as its Carryover. That must never be written to a disk.
	Die       func(restart bool, text string)
	Carryover string
}
