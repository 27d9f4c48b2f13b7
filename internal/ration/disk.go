package ration

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/quarrytide/tidemark/internal/recent"
	"github.com/quarrytide/tidemark/internal/wait"
)

const (
	// Step is the most that background work asks of the disk at once.
	// A request that needs the disk may have to wait for that: 2 ms at 30 MB/s.
	Step = 64 << 10
	// A slow disk takes at least this many nanoseconds for a byte: 0.8 ms for a step.
	slowPrice = 12
	// The disk's own speed shows in the quicker ones of the last writes, which had little to wait behind.
	timings, quickQuantile = 15, 0.2
	// A write waits for the CPU this many times, which is not the disk's fault.
	lateWaits = 2
)

// Disk is what a node knows of its disk. Flushes, compactions and exports all write through it while there is
// live traffic, since it is their sum that spends an allowance. It is safe for concurrent use.
type Disk struct {
	mu        sync.Mutex
	allowance allowance
	stalls    stalls
	late      time.Duration
	prices    []float64        // of the last whole steps
	quick     float64          // their quickQuantile
	unwritten map[string]int64 // files that are only in memory, from an offset on
}

// NewDisk returns a disk of which nothing is known yet.
func NewDisk() *Disk {
	return &Disk{allowance: newAllowance(), unwritten: map[string]int64{}}
}

// Write waits until there is room for so many bytes, and then times write, which should wait for the disk.
func (d *Disk) Write(ctx context.Context, bytes int, write func()) (took time.Duration, err error) {
	d.mu.Lock()
	turn := d.allowance.reserve(time.Now(), bytes, BytesRead)
	d.mu.Unlock()
	if turn > 0 {
		if err := wait.For(ctx, turn); err != nil {
			return 0, err
		}
	}
	began := time.Now()
	write()
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	took = now.Sub(began)
	d.allowance.note(now, bytes, took-lateWaits*d.late)
	d.stalls.note(now, took-lateWaits*d.late)
	return took, nil
}

// NoteLate says how long goroutines have lately had to wait for the CPU, at worst.
func (d *Disk) NoteLate(late time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.late = late
}

// WriteBack has the disk take up to a step that has just been written to a file. That makes nothing durable.
func (d *Disk) WriteBack(ctx context.Context, f *os.File, at int64, bytes int) error {
	if !canWriteBack {
		return nil
	}
	var done bool
	took, err := d.Write(ctx, bytes, func() { done = writeBack(f, at, bytes) })
	if done && bytes == Step {
		d.notePrice(float64(took) / Step)
	}
	return err
}

func (d *Disk) notePrice(price float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.prices = recent.Add(d.prices, timings, price)
	d.quick = recent.Quantile(d.prices, quickQuantile)
}

// Price returns the nanoseconds that a byte takes. A disk that is rationed or stalls is dear, however quick it is in between.
func (d *Disk) Price() float64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	price := max(d.quick, float64(time.Second)/d.allowance.capacity(now))
	if level := d.stalls.levelAt(now); level > 0 {
		return max(price, float64(int(slowPrice)<<(level-1)))
	}
	return price
}

// Slow reports whether exports could keep the disk busy by themselves.
func (d *Disk) Slow() bool { return d.Price() >= slowPrice }

// Stalling reports whether the disk has lately kept stopping.
func (d *Disk) Stalling() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stalls.levelAt(time.Now()) > 0
}
