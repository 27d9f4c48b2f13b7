//go:build !cgo

package memory

// Without cgo, the store's blocks and memtables are on Go's heap.

func trimMalloc(int64) {}
