package wait

import "sync"

// Mutex is a lock whose holder may wait for a disk. Its waiters block on a channel, so a simulated clock runs on meanwhile,
// as it does not with sync.Mutex. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

func (m *Mutex) turn() chan struct{} {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits for the lock, and takes it.
func (m *Mutex) Lock() { m.turn() <- struct{}{} }

// TryLock takes the lock if it is free, and reports whether it was.
func (m *Mutex) TryLock() bool {
	select {
	case m.turn() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock gives the lock up.
func (m *Mutex) Unlock() { <-m.turn() }
