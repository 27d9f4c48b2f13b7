package backup

import (
	"sync"

	"github.com/quarrytide/tidemark/client"
)

// Job is what a backup and a restore both need.
type Job struct {
	Client *client.Client
	// Location is a folder, or s3://bucket/prefix.
	Location string
	// EncryptTo is only for a backup, and Identities only for a restore.
	EncryptTo  Recipients
	Identities Identities
	// Shard has this machine's parts. Whichever machine is done last finishes the whole.
	Shard client.Shard
	// LeaseSeconds, unless it is nil, is the lease of a backup's snapshot, or of a restore's hidden tables.
	LeaseSeconds *float64

	Notify   func(message string)
	Progress func(done, total int64) // in bytes of NDJSON
}

// meter adds up the progress of several goroutines.
type meter struct {
	mu          sync.Mutex
	done, total int64
	report      func(done, total int64)
}

func (m *meter) add(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.done += bytes
	m.report(min(m.done, m.total), m.total) // a backup's total is an estimate
}
